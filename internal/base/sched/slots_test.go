//go:build checked

package sched

import (
	"testing"

	"github.com/shardline/shardline/internal/base/locks"
)

func TestOnlyTheHolderOfASlotMayNotWaitForAStore(t *testing.T) {
	panics := func() (panicked bool) {
		defer func() { panicked = recover() != nil }()
		locks.CheckNoSlotHeld()
		return false
	}
	slots, other := NewSlots(1), make(chan bool)
	if err := slots.Acquire(t.Context(), Real); err != nil {
		t.Fatal(err)
	}
	go func() { other <- panics() }()
	during, elsewhere := panics(), <-other
	slots.Release()
	if after := panics(); !during || elsewhere || after {
		t.Errorf("the holder panics: %v, another goroutine: %v, the former holder: %v", during, elsewhere, after)
	}
}
