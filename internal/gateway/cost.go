package gateway

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// What things take, on one core of today. Only their ratios matter much, as the limits adapt.
const (
	requestTime = time.Millisecond
	seriesTime  = 10 * time.Microsecond
	runTime     = 200 * time.Microsecond // of a disk, to read a run that is not cached
	pointTime   = 40 * time.Nanosecond   // to move a point of an answer, and encode it
)

func shownPoints(b wire.Bill, points int) int64 {
	return int64(min(float64(b.Series)*float64(points), float64(b.RawPoints)))
}

// likely takes off a bill the points of its runs that probably lie outside the range.
func likely(b wire.Bill, groups []*groupPlan) wire.Bill {
	for _, g := range groups {
		for i := range g.Series {
			for k := range g.Series[i].Segments {
				b.RawPoints -= g.Series[i].Segments[k].Excess
			}
		}
	}
	b.RawPoints = max(0, b.RawPoints)
	return b
}

// chartCost returns what a planned chart will take if all of it is cached.
func chartCost(b wire.Bill, points int, bytes int64) admission.Cost {
	shown := shownPoints(b, points)
	sampling := wire.WorkTime(int64(stitch.WalkWork(float64(shown), float64(b.RawPoints))))
	return admission.Cost{Cores: requestTime + time.Duration(b.Series)*seriesTime + time.Duration(shown)*pointTime + sampling, Bytes: bytes}
}

// encodingTime returns the longest that encoding so many points could take on a busy node.
func encodingTime(points int) time.Duration {
	return 20*requestTime + 25*time.Duration(points)*pointTime
}

// kindOf is the same for requests that probably cost the same.
func kindOf(q *query) uint64 {
	h := uint64(q.spec.Points)<<8 ^ uint64(bits.Len64(uint64(q.spec.End-q.spec.Start))) ^ uint64(len(q.scope.Exact))<<44
	h = h*31 + xxhash.Sum64String(string(q.class)+string(q.spec.Method)+q.detail)
	h = h*31 + q.spec.Step
	h = h*31 + uint64(q.limit)<<8 + uint64(q.scope.Reduce.Others)
	if of := q.spec.Aggregation; of != nil {
		h = h*31 + uint64(of.Functions) + uint64(bits.Len64(uint64(of.Every)+uint64(len(of.Edges))))<<8
	}
	for _, text := range slices.Concat(q.scope.Selectors, q.scope.Reduce.Keep, q.readable.Texts()) {
		h = h*31 + xxhash.Sum64String(text)
	}
	if len(q.scope.Derived) > 0 {
		h = h*31 + xxhash.Sum64String(fmt.Sprint(q.scope.Derived))
	}
	if len(q.scope.Exact) > 0 {
		h = h*31 + xxhash.Sum64String(q.scope.Exact[0].Device)
	}
	return h
}

// costs remembers what each kind of request has taken. A plan cannot tell how hard a signal or a selector is, nor
// what is cached, but the workers can afterwards.
type costs struct {
	mu    locks.Mutex[costs]
	kinds *simplelru.LRU[uint64, kindCost]
	// Decaying sums over recent queries of files. A new kind is probably as hard, and misses the cache as often.
	planned, used, disk float64
}

type kindCost struct {
	planned    admission.Cost
	runs       int  // in its plan's files
	far        bool // it had offloaded ones
	measured   bool
	used, disk time.Duration // of the workers' cores and disks
}

func newCosts() *costs {
	kinds, _ := simplelru.NewLRU[uint64, kindCost](maxQueries, nil) // fails only for a size of zero
	return &costs{kinds: kinds}
}

// expected needs c.mu.
func (c *costs) expected(k kindCost) admission.Cost {
	cost := k.planned
	cost.Cores, cost.Disk = max(cost.Cores, k.used, requestTime), k.disk
	if k.runs > 0 && !k.measured && c.planned > 0 {
		scale := float64(k.planned.Cores) / c.planned
		cost.Cores = max(cost.Cores, time.Duration(scale*c.used))
		cost.Disk = time.Duration(scale * c.disk)
	}
	if k.runs > 0 { // never in the smallest class, so that plans and unsealed points do not queue behind the disks
		// What is measured grows with the load, so it sets the class only where the plan is far off.
		reads := time.Duration(k.runs) * runTime
		if c.planned > 0 { // or a wide chart of one hour would share the class of long ones, however quick the disks are
			reads = min(reads, cost.Disk)
		}
		cost.Size = max(k.planned.Cores+reads, k.used/4, admission.Smallest)
	}
	return cost
}

// recall returns what a request of some kind will probably cost. For a new kind, that is its planning.
func (c *costs) recall(kind uint64) admission.Cost {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kinds.Get(kind)
	return c.expected(k)
}

// correct notes what a request's plan says, and returns what it will probably cost.
func (c *costs) correct(kind uint64, planned admission.Cost, runs int) admission.Cost {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kinds.Get(kind)
	k.planned, k.runs = planned, runs
	c.kinds.Add(kind, k)
	return c.expected(k)
}

// learn notes what a request took.
func (c *costs) learn(kind uint64, used, disk time.Duration) {
	const memory = 0.95
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kinds.Get(kind)
	k.used, k.disk, k.measured = used, disk, true
	c.kinds.Add(kind, k)
	if k.runs > 0 {
		c.planned, c.used, c.disk = memory*c.planned+float64(k.planned.Cores), memory*c.used+float64(used), memory*c.disk+float64(disk)
	}
}
