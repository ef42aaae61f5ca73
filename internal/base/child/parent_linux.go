package child

import "syscall"

// DieWithParent makes a process end with this one, where the system can do that.
func DieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
