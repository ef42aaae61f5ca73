//go:build checked

package locks

import (
	"sync"

	"github.com/petermattis/goid"
)

var slots sync.Map // from a goroutine to how many it holds

// NoteSlots is for a goroutine that has taken a place of some sched.Slots, or given one back.
func NoteSlots(change int) {
	id := goid.Get()
	before, _ := slots.LoadAndDelete(id)
	if held, _ := before.(int); held+change < 0 {
		panic("locks: this goroutine holds no slot")
	} else if held+change > 0 {
		slots.Store(id, held+change)
	}
}

// CheckNoSlotHeld is for a goroutine that may have to wait for an object store, on this node or another.
func CheckNoSlotHeld() {
	if _, held := slots.Load(goid.Get()); held {
		panic("locks: waiting for an object store while a slot is held that live work shares")
	}
}
