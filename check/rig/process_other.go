//go:build !linux

package rig

import "net"

func sockets(int) []uint32 { return nil }

func peerInode(net.Conn) uint32 { return 0 }

func anonymousBytes(int) int64 { return 0 }

func mappings(int) int64 { return 0 }
