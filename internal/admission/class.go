// Package admission decides which requests run, which wait and which are refused.
//
// A Limiter stands at a gateway, where refusing a request wastes nothing. A Gate shares out a resource among the
// requests that have been let in. docs/load.md has the design.
package admission

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// Cost is about what a request takes of the cluster.
type Cost struct {
	Cores time.Duration // of one core
	Disk  time.Duration // of one disk
	Bytes int64         // of the gateway's memory
	// Size, if not zero, decides the class in place of those times, which grow with the load.
	Size time.Duration
	// Stream marks one step of a request that goes on and on. However small its steps, such a request is no small one:
	// they have a class of their own, and each fills the least limit.
	Stream bool
}

// work returns the time of whichever it needs more of, cores or disks.
func (c Cost) work() time.Duration {
	if c.Stream {
		return max(c.Cores, c.Disk, tuning.LeastLimit)
	}
	return max(c.Cores, c.Disk, 1)
}

// Class is a size of request. Each is twice the one before, and waits in queues of its own.
type Class uint8

const (
	sizes   = 10
	streams = sizes // the class of those
	// On the cores, the large steps of writes have two more: before they are let in, and after.
	parses, applies = sizes + 1, sizes + 2
	classes         = sizes + 3
)

// Smallest is the work at which the smallest class ends.
const Smallest = 4 * time.Millisecond

// Class returns the cost's class. The largest begins at about a second.
func (c Cost) Class() (class Class) {
	if c.Stream {
		return streams
	}
	for size := cmp.Or(c.Size, c.work()); size >= Smallest && class < sizes-1; size /= 2 {
		class++
	}
	return class
}
