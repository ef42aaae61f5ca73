package durable

import (
	"errors"
	"syscall"
)

// Unreadable reports whether an error is how a disk or a file system says that stored bytes are damaged.
func Unreadable(err error) bool {
	const euclean = syscall.Errno(117) // Linux's "structure needs cleaning", which other systems lack
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, euclean)
}
