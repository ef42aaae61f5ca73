//go:build !checked

package locks

import "sync"

// The locks of a plain build cost nothing extra.
type (
	Mutex[Class any]   = sync.Mutex
	RWMutex[Class any] = sync.RWMutex
)

// CheckNoneHeld is for a goroutine that is about to wait.
func CheckNoneHeld() {}
