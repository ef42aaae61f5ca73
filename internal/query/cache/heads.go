package cache

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	// HeadsPerGroup bounds what each request for a plan carries.
	HeadsPerGroup = 256
	headOverhead  = 160
)

// Heads is the unsealed points of the series whose newest run is at this gateway, as their last plans had them.
//
// The gateway asks for such a series' head with its plan, to sample the series in one piece. It says what span
// it has, and the replica sends only the points after that, with a hash of the others. Where a late point has
// changed those, the hash differs, and the head is sampled at its home as usual.
type Heads struct {
	// Limit is the most bytes that the heads may take. It must not change while queries run.
	Limit int64

	mu      locks.Mutex[Heads]
	bytes   int64
	clock   uint64
	byGroup map[cluster.GroupID][]*head // sorted by ID
	recent  *simplelru.LRU[*head, struct{}]
}

type head struct {
	wire.HeadSpan
	group  cluster.GroupID
	points stitch.Points // replaced, never changed
	used   uint64
}

func newHeads(limit int64) *Heads {
	h := &Heads{Limit: limit, byGroup: map[cluster.GroupID][]*head{}}
	h.recent, _ = simplelru.NewLRU(math.MaxInt, func(old *head, _ struct{}) { // fails only for a size of zero
		h.bytes -= headOverhead + int64(len(old.points))
		h.byGroup[old.group] = slices.DeleteFunc(h.byGroup[old.group], func(other *head) bool { return other == old })
	})
	return h
}

// find returns a series' place in its group's list, and its head if it is there.
func (h *Heads) find(group cluster.GroupID, id uint32) (int, *head) {
	list := h.byGroup[group]
	at, ok := slices.BinarySearchFunc(list, id, func(kept *head, id uint32) int { return cmp.Compare(kept.ID, id) })
	if !ok {
		return at, nil
	}
	return at, list[at]
}

// Spans lists the heads that the gateway wants of a group, by ID.
func (h *Heads) Spans(group cluster.GroupID) []wire.HeadSpan {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := make([]wire.HeadSpan, len(h.byGroup[group]))
	for i, kept := range h.byGroup[group] {
		spans[i] = kept.HeadSpan
	}
	return spans
}

// Note is told of each plan, and whether the gateway would sample its head.
func (h *Heads) Note(group cluster.GroupID, p *wire.SeriesPlan, wanted bool) {
	s, from := p.LastSegment()
	if s.Runs > 0 || h.Limit == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	at, kept := h.find(group, p.ID)
	if !wanted {
		h.recent.Remove(kept)
		return
	}
	if kept == nil {
		kept = &head{HeadSpan: wire.HeadSpan{ID: p.ID, First: math.MaxInt64, Last: math.MinInt64}, group: group}
		h.byGroup[group], h.bytes = slices.Insert(h.byGroup[group], at, kept), h.bytes+headOverhead
	}
	if !s.AtHome && (s.Last > kept.Last || s.First < kept.First) {
		h.bytes += int64(len(p.Loose) - from - len(kept.points))
		kept.First, kept.Last, kept.points = s.First, s.Last, slices.Clone(p.Loose[from:])
	}
	h.clock++
	kept.used = h.clock
	h.recent.Add(kept, struct{}{})
	if list := h.byGroup[group]; len(list) > HeadsPerGroup {
		h.recent.Remove(slices.MinFunc(list, func(a, b *head) int { return cmp.Compare(a.used, b.used) }))
	}
	for h.bytes > h.Limit {
		h.recent.RemoveOldest()
	}
}

// Restore puts back the points that a replica left out of a plan, or else leaves its last segment at home.
func (h *Heads) Restore(group cluster.GroupID, p *wire.SeriesPlan) {
	if p.Omitted == 0 {
		return
	}
	var points stitch.Points
	h.mu.Lock()
	if _, kept := h.find(group, p.ID); kept != nil {
		points = kept.points
	}
	h.mu.Unlock()
	s, from := p.LastSegment()
	size := p.Omitted * stitch.PointBytes
	from += size
	first := sort.Search(points.Len(), func(i int) bool { return points.Time(i) >= s.First })
	points = points[first*stitch.PointBytes:]
	switch {
	case len(points) < size || xxhash.Sum64(points[:size]) != p.OmittedSum:
		s.AtHome, s.Loose, p.Loose = true, 0, p.Loose[:from]
		h.Note(group, p, false)
	case len(p.Loose) == 0:
		p.Loose = points[:size:size]
	default:
		p.Loose = slices.Concat(p.Loose[:from], points[:size], p.Loose[from:])
	}
}

// Size returns the bytes that the heads take.
func (h *Heads) Size() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bytes
}
