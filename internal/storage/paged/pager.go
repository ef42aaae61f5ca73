// Package paged reads files into a cache of its own, which prefers summaries to points.
//
// A reader asks its View for bytes. If they are not cached, the reader is parked while another goroutine reads them, in
// its turn, straight from the disk into the cache. The kernel's page cache costs several times the CPU for each miss, and
// cannot tell a summary from a scan. It is read where it has the bytes anyway, and filled only where the node has too little
// memory and its machine has plenty.
//
// A node's files may be any number: a File is only an index of cached bytes, and descriptors are shared and bounded.
package paged

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// leastCost is the bytes that a disk moves in the time of one small read.
	leastCost = slice.DiskPrice
	// longestRead keeps one read from holding up the others for more than about a millisecond.
	longestRead = 512 << 10
	// inFlight keeps a usual disk busy. The rest wait here, where their order can be chosen.
	inFlight = 64 * leastCost
	// stallLimit is how long a read may take before another copy is the better hope.
	stallLimit = 500 * time.Millisecond
	// usualCache is the limit until Fit is called.
	usualCache = 64 << 20
	// A node is short of cache while its misses cost more than coldRate bytes a second, which is about a hundredth of a
	// disk. It takes coldAfter of that to begin, so one old chart changes nothing, and at most coldFor to end.
	coldRate           = 4 << 20
	coldAfter, coldFor = 4 * time.Second, time.Minute
)

// Pager is one node's queue for its disk.
type Pager struct {
	rt      sched.Runtime
	gate    *gate.Gate
	disk    *disk
	store   *storeQueue
	cache   cache
	evicter evicter // usually nil

	pageCache    atomic.Int32    // a tuning.PageCache
	paidAt       atomic.Int64    // when the misses so far would have ended at coldRate
	parcelled    [2]atomic.Int64 // the bytes of all batches, by medium
	reserved     atomic.Int64    // the bytes of their reservations
	reads, bytes prometheus.Counter

	mu         locks.Mutex[Pager]
	queued     int64         // the cost of the reads that wait or run
	depth      int64         // the cost that may be in flight
	running    int           // reads
	progressAt time.Duration // when a read last ended, or began on an idle disk
	busy, done float64       // lately: the time that the disk worked, and the cost of what it read
}

// evicter is a simulated file system, whose few files may stand for a history so large that no two readers want the same bytes.
type evicter interface{ Evicting() bool }

// New returns a Pager for the files of fs.
func New(rt sched.Runtime, fs vfs.FS, metrics prometheus.Registerer) *Pager {
	p := &Pager{rt: rt, gate: gate.New(rt, inFlight), depth: inFlight, disk: newDisk(fs)}
	p.evicter, _ = fs.(evicter)
	p.cache.limit.Store(usualCache)
	with := promauto.With(metrics)
	p.store = newStoreQueue(rt, with)
	p.reads = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_reads_total", Help: "Reads of slice files that missed the cache.",
	})
	p.bytes = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_read_bytes_total", Help: "Bytes of those reads.",
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_slice_read_backlog_seconds", Help: "How long the disk needs for the reads that wait for it.",
	}, func() float64 { return p.Backlog().Seconds() })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_slice_cache_limit_bytes", Help: "The memory that the cache of slice files may take at present.",
	}, func() float64 { return float64(p.cache.limit.Load()) })
	for kind, name := range [...]string{slice.Points: "points", slice.Summary: "summaries"} {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardline_slice_cache_bytes", Help: "Bytes of slice files in the cache.", ConstLabels: prometheus.Labels{"kind": name},
		}, func() float64 { return float64(p.cache.held[kind].Load()) })
	}
	return p
}

// Size implements tuning.Cache.
func (p *Pager) Size() int64 { return p.cache.size.Load() }

// Fit implements tuning.Cache.
func (p *Pager) Fit(most int64, pageCache tuning.PageCache) {
	p.cache.limit.Store(most)
	p.pageCache.Store(int32(pageCache))
	p.cache.shrink(most)
}

// overflows reports whether reads should leave their bytes in the page cache too.
func (p *Pager) overflows() bool {
	return tuning.PageCache(p.pageCache.Load()) == tuning.Overflow && p.cache.short.Load()
}

func (p *Pager) bypasses() bool { return tuning.PageCache(p.pageCache.Load()) == tuning.Bypass }

// throughPageCache reports whether that is the way to read some pages of an open file.
func (p *Pager) throughPageCache(file vfs.File, s span, size int) bool {
	return p.overflows() || inPageCache(file, s.from, min(s.to, size)-s.from)
}

// Backlog returns how long the disk needs for the reads that it has been given.
func (p *Pager) Backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == 0 {
		return 0
	}
	return time.Duration(float64(p.queued)*p.busy/max(p.done, 1)) + p.rt.Now() - p.progressAt
}

// Cold reports whether the node is short of cache. It takes no lock.
func (p *Pager) Cold() bool { return time.Duration(p.paidAt.Load())-p.rt.Now() > coldAfter }

// Keeps reports whether a file that stays open may serve a later reader. It is false only in a simulation.
func (p *Pager) Keeps() bool { return p.evicter == nil || !p.evicter.Evicting() }

// Stalled reports whether the disk has ended none of its reads for long.
func (p *Pager) Stalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running > 0 && p.rt.Now()-p.progressAt >= stallLimit
}

// patience returns how long one read may take while others end. A slow disk needs long for all that are in flight.
func (p *Pager) patience() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(stallLimit, time.Duration(2*float64(p.depth)*p.busy/max(p.done, 1)))
}

// enqueue returns about how long the read will keep the disk busy.
func (p *Pager) enqueue(cost int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queued += cost
	return time.Duration(float64(cost) * p.busy / max(p.done, 1))
}

// began notes reads that have their turn.
func (p *Pager) began(reads int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == 0 {
		p.progressAt = p.rt.Now()
	}
	p.running += reads
}

// ended learns the disk's speed from some of those.
func (p *Pager) ended(t *trip, reads int, cost int64) {
	memory := 1 - float64(reads)/500 // about the last so many count
	now := p.rt.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busy, p.done = p.busy*memory+float64(now-p.progressAt), p.done*memory+float64(cost)
	p.running, p.progressAt = p.running-reads, now
	p.learnDepth(cost, now-time.Duration(t.began.Load()-1))
	p.paidAt.Store(min(max(p.paidAt.Load(), int64(now))+cost*int64(time.Second)/coldRate, int64(now+coldFor)))
}
