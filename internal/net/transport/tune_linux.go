package transport

import (
	"errors"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// tune makes the kernel send lost data again after 50 ms and then at least every second, and give up after stallTimeout. Its own
// least wait of 200 ms is as long as a node may be silent, so one lost packet would look like a failure.
// It also keeps the queue in the outbox, where a small message can pass a large one.
func tune(_, _ string, c syscall.RawConn) error {
	var failure error
	err := c.Control(func(fd uintptr) {
		avoidBBR(int(fd))
		for option, value := range map[int]int{
			unix.TCP_USER_TIMEOUT:  int(stallTimeout.Milliseconds()),
			unix.TCP_RTO_MIN_US:    50_000,
			unix.TCP_RTO_MAX_MS:    1000,
			unix.TCP_NOTSENT_LOWAT: fragmentBytes,
		} {
			// Kernels before 6.15, and some sandboxes, lack an option.
			if err := unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value); !errors.Is(err, unix.ENOPROTOOPT) {
				failure = errors.Join(failure, err)
			}
		}
	})
	return errors.Join(err, failure)
}

// avoidBBR replaces that congestion control. After heavy loss it can hold a connection to a few kB/s for over a minute, though the
// link is sound again. A node that has recovered would stay half cut off, and the next fault would be a second one.
func avoidBBR(fd int) {
	name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // every kernel has it, and offers it to every user
	}
}
