package socket

import "golang.org/x/sys/unix"

// Descriptors returns how many files and connections the process may have open.
func Descriptors() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Go has raised it as far as it goes
	return int(min(limit.Cur, 1<<24))
}
