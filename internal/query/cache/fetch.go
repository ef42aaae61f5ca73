package cache

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	mostRunBytes  = 16 << 20
	copyCallBytes = 1 << 20 // a call asks for more runs until it has about this much
	copyTimeout   = 2 * time.Second
)

// Fetch copies the runs that are wished for, in the background and one call at a time. No query waits for it.
// pick chooses among a file's holders, or returns zero.
func (c *Runs) Fetch(pick func([]cluster.NodeID) cluster.NodeID) {
	if !c.startFetching() {
		return
	}
	c.rt.Go(func() {
		for wishes := c.nextWishes(); len(wishes) > 0; wishes = c.nextWishes() {
			bytes := 0
			for i, data := range c.fetchRuns(pick(wishes[0].file.Holders), wishes) {
				c.Keep(&wishes[i].file, wishes[i].series, data)
				bytes += len(data)
			}
			c.fetched.Add(int64(bytes))
			_ = c.budget.Spend(context.Background(), pace.Copying, pace.Step{Bytes: int64(bytes)}) // that context never ends
		}
	})
}

// startFetching reports whether the caller is to call nextWishes until there are none.
func (c *Runs) startFetching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	start := !c.busy && len(c.wishes) > 0
	c.busy = c.busy || start
	return start
}

// nextWishes takes the oldest wish, and some others of the same file.
func (c *Runs) nextWishes() (taken []wish) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var bytes int64
	c.wishes = slices.DeleteFunc(c.wishes, func(w wish) bool {
		if len(taken) > 0 && (w.file.ID != taken[0].file.ID || w.file.Checksum != taken[0].file.Checksum || bytes+w.bytes > copyCallBytes) {
			return false
		}
		taken, bytes = append(taken, w), bytes+w.bytes
		return true
	})
	c.busy = len(taken) > 0
	return taken
}

// fetchRuns asks a holder. If that fails the runs are nil, and must earn their credit again.
func (c *Runs) fetchRuns(source cluster.NodeID, wishes []wish) [][]byte {
	req := &wire.CopyRequest{File: wishes[0].file, MaxBytes: int(c.longestRun())}
	for _, w := range wishes {
		req.Series = append(req.Series, w.series)
	}
	if source != 0 {
		ctx, cancel := c.rt.WithTimeout(context.Background(), copyTimeout)
		defer cancel()
		if reply, err := wire.CopyMethod.Call(ctx, c.net, source, req); err == nil && len(reply.Runs) == len(wishes) {
			return reply.Runs
		}
	}
	return make([][]byte, len(wishes))
}

// Fetched returns the bytes of all runs that were ever fetched.
func (c *Runs) Fetched() int64 { return c.fetched.Load() }
