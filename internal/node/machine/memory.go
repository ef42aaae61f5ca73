// Package machine fits a node's process to the machine that it runs on.
package machine

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

// MinMemory is the least that a node works in: it leaves room for a query of the full budget.
const MinMemory = 256 << 20

// GoMemoryLimit is what GOMEMLIMIT allows the process, or the largest int64. It is read before LimitMemory replaces it.
var GoMemoryLimit = debug.SetMemoryLimit(-1)

// MemoryShare returns the memory for each of so many nodes on this machine, or in this container. Half is left for
// caching slice files.
func MemoryShare(nodes int) int64 { return max(MinMemory, totalMemory()/2/int64(nodes)) }

// MostMemory returns what a node that has the machine to itself may take with its cache.
func MostMemory() int64 { return max(MinMemory, totalMemory()) }

func totalMemory() int64 {
	total, err := memlimit.FromSystem()
	if err != nil {
		total = 4 << 30
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
}

// Limits is a process's memory, in bytes.
type Limits struct {
	Memory    int64 // for all but the cache of slices
	WithCache int64
	Cache     int64 // zero is no limit of its own
}

// LimitMemory keeps the process within its limits, and paces the garbage collector. It returns the shares of the memory,
// and for how long their Brake has been on in all.
//
// By default Go collects whenever the heap has doubled. A node's live heap may be 10 MB while each answer
// allocates as much again, so it would collect all the time. Instead the room for garbage grows while
// collections come quickly, and shrinks when they don't, so that an idle node stays small.
func LimitMemory(limits Limits) (shares tuning.Shares, braked func() time.Duration) {
	limit := limits.Memory
	heap, _ := tuning.Heap(limit)
	debug.SetMemoryLimit(heap)
	p := &pacer{room: minRoom, maxRoom: min(limit/4, 128<<20), last: time.Now()}
	p.quiet = time.AfterFunc(quietAfter, debug.FreeOSMemory)
	p.await()
	l := &lender{least: limit / tuning.LeastCacheShare, most: limits.Cache, now: sched.Real.Now}
	l.line, _ = tuning.Heap(limits.WithCache)
	l.available = func() int64 { return availableMemory(os.DirFS("/")) }
	// The cache gives way whenever the brake looks at the heap, and on an idle node to other programs.
	used := func() int64 {
		bytes := mappedBytes()
		l.look(bytes)
		return bytes
	}
	go func() {
		for {
			time.Sleep(sched.Beat(sched.Real, 5*askEvery))
			used()
		}
	}()
	b := &brake{least: heap + tuning.BrakeStep(limit), step: tuning.BrakeStep(limit), now: sched.Real.Now, used: used, collect: freeAll}
	staleAfter := time.Duration(limit/MinMemory) * time.Second / 2 // a collection takes longer on a larger node
	shares = tuning.Split(limit)
	shares.Brake, shares.Lend = b.wait, l.lend
	shares.Spare = func() (int64, bool) {
		spare := tuning.SpareOf(limit, p.live.Load())
		if spare < shortOfRoom {
			p.remeasure(staleAfter)
		}
		return spare, b.check() != nil
	}
	return shares, b.timeOn
}

// HoldsOver reports whether the process keeps more than so many bytes once its garbage is gone.
func HoldsOver(bytes int64) bool {
	const collections = 3 // each spares what was allocated while it ran
	for i := 0; i < collections && mappedBytes() > bytes; i++ {
		freeAll()
	}
	return mappedBytes() > bytes
}

// freeAll gives back all memory that nothing needs.
func freeAll() {
	buffers.Drain()
	debug.FreeOSMemory()
}

const (
	minRoom = 4 << 20
	// shortOfRoom is the spare room under which a query of the full budget may have to wait: see tuning.Overdraft.
	shortOfRoom = 16 << 20
	// quietAfter is how long the garbage of a burst stays once the burst is over.
	quietAfter = 15 * time.Second
)

type pacer struct {
	room, maxRoom int64 // bytes of garbage between collections
	last          time.Time
	live          atomic.Int64 // bytes, as of then
	measured      atomic.Int64 // when, or when that was last asked for
	quiet         *time.Timer
}

// remeasure starts a collection if the last one is old, so that a flood that is over keeps nobody out.
func (p *pacer) remeasure(old time.Duration) {
	last, now := p.measured.Load(), int64(sched.Real.Now())
	if now-last > int64(old) && p.measured.CompareAndSwap(last, now) {
		go runtime.GC()
	}
}

// await calls collected after the next collection.
func (p *pacer) await() { runtime.AddCleanup(new([64]byte), (*pacer).collected, p) }

func (p *pacer) collected() {
	// Aim at one collection a second, at the rate of allocation since the last one.
	elapsed := max(time.Since(p.last).Seconds(), 0.25)
	p.room = min(max(int64(float64(p.room)/elapsed), minRoom), p.maxRoom)
	p.last = time.Now()
	p.quiet.Stop()
	if p.room > minRoom {
		p.quiet.Reset(quietAfter)
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	p.live.Store(int64(live[0].Value.Uint64()))
	p.measured.Store(int64(sched.Real.Now()))
	debug.SetGCPercent(int(max(100, 100*p.room/max(p.live.Load(), minRoom))))
	p.await()
}
