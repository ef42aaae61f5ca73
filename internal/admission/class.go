// Package admission has the terms in which its subpackages decide what runs, what waits and what is refused.
//
// A limiter stands at a gateway, where refusing a request wastes nothing. Gates share out a node's cores and disk among
// the requests that have been let in. Package memory bounds what they hold, and package pace slows the work that no
// request waits for. docs/internals/load.md has the design.
package admission

import (
	"cmp"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// Cost is about what a request takes of the cluster.
type Cost struct {
	Cores time.Duration // of one core
	Disk  time.Duration // of one disk
	Bytes int64         // of the gateway's memory
	// Transit is how long its messages take on their way. A gateway cannot tell how much of that is work.
	Transit time.Duration
	// Size, if not zero, decides the class in place of those times, which grow with the load.
	Size time.Duration
	// Stream marks one step of a request that goes on and on. However small its steps, such a request is no small one:
	// they have a class of their own, and each fills the least limit.
	Stream bool
}

// Work returns the time of whichever it needs more of, cores or disks.
func (c Cost) Work() time.Duration {
	if c.Stream {
		return max(c.Cores, c.Disk, tuning.LeastLimit)
	}
	return max(c.Cores, c.Disk, 1)
}

// Weight returns what the request counts for in flight.
func (c Cost) Weight() time.Duration { return max(c.Work(), c.Transit) }

// Class is a size of request. Each is twice the one before, and waits in queues of its own.
type Class uint8

// The classes.
const (
	Sizes   = 10
	Long    = 4     // the smallest of the long ones
	Streams = Sizes // the class of those
	// On the cores, the large steps of writes have two more: before they are let in, and after.
	Parses, Applies = Sizes + 1, Sizes + 2
	Classes         = Sizes + 3
)

// Smallest is the work at which the smallest class ends.
const Smallest = 4 * time.Millisecond

// Class returns the cost's class. The largest begins at about a second.
func (c Cost) Class() (class Class) {
	if c.Stream {
		return Streams
	}
	for size := cmp.Or(c.Size, c.Work()); size >= Smallest && class < Sizes-1; size /= 2 {
		class++
	}
	return class
}

// Flow names the requests that share one place in line.
type Flow struct {
	Client string
	Class  Class
}

// Address returns where a client's requests come from: its name up to a slash or a space. The client chooses the rest,
// so addresses get equal shares first, and the names at an address divide its share.
func Address(client string) string {
	if i := strings.IndexAny(client, "/ "); i >= 0 {
		return client[:i]
	}
	return client
}

// Addresses holds an amount for each address and class that has flows.
type Addresses[T any] map[Flow]*Shared[T]

// Shared is an amount that the flows of one address and class have together.
type Shared[T any] struct {
	Amount T

	key   Flow
	flows int
}

// Join returns what a new flow shares. It must Leave.
func (a Addresses[T]) Join(f Flow) *Shared[T] {
	f.Client = Address(f.Client)
	s := a[f]
	if s == nil {
		s = &Shared[T]{key: f}
		a[f] = s
	}
	s.flows++
	return s
}

// Leave is for a flow that has ended.
func (a Addresses[T]) Leave(s *Shared[T]) {
	s.flows--
	if s.flows == 0 {
		delete(a, s.key)
	}
}
