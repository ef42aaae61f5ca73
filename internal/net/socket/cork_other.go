//go:build !linux

package socket

func setCork(uintptr, int) {}
