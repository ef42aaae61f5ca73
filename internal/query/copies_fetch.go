package query

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file copies_fetch.go -o copies_gen.go -io=false -tests=false -unexported
//msgp:tuple copyRequest copyReply

const (
	mostRunBytes       = 16 << 20
	copyCallBytes      = 1 << 20 // a call asks for more runs until it has about this much
	copyBytesPerSecond = 64 << 20
	copyTimeout        = 2 * time.Second
)

var copyMethod = rpc.NewMethod[copyRequest, copyReply]("query.Copy")

type copyRequest struct {
	File     cluster.FileRef
	Series   []uint32
	MaxBytes int // for all the runs
}

// copyReply has a slice file for each run, or nothing for a run that did not fit.
type copyReply struct{ Runs [][]byte }

// fetchWishes copies the runs that are wished for, in the background and one call at a time. No query waits for it.
func (e *Engine) fetchWishes() {
	if !e.copies.startFetching() {
		return
	}
	e.rt.Go(func() {
		for wishes := e.copies.nextWishes(); len(wishes) > 0; wishes = e.copies.nextWishes() {
			began, bytes := e.rt.Now(), 0
			for i, data := range e.fetchRuns(wishes) {
				e.copies.settle(&wishes[i], data)
				bytes += len(data)
			}
			e.metrics.copied.Add(float64(bytes))
			if rest := time.Duration(bytes)*time.Second/copyBytesPerSecond - (e.rt.Now() - began); rest > 0 {
				_ = sched.Sleep(context.Background(), e.rt, rest) // that context never ends
			}
		}
	})
}

// startFetching reports whether the caller is to call nextWishes until there are none.
func (c *copies) startFetching() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	start := !c.busy && len(c.wishes) > 0
	c.busy = c.busy || start
	return start
}

// nextWishes takes the oldest wish, and some others of the same file.
func (c *copies) nextWishes() (taken []wish) {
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

// fetchRuns asks the idlest healthy holder. If that fails the runs are nil, and must earn their credit again.
func (e *Engine) fetchRuns(wishes []wish) [][]byte {
	req := &copyRequest{File: wishes[0].file, MaxBytes: int(e.copies.longestRun())}
	for _, w := range wishes {
		req.Series = append(req.Series, w.series)
	}
	var source cluster.NodeID
	var least int64
	holders, turn := req.File.Holders, int(e.rt.Rand()>>33)
	for i := range holders {
		id := holders[(turn+i)%len(holders)]
		if health, load := e.peers.assess(id); health == healthy && (source == 0 || load < least) {
			source, least = id, load
		}
	}
	if source != 0 {
		ctx, cancel := e.rt.WithTimeout(context.Background(), copyTimeout)
		defer cancel()
		if reply, err := copyMethod.Call(ctx, e.cfg.Net, source, req); err == nil && len(reply.Runs) == len(wishes) {
			return reply.Runs
		}
	}
	return make([][]byte, len(wishes))
}

func (e *Engine) serveCopy(ctx context.Context, req *copyRequest) (*copyReply, error) {
	reply, room := &copyReply{Runs: make([][]byte, len(req.Series))}, req.MaxBytes
	return reply, e.cfg.Store.Read(ctx, []cluster.FileRef{req.File}, func(files []*slice.File) error {
		for i, id := range req.Series {
			run, err := files[0].Run(id)
			if err == nil {
				reply.Runs[i], err = run.Extract(room)
			}
			if err != nil {
				return err
			}
			room -= len(reply.Runs[i])
		}
		return nil
	})
}
