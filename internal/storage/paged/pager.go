// Package paged reads mapped files without page faults that wait for the disk.
//
// A fault asks for one page, holds its thread's core while it waits, and cannot be ordered or given up. So a
// reader asks its View for bytes before it touches them. If they are not in the page cache, the reader is parked
// while another goroutine reads them, in its turn. Nothing is copied, and the page cache stays the only cache.
//
// Asking the kernel what it has cached costs a system call, so each File remembers the answer in a bit for each
// page. The bits hold for one epoch, which ends when the kernel has evicted anything. A bit that is out of date
// costs an ordinary fault, never a wrong byte.
package paged

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/sched"
)

const (
	// leastCost is the bytes that a disk moves in the time of one small read.
	leastCost = 32 << 10
	// longestRead keeps one read from holding up the others for more than about a millisecond.
	longestRead = 512 << 10
	// inFlight keeps a disk busy. The rest wait here, where their order can be chosen.
	inFlight = 64 * leastCost
	// stallLimit is how long a read may take before another copy is the better hope.
	stallLimit = 500 * time.Millisecond
	// epochLength is well under the time for which the kernel keeps a page that was just used.
	epochLength = 100 * time.Millisecond
	// A node is short of cache while its misses cost more than coldRate bytes a second, which is about a hundredth of a
	// disk. It takes coldAfter of that to begin, so one old chart changes nothing, and at most coldFor to end.
	coldRate           = 4 << 20
	coldAfter, coldFor = 4 * time.Second, time.Minute
)

// Pager is one node's queue for its disk.
type Pager struct {
	rt        sched.Runtime
	fs        vfs.FS
	gate      *admission.Gate
	evictions func() uint64

	epoch        atomic.Uint32
	lookedAt     atomic.Int64 // when evictions was last called
	evicted      atomic.Uint64
	paidAt       atomic.Int64 // when the misses so far would have ended at coldRate
	tableBytes   atomic.Int64
	mappings     atomic.Int64
	reads, bytes prometheus.Counter

	mu         sync.Mutex
	queued     int64         // the cost of the reads that wait or run
	running    int           // reads
	progressAt time.Duration // when a read last ended, or began on an idle disk
	busy, done float64       // lately: the time that the disk worked, and the cost of what it read
}

// evicter is a file system with a cache of its own, such as a simulated one.
type evicter interface{ Evictions() uint64 }

// New returns a Pager for the files of fs.
func New(rt sched.Runtime, fs vfs.FS, metrics prometheus.Registerer) *Pager {
	p := &Pager{rt: rt, fs: fs, evictions: evictions}
	p.gate = admission.NewGate(rt, inFlight)
	if own, ok := fs.(evicter); ok {
		p.evictions = own.Evictions
	}
	p.epoch.Store(1)
	with := promauto.With(metrics)
	p.reads = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_reads_total", Help: "Reads of slice files that missed the page cache.",
	})
	p.bytes = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_read_bytes_total", Help: "Bytes of those reads.",
	})
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardline_slice_read_backlog_seconds", Help: "How long the disk needs for the reads that wait for it.",
	}, func() float64 { return p.Backlog().Seconds() })
	return p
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

// TableBytes returns the memory that the open files take, most of it in the kernel's page tables.
func (p *Pager) TableBytes() int64 { return p.tableBytes.Load() }

// refresh ends the epoch if it is due.
func (p *Pager) refresh() {
	now, last := int64(p.rt.Now()), p.lookedAt.Load()
	if now-last < int64(epochLength) || !p.lookedAt.CompareAndSwap(last, now) {
		return
	}
	if count := p.evictions(); p.evicted.Swap(count) != count {
		p.epoch.Add(1)
	}
}

// stalled reports whether the disk has ended none of its reads for long.
func (p *Pager) stalled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running > 0 && p.rt.Now()-p.progressAt >= stallLimit
}

// patience returns how long one read may take while others end. A slow disk needs long for all that are in flight.
func (p *Pager) patience() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(stallLimit, time.Duration(2*inFlight*p.busy/max(p.done, 1)))
}

// enqueue returns about how long the read will keep the disk busy.
func (p *Pager) enqueue(cost int64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queued += cost
	return time.Duration(float64(cost) * p.busy / max(p.done, 1))
}

// timed runs a read that has its turn, and learns the disk's speed from it.
func (p *Pager) timed(cost int64, read func() error) error {
	p.mu.Lock()
	p.running++
	if p.running == 1 {
		p.progressAt = p.rt.Now()
	}
	p.mu.Unlock()

	err := read()

	const memory = 0.998 // about the last 500 reads
	now := p.rt.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busy, p.done = p.busy*memory+float64(now-p.progressAt), p.done*memory+float64(cost)
	p.running, p.progressAt = p.running-1, now
	p.paidAt.Store(min(max(p.paidAt.Load(), int64(now))+cost*int64(time.Second)/coldRate, int64(now+coldFor)))
	return err
}
