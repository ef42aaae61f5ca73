package durable

import (
	"errors"
	"syscall"
)

// Scarce reports whether an error says that the machine is short of descriptors, memory or disk space. That may pass, and
// says nothing about the file.
func Scarce(err error) bool {
	return NoSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) ||
		errors.Is(err, syscall.ENOMEM) || errors.Is(err, syscall.EAGAIN)
}
