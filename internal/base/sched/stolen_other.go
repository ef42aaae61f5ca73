//go:build !linux

package sched

import "time"

// threadClock returns no thread.
func threadClock() (thread int, ran time.Duration) { return 0, 0 }
