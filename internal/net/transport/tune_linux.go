package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// tcpRTOMax is TCP_RTO_MAX_MS, which Linux has had since 6.15.
const tcpRTOMax = 44

// tune makes the kernel give up on data that stays unacknowledged for stallTimeout, and try every second
// until then. It also keeps the queue in the outbox, where a small message can pass a large one.
func tune(_, _ string, c syscall.RawConn) error {
	var failure error
	err := c.Control(func(fd uintptr) {
		for option, value := range map[int]int{
			unix.TCP_USER_TIMEOUT:  int(stallTimeout.Milliseconds()),
			tcpRTOMax:              1000,
			unix.TCP_NOTSENT_LOWAT: fragmentBytes,
		} {
			// Old kernels and some sandboxes lack an option.
			if err := unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value); !errors.Is(err, unix.ENOPROTOOPT) {
				failure = errors.Join(failure, err)
			}
		}
	})
	return errors.Join(err, failure)
}
