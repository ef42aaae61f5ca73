//go:build checked

package locks

import (
	"fmt"
	"strings"
	"testing"
)

// complaint runs f in a goroutine of its own, since a panic leaves its locks held.
func complaint(f func()) string {
	said := make(chan string)
	go func() {
		defer func() { said <- fmt.Sprint(recover()) }()
		f()
	}()
	return <-said
}

func nest[Outer, Inner any]() {
	var (
		outer Mutex[Outer]
		inner RWMutex[Inner]
	)
	outer.Lock()
	defer outer.Unlock()
	inner.RLock()
	defer inner.RUnlock()
}

func TestWhatCouldDeadlockPanics(t *testing.T) {
	type (
		a struct{}
		b struct{}
		c struct{}
	)
	for _, step := range []struct {
		name string
		do   func()
		want string
	}{
		{"a before b", nest[a, b], "<nil>"},
		{"b before c", nest[b, c], "<nil>"},
		{"a before c", nest[a, c], "<nil>"},
		{"b before a", nest[b, a], "the lock of locks.a is taken under that of locks.b"},
		{"a longer cycle", func() { nest[c, int](); nest[int, a]() }, "the lock of locks.a is taken under that of int"},
		{"two of a class", nest[a, a], "the lock of locks.a is taken while one is held"},
		{"reading twice", func() {
			var m RWMutex[a]
			m.RLock()
			m.RLock()
		}, "the lock of locks.a is taken while one is held"},
		{"trying against the order", func() {
			var (
				first  Mutex[a]
				second Mutex[b]
			)
			second.Lock()
			defer second.Unlock()
			if first.TryLock() {
				first.Unlock()
			}
		}, "<nil>"},
		{"waiting", func() {
			new(Mutex[a]).Lock()
			CheckNoneHeld()
		}, "waiting while the lock of locks.a is held"},
		{"waiting after an unlock", func() { nest[a, b](); CheckNoneHeld() }, "<nil>"},
	} {
		if got := complaint(step.do); !strings.Contains(got, step.want) {
			t.Errorf("%s: got %q, want %q", step.name, got, step.want)
		}
	}
}
