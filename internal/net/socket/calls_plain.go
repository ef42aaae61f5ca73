//go:build !linux || race

package socket

import "syscall"

// Other systems have no stable raw calls, and the race detector learns from the ordinary ones what came before what.

func read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

func peek(fd int, p []byte) int {
	n, _, _ := syscall.Recvfrom(fd, p, syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	return n
}

func write(fd uintptr, head, _ []byte) (int, error) { return syscall.Write(int(fd), head) }
