//go:build !linux

package machine

import "time"

// Uptime cannot tell one boot from another here.
func Uptime() (boot string, uptime time.Duration) { return "", 0 }
