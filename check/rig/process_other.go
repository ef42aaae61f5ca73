//go:build !linux

package rig

import (
	"net"
	"syscall"
)

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func sockets(int) []uint32 { return nil }

func peerInode(net.Conn) uint32 { return 0 }
