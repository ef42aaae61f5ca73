package machine

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
)

// heap is memory that only the brake's collections free, as when the runtime has given up.
type heap struct {
	live, garbage, clock, collections atomic.Int64
}

func (h *heap) used() int64 { return h.live.Load() + h.garbage.Load() }

func (h *heap) brake(least, step int64) *brake {
	return &brake{
		least: least, step: step, used: h.used,
		now: func() time.Duration { return time.Duration(h.clock.Add(int64(lookEvery))) },
		collect: func() {
			h.collections.Add(1)
			h.garbage.Store(0)
		},
	}
}

func TestGarbageStopsAtTheLine(t *testing.T) {
	var h heap
	b := h.brake(100, 10)
	for _, live := range []int64{50, 99, 200, 50} {
		h.live.Store(live)
		h.garbage.Store(0)
		before, peak := h.collections.Load(), int64(0)
		for range 1000 {
			b.wait()
			peak = max(peak, h.used())
			h.garbage.Add(1)
		}
		// Work must go on even if what is live has passed the line, and not with a collection for each step.
		if n := h.collections.Load() - before; peak != max(100, live+10) || n > 1000/10 {
			t.Errorf("with %d live: a peak of %d, and %d collections", live, peak, n)
		}
	}
}

func TestAllWaitForOneCollection(t *testing.T) {
	var h heap
	h.garbage.Store(200)
	b, gate := h.brake(100, 10), make(chan struct{})
	collect := b.collect
	b.collect = func() {
		<-gate
		collect()
	}
	if b.check() == nil {
		t.Fatal("the brake is off")
	}
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			b.wait()
			if h.used() > 0 {
				t.Error("work went on before the garbage was gone")
			}
		})
	}
	runtime.Gosched()
	close(gate)
	workers.Wait()
	if n := h.collections.Load(); n != 1 || b.timeOn() == 0 {
		t.Errorf("%d collections, in %v", n, b.timeOn())
	}
}

func TestMappedBytesFollowTheHeap(t *testing.T) {
	const size = 64 << 20
	held := make([]byte, size)
	with := mappedBytes()
	runtime.KeepAlive(held)
	debug.FreeOSMemory()
	if freed := with - mappedBytes(); freed < size*3/4 {
		t.Errorf("%d of %d bytes were given back", freed, size)
	}
}

func TestTheLineLeavesATenth(t *testing.T) {
	for memory := int64(MinMemory); memory < 1<<40; memory *= 2 {
		if limit, _ := tuning.Heap(memory); limit+tuning.BrakeStep(memory) >= memory/10*9 || limit < memory/10*7 {
			t.Errorf("the heap may take %d of %d bytes", limit, memory)
		}
	}
}
