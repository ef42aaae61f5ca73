//go:build !linux

package rig

import (
	"errors"
	"net"
)

func sockets(int) []uint32 { return nil }

func peerInode(net.Conn) uint32 { return 0 }

func cores() []int { return []int{0} }

func pin(int, []int) error { return errors.ErrUnsupported }

func anonymousBytes(int) int64 { return 0 }

func mappings(int) int64 { return 0 }
