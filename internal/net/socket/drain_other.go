//go:build !linux

package socket

func ignoreNewConnections(int) {}
