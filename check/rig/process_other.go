//go:build !linux

package rig

import (
	"net"
	"syscall"
)

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func dialler(net.Conn, []int) int { return -1 }
