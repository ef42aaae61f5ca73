//go:build !linux

package transport

import "syscall"

// tune needs Linux. Elsewhere a stalled connection waits for TCP's own limits.
func tune(_, _ string, _ syscall.RawConn) error { return nil }
