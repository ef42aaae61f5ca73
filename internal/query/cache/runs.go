package cache

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	runBytesPerPoint, leastRunBytes = 2, 512
	// What a chart pays for a run that lies elsewhere, in bytes that the same CPU time would copy. A pick is packed, moved and
	// unpacked, and a piece is opened for up to three questions, and walked twice at its start.
	pickBytes, stepBytes = 8, 4096
	// A run is copied once its shares add up to one. A chart earns at most mostShare, so that one look copies
	// nothing, and shares under leastShare are not worth remembering.
	mostShare, leastShare = 1.0 / 2, 1.0 / 1024
	creditedRuns          = 32 << 10
	coldShare             = 64
	// idleAfter is how long a copy or a credit outlives its last chart. Nobody tells a gateway that a file is gone.
	idleAfter = 10 * time.Minute
)

// Runs is the runs that a gateway charts so often that it keeps them in memory.
//
// A popular series would otherwise be sampled by its three holders, however large the cluster is, and each of
// its charts would cross the network. Runs never change, and only a plan says which of them a snapshot has.
// So a copy is never out of date, and one that no plan names any more is dropped in time.
type Runs struct {
	rt      sched.Runtime
	net     rpc.Network
	budget  *pace.Budget
	self    cluster.NodeID
	fetched atomic.Int64
	// Limit is the most bytes that the copies may take. It must not change while queries run.
	Limit int64
	// Cold, if set, reports whether the node is short of cache. It must be set before the first query.
	Cold func() bool

	mu     locks.Mutex[Runs]
	bytes  int64
	visits uint64 // serves as a clock
	kept   *simplelru.LRU[runKey, *Copy]
	credit *simplelru.LRU[runKey, credit]
	wishes []wish
	busy   bool // a goroutine is fetching the wishes
}

// runKey has the checksum too, as a group that lost its log by an override may use a file's ID again.
type runKey struct {
	file     cluster.FileID
	checksum uint64
	series   uint32
}

func keyOf(ref *cluster.FileRef, series uint32) runKey { return runKey{ref.ID, ref.Checksum, series} }

// Copy is a run in memory.
type Copy struct {
	slice.Run
	key   runKey
	bytes int64

	// The visit that last used it, and when that was. Guarded by Runs.mu.
	used uint64
	at   time.Duration
	pins int // likewise
}

// Size returns the bytes that it takes.
func (c *Copy) Size() int64 { return c.bytes }

// Pins is the copies that one chart has planned to read. Were one dropped before its last round, the node would fetch
// that run's whole file.
type Pins struct{ runs []*Copy }

// Unpin is for a chart that has ended.
func (c *Runs) Unpin(pins *Pins) {
	if len(pins.runs) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, run := range pins.runs {
		run.pins--
	}
	pins.runs = nil
	c.trim(c.rt.Now())
}

// credit is the share of its price that a run has earned since some visit. One or more marks a wish.
type credit struct {
	share float64
	since uint64
	at    time.Duration // of its last share
}

// wish is a run that is worth fetching.
type wish struct {
	file   cluster.FileRef
	series uint32
	bytes  int64 // a guess
}

func newRuns(rt sched.Runtime, net rpc.Network, budget *pace.Budget, limit int64) *Runs {
	c := &Runs{rt: rt, net: net, budget: budget, self: net.Self(), Limit: limit}
	// These fail only for a size of zero.
	c.kept, _ = simplelru.NewLRU(math.MaxInt, func(_ runKey, run *Copy) { c.bytes -= run.bytes })
	c.credit, _ = simplelru.NewLRU[runKey, credit](creditedRuns, nil)
	return c
}

// RunBytes guesses the size of each of a segment's runs.
func RunBytes(s *wire.Segment) int64 { return leastRunBytes + runBytesPerPoint*s.Count/int64(s.Runs) }

// Visit notes a chart of a series, whose answer has so many picks. It appends to here whether each
// segment's runs are all on this node, and pins the copies among those.
//
// The runs that are not share what their absence costs by their sizes, and each is wished for once its credit would
// have paid for it. So copying costs at most about as much again as not copying.
func (c *Runs) Visit(here []bool, pins *Pins, p *wire.SeriesPlan, files []cluster.FileRef, picks int64) []bool {
	var buffer [32]wish
	absent, absentBytes := buffer[:0], int64(0)
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.rt.Now()
	c.trim(now)
	c.visits++
	runs := p.Runs
	for i := range p.Segments {
		s, before := &p.Segments[i], len(absent)
		for _, run := range runs[:s.Runs] {
			if ref := &files[run]; !slices.Contains(ref.Holders, c.self) {
				if kept, ok := c.kept.Get(keyOf(ref, p.ID)); ok {
					kept.used, kept.at, kept.pins = c.visits, now, kept.pins+1
					pins.runs = append(pins.runs, kept)
				} else {
					bytes := RunBytes(s)
					absent, absentBytes = append(absent, wish{*ref, p.ID, bytes}), absentBytes+bytes
				}
			}
		}
		runs, here = runs[s.Runs:], append(here, len(absent) == before)
	}
	if share := float64(pickBytes*picks+stepBytes*int64(len(absent))) / float64(max(1, absentBytes)); share >= leastShare && c.limit() > 0 {
		for _, w := range absent {
			c.earn(w, min(share, mostShare), now)
		}
	}
	return here
}

func (c *Runs) earn(w wish, share float64, now time.Duration) {
	const mostWishes = 8 << 10
	if w.file.Offloaded() { // a copy would fetch the whole run, where charts need little of it
		return
	}
	key := keyOf(&w.file, w.series)
	earned, ok := c.credit.Peek(key)
	if !ok || earned.share < 1 && c.displacesUsed(w.bytes, earned.since) {
		earned = credit{since: c.visits}
	}
	if earned.share < 1 && earned.share+share >= 1 {
		if len(c.wishes) == mostWishes || w.bytes > c.longestRun() {
			return
		}
		c.wishes = append(c.wishes, w)
	}
	c.credit.Add(key, credit{earned.share + share, earned.since, now})
}

// displacesUsed reports whether one more copy would push out a copy that has been used since some visit. A run must earn
// its whole price while that one earns nothing, or runs that are equally popular would replace each other for ever.
func (c *Runs) displacesUsed(bytes int64, since uint64) bool {
	_, oldest, ok := c.kept.GetOldest()
	return ok && c.bytes+bytes > c.limit() && oldest.used >= since
}

// limit leaves a cold node's memory to its cache of files, where a run is kept once in the cluster and not at every gateway.
func (c *Runs) limit() int64 {
	if c.Cold != nil && c.Cold() {
		return c.Limit / coldShare
	}
	return c.Limit
}

func (c *Runs) longestRun() int64 { return min(c.limit()/16, mostRunBytes) }

// Find returns the copy of a run, or nil.
func (c *Runs) Find(ref *cluster.FileRef, series uint32) *Copy {
	if slices.Contains(ref.Holders, c.self) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	run, _ := c.kept.Peek(keyOf(ref, series))
	return run
}

// Keep ends a wish. data is a slice file with the run, or nil if it could not be fetched. It returns the copy,
// even if there is no room for it, or nil.
func (c *Runs) Keep(ref *cluster.FileRef, series uint32, data []byte) *Copy {
	const overhead = 1024 // for the key, the Run, its File and the lists that hold them
	run := &Copy{key: keyOf(ref, series), bytes: int64(cap(data)) + overhead}
	file, err := slice.Open(data)
	if err == nil {
		run.Run, err = file.Run(series)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.credit.Remove(run.key)
	if err != nil {
		return nil
	}
	if kept, ok := c.kept.Peek(run.key); ok && kept.pins > 0 {
		return run
	}
	c.kept.Remove(run.key)
	run.used, run.at = c.visits, c.rt.Now()
	c.kept.Add(run.key, run)
	c.bytes += run.bytes
	if c.trim(run.at); c.bytes > c.limit() {
		c.kept.Remove(run.key)
	}
	return run
}

// trim drops what is idle or over the limit, up to the first copy that is pinned.
func (c *Runs) trim(now time.Duration) {
	for limit := c.limit(); ; c.kept.RemoveOldest() {
		if _, run, ok := c.kept.GetOldest(); !ok || run.pins > 0 || c.bytes <= limit && now-run.at < idleAfter {
			break
		}
	}
	for ; ; c.credit.RemoveOldest() {
		if _, earned, ok := c.credit.GetOldest(); !ok || now-earned.at < idleAfter {
			break
		}
	}
}

// Drop forgets copies, one of which is damaged. Some may be nil.
func (c *Runs) Drop(runs []*Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, run := range runs {
		if run != nil {
			c.kept.Remove(run.key)
		}
	}
}

// Size returns the bytes that the copies take.
func (c *Runs) Size() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
