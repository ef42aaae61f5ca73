package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// longestTick is the coarsest that Linux counts a socket's times in.
const longestTick = 10 * time.Millisecond

func sinceLastData(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv)*time.Millisecond + longestTick
}
