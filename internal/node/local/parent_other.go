//go:build !linux

package local

import "syscall"

// DieWithParent has no equal outside Linux. The next Start in the directory ends the orphans.
func DieWithParent() *syscall.SysProcAttr { return nil }
