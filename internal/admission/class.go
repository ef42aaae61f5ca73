// Package admission decides which requests run, which wait and which are refused.
//
// A Limiter stands at a gateway, where refusing a request wastes nothing. A Gate shares out a resource among the
// requests that have been let in. docs/load.md has the design.
package admission

import (
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// Cost is about what a request takes of the cluster.
type Cost struct {
	Cores time.Duration // of one core
	Disk  time.Duration // of one disk
	Bytes int64         // of the gateway's memory
	// Stream marks one step of a request that goes on and on. However small its steps, such a request is no small one:
	// they have a class of their own, and each fills the least limit.
	Stream bool
}

// The resources whose capacity a gateway cannot know, and has to find out.
const (
	cores = iota
	disk
	resources
)

// work is an amount of each of those.
type work [resources]time.Duration

func (c Cost) work() work {
	if c.Stream {
		c.Cores = max(c.Cores, tuning.LeastLimit)
	}
	return work{cores: c.Cores, disk: c.Disk}
}

func (w *work) add(other work, times int) {
	for r := range w {
		w[r] += time.Duration(times) * other[r]
	}
}

func (w work) most() time.Duration { return max(w[cores], w[disk]) }

// Class is a size of request. Each is four times the one before, and waits in queues of its own.
type Class uint8

const (
	sizes   = 6
	streams = sizes // the class of those
	// On the cores, the large steps of writes have two more: before they are let in, and after.
	parses, applies = sizes + 1, sizes + 2
	classes         = sizes + 3
)

// Class returns the cost's class. The smallest ends at 4 ms, and the largest begins at about a second.
func (c Cost) Class() (class Class) {
	if c.Stream {
		return streams
	}
	for size := c.work().most(); size >= 4*time.Millisecond && class < sizes-1; size /= 4 {
		class++
	}
	return class
}
