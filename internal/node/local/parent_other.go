//go:build !linux

package local

import "syscall"

// dieWithParent has no equal outside Linux. The next Start in the directory ends the orphans.
// DieWithParent makes a process end with this one, where the system can do that.
func DieWithParent() *syscall.SysProcAttr { return nil }
