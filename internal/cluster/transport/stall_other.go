//go:build !linux

package transport

import "syscall"

// limitStalls needs Linux. Elsewhere a stalled connection waits for TCP's own limits.
func limitStalls(_, _ string, _ syscall.RawConn) error { return nil }
