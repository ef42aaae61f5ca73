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

// NoteSlots is for a goroutine that has taken a place of some sched.Slots, or given one back.
func NoteSlots(int) {}

// CheckNoSlotHeld is for a goroutine that may have to wait for an object store, on this node or another.
func CheckNoSlotHeld() {}
