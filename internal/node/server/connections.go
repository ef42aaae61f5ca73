package server

import "golang.org/x/sys/unix"

// clientConnections leaves a quarter of the process's file descriptors for the log, the slices and the other nodes.
func clientConnections() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Go has raised it as far as it goes
	return int(min(limit.Cur, 1<<24)) / 4 * 3
}
