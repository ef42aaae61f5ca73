package query

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	// wantedTravel is how many times more unsealed points may go to a gateway that asks for them.
	wantedTravel = 4
	// wantedPoints, times the chart's points, is the longest head that goes there. A longer one is sampled where it lies.
	wantedPoints = 8
	// headsPerGroup bounds what each request for a plan carries.
	headsPerGroup = 256
	headOverhead  = 160
)

// heads is the unsealed points of the series whose newest run is at this gateway, as their last plans had them.
//
// The gateway asks for such a series' head with its plan, to sample the series in one piece. It says what span
// it has, and the replica sends only the points after that, with a hash of the others. Where a late point has
// changed those, the hash differs, and the head is sampled at its home as usual.
type heads struct {
	limit int64

	mu      sync.Mutex
	bytes   int64
	clock   uint64
	byGroup map[cluster.GroupID][]*head // sorted by ID
	recent  *simplelru.LRU[*head, struct{}]
}

type head struct {
	headSpan
	group  cluster.GroupID
	points stitch.Points // replaced, never changed
	used   uint64
}

func newHeads(limit int64) *heads {
	h := &heads{limit: limit, byGroup: map[cluster.GroupID][]*head{}}
	h.recent, _ = simplelru.NewLRU(math.MaxInt, func(old *head, _ struct{}) { // fails only for a size of zero
		h.bytes -= headOverhead + int64(len(old.points))
		h.byGroup[old.group] = slices.DeleteFunc(h.byGroup[old.group], func(other *head) bool { return other == old })
	})
	return h
}

// find returns a series' place in its group's list, and its head if it is there.
func (h *heads) find(group cluster.GroupID, id uint32) (int, *head) {
	list := h.byGroup[group]
	at, ok := slices.BinarySearchFunc(list, id, func(kept *head, id uint32) int { return cmp.Compare(kept.ID, id) })
	if !ok {
		return at, nil
	}
	return at, list[at]
}

// spans lists the heads that the gateway wants of a group, by ID.
func (h *heads) spans(group cluster.GroupID) []headSpan {
	h.mu.Lock()
	defer h.mu.Unlock()
	spans := make([]headSpan, len(h.byGroup[group]))
	for i, kept := range h.byGroup[group] {
		spans[i] = kept.headSpan
	}
	return spans
}

// lastSegment returns a plan's last segment, and where its points begin in Loose.
func (p *seriesPlan) lastSegment() (*segment, int) {
	s := &p.Segments[len(p.Segments)-1]
	return s, len(p.Loose) - int(s.Loose)*stitch.PointBytes
}

// note is told of each plan, and whether the gateway would sample its head.
func (h *heads) note(group cluster.GroupID, p *seriesPlan, wanted bool) {
	s, from := p.lastSegment()
	if s.Runs > 0 || h.limit == 0 {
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
		kept = &head{headSpan: headSpan{ID: p.ID, First: math.MaxInt64, Last: math.MinInt64}, group: group}
		h.byGroup[group], h.bytes = slices.Insert(h.byGroup[group], at, kept), h.bytes+headOverhead
	}
	if !s.AtHome && (s.Last > kept.Last || s.First < kept.First) {
		h.bytes += int64(len(p.Loose) - from - len(kept.points))
		kept.First, kept.Last, kept.points = s.First, s.Last, slices.Clone(p.Loose[from:])
	}
	h.clock++
	kept.used = h.clock
	h.recent.Add(kept, struct{}{})
	if list := h.byGroup[group]; len(list) > headsPerGroup {
		h.recent.Remove(slices.MinFunc(list, func(a, b *head) int { return cmp.Compare(a.used, b.used) }))
	}
	for h.bytes > h.limit {
		h.recent.RemoveOldest()
	}
}

// restore puts back the points that a replica left out of a plan, or else leaves its last segment at home.
func (h *heads) restore(group cluster.GroupID, p *seriesPlan) {
	if p.Omitted == 0 {
		return
	}
	var points stitch.Points
	h.mu.Lock()
	if _, kept := h.find(group, p.ID); kept != nil {
		points = kept.points
	}
	h.mu.Unlock()
	s, from := p.lastSegment()
	size := p.Omitted * stitch.PointBytes
	from += size
	first := sort.Search(points.Len(), func(i int) bool { return points.Time(i) >= s.First })
	switch points = points[first*stitch.PointBytes:]; {
	case len(points) < size || xxhash.Sum64(points[:size]) != p.OmittedSum:
		s.AtHome, s.Loose, p.Loose = true, 0, p.Loose[:from]
		h.note(group, p, false)
	case len(p.Loose) == 0:
		p.Loose = points[:size:size]
	default:
		p.Loose = slices.Concat(p.Loose[:from], points[:size], p.Loose[from:])
	}
}

func (h *heads) size() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bytes
}

// wantedHeads is a gateway's spans, as a replica sees them.
type wantedHeads struct {
	spans []headSpan
	room  int // in points
}

func (w *wantedHeads) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(w.spans, id, func(s headSpan, id uint32) int { return cmp.Compare(s.ID, id) })
}

// take reports whether n of a series' unsealed points are to travel.
func (w *wantedHeads) take(id uint32, n, chartPoints int) bool {
	if _, ok := w.find(id); !ok || n > w.room || n/wantedPoints > chartPoints {
		return false
	}
	w.room -= n
	return true
}

// omit takes out of a plan's last segment the points that the gateway says it has.
func (w *wantedHeads) omit(p *seriesPlan) {
	s, from := p.lastSegment()
	at, ok := w.find(p.ID)
	if !ok || s.Runs > 0 || s.First < w.spans[at].First {
		return
	}
	points := stitch.Points(p.Loose[from:])
	if p.Omitted = sort.Search(points.Len(), func(i int) bool { return points.Time(i) > w.spans[at].Last }); p.Omitted > 0 {
		size := p.Omitted * stitch.PointBytes
		p.OmittedSum, p.Loose = xxhash.Sum64(points[:size]), slices.Delete(p.Loose, from, from+size)
	}
}
