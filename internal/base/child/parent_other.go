//go:build !linux

package child

import "syscall"

// DieWithParent has no equal outside Linux.
func DieWithParent() *syscall.SysProcAttr { return nil }
