package socket

import "golang.org/x/sys/unix"

// ignoreNewConnections has a listener drop each SYN. Its sender repeats that after a second, and is then refused.
func ignoreNewConnections(fd int) {
	const flagsAt, syn, wholePacket = 13, 0x02, 1<<32 - 1 // a TCP socket's filter sees a packet from its TCP header on
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	// Without it the queue may not empty, which Drain reports.
	_ = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}
