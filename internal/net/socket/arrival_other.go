//go:build !linux

package socket

import "time"

func sinceLastData(int) time.Duration { return 0 }
