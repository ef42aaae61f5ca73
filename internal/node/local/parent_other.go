//go:build !linux

package local

import "syscall"

// dieWithParent has no equal outside Linux. The next Start in the directory ends the orphans.
func dieWithParent() *syscall.SysProcAttr { return nil }
