package machine

import (
	"os"

	"golang.org/x/sys/unix"
)

// LockFile is the file that a process locks to own a directory.
const LockFile = "LOCK"

// LockHolder returns the ID of the other process that has locked the file, or zero.
func LockHolder(path string) int {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
