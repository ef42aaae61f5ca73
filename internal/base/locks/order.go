//go:build checked

package locks

import (
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/petermattis/goid"
)

type class = reflect.Type

// holding is a class of lock that a goroutine holds.
type holding struct {
	goroutine int64
	class     class
}

// holdings are spread over shards by goroutine, so that checking does not line all goroutines up.
var holdings [256]shard

type shard struct {
	mu   sync.Mutex
	held []holding
	_    [32]byte // fills the cache line
}

// ownShard returns the caller's shard, locked.
func ownShard() (*shard, int64) {
	id := goid.Get()
	s := &holdings[id%int64(len(holdings))]
	s.mu.Lock()
	return s, id
}

func take(c class, waits bool) {
	s, id := ownShard()
	defer s.mu.Unlock()
	for _, h := range s.held {
		if h.goroutine == id && waits {
			noteOrder(h.class, c)
		}
	}
	s.held = append(s.held, holding{id, c})
}

// release reports whether the lock is to be freed.
func release(c class) bool {
	s, id := ownShard()
	defer s.mu.Unlock()
	at := slices.Index(s.held, holding{id, c})
	if at < 0 {
		panic(fmt.Sprintf("locks: this goroutine holds no lock of %v", c))
	}
	s.held = slices.Delete(s.held, at, at+1)
	name := jammed.Load()
	return name == nil || *name != c.String()
}

// CheckNoneHeld is for a goroutine that is about to wait.
func CheckNoneHeld() {
	s, id := ownShard()
	defer s.mu.Unlock()
	for _, h := range s.held {
		if h.goroutine == id {
			panic(fmt.Sprintf("locks: waiting while the lock of %v is held", h.class))
		}
	}
}

var jammed atomic.Pointer[string]

// Jam causes a deadlock: from now on, no lock of the class with this name, such as state.State, is freed.
func Jam(name string) { jammed.Store(&name) }

// order says that inner has been taken while outer was held.
type order struct{ outer, inner class }

var (
	orders   sync.Map   // from each order to the stack that first showed it; they have no cycle
	ordersMu sync.Mutex // held to add one
)

func noteOrder(outer, inner class) {
	if outer == inner {
		panic(fmt.Sprintf("locks: the lock of %v is taken while one is held", inner))
	}
	if _, known := orders.Load(order{outer, inner}); known {
		return
	}
	ordersMu.Lock()
	defer ordersMu.Unlock()
	if stacks := path(inner, outer); stacks != "" {
		panic(fmt.Sprintf("locks: the lock of %v is taken under that of %v, against the order of:\n\n%s", inner, outer, stacks))
	}
	orders.Store(order{outer, inner}, string(debug.Stack()))
}

// path returns the stacks of a chain of orders that leads from one class to another, if there is one.
func path(from, to class) string {
	for key, stack := range orders.Range {
		switch o := key.(order); {
		case o.outer != from:
		case o.inner == to:
			return stack.(string)
		default:
			if rest := path(o.inner, to); rest != "" {
				return stack.(string) + "\n" + rest
			}
		}
	}
	return ""
}
