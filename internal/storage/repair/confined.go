package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

// A search for a confined series visits every run. So the next waits searchRest, and searchShare times as long as it took, up to an hour.
const searchRest, searchShare = 10 * time.Second, 1000

// Confinement is a leader's search for a long series of which one node of its cell has every window.
type Confinement struct {
	busy  atomic.Bool // guards the next two
	basis [4]uint64   // of the last search
	next  time.Duration
	found atomic.Pointer[confining]
}

type confining struct {
	windows []int64
	version uint64 // of the topology
}

// confining returns what the last search found under a layout, if anything, and starts another if one is due.
// All files must lie where they belong.
func (l *Leader) confining(layout *placement.Layout) []int64 {
	c := l.Confinement
	if placement.CellCount(layout.Topology) == 0 || layout.Gathering() || layout.HeedsLacking() ||
		slices.ContainsFunc(layout.Nodes, func(n cluster.Node) bool { return n.State == cluster.Dead }) {
		return nil
	}
	if found := c.found.Load(); found != nil && found.version == layout.Version {
		return found.windows
	}
	if c.busy.CompareAndSwap(false, true) {
		l.Runtime.Go(func() {
			defer c.busy.Store(false)
			l.search(layout.Version)
		})
	}
	return nil
}

func (l *Leader) search(version uint64) {
	c, stats, began := l.Confinement, l.State.Stats(), l.Runtime.Now()
	basis := [...]uint64{version, stats.LastAdded, stats.Dropped, stats.LastOffload}
	if basis == c.basis || began < c.next {
		return
	}
	windows, complete := l.State.Confined(placement.LongSeries, l.Runtime.Rand())
	if c.next = l.Runtime.Now() + searchRest + min(searchShare*(l.Runtime.Now()-began), time.Hour); complete {
		c.basis = basis
	}
	if len(windows) > 0 {
		c.found.Store(&confining{windows, version})
	}
}
