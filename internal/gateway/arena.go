package gateway

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/query/wire"
)

// arena is the memory of a chart's plans, which the next chart uses again. Fresh memory is in no cache of the processor,
// and a refresh does little more for each series than to fill this in. A nil arena gives fresh memory.
type arena struct {
	series slab[wire.SeriesPlan] // each keeps the memory of its lists
	plans  slab[plan]
	pieces slab[piece]
}

// An arena is kept for a dashboard of so many series and pieces, which takes under a megabyte.
const (
	arenaSeries, arenaPieces = 512, 2048
	arenaSegments            = 16 // of one series
)

var arenas = sync.Pool{New: func() any { return new(arena) }}

func (r *arena) release() {
	if r == nil {
		return
	}
	for i := range r.series.used {
		p := &r.series.all[i]
		clear(p.Segments) // a node of another release may send fewer fields
		*p = wire.SeriesPlan{Segments: p.Segments[:0], Runs: p.Runs[:0]}
		if cap(p.Segments) > arenaSegments || cap(p.Runs) > 4*arenaSegments {
			p.Segments, p.Runs = nil, nil
		}
	}
	clear(r.plans.all[:r.plans.used])
	clear(r.pieces.all[:r.pieces.used])
	r.series.reset(arenaSeries)
	r.plans.reset(arenaSeries)
	r.pieces.reset(arenaPieces)
	arenas.Put(r)
}

// decode reads a group's plan.
func (r *arena) decode(g *wire.GroupPlan, data []byte) error {
	if r == nil {
		_, err := g.UnmarshalMsg(data)
		return err
	}
	g.Series = r.series.all[r.series.used:r.series.used] // generated code fills this if it is long enough
	_, err := g.UnmarshalMsg(data)
	r.series.claim(len(g.Series))
	g.Series = slices.Clip(g.Series)
	return err
}

func (r *arena) newPlans(n int) []plan {
	if r == nil {
		return make([]plan, n)
	}
	return r.plans.take(n)
}

func (r *arena) keep(pieces []piece) []piece {
	if r == nil {
		return slices.Clone(pieces)
	}
	return append(r.pieces.take(len(pieces))[:0], pieces...)
}

// slab hands out parts of one array, and grows between uses to what was wanted.
type slab[T any] struct {
	all          []T
	used, wanted int
}

// claim reports whether the next n items were free.
func (s *slab[T]) claim(n int) bool {
	s.wanted += n
	if s.used+n > len(s.all) {
		return false
	}
	s.used += n
	return true
}

func (s *slab[T]) take(n int) []T {
	if !s.claim(n) {
		return make([]T, n)
	}
	return s.all[s.used-n : s.used : s.used]
}

func (s *slab[T]) reset(most int) {
	if s.wanted > len(s.all) && s.wanted <= most {
		s.all = make([]T, min(s.wanted+s.wanted/2, most))
	}
	s.used, s.wanted = 0, 0
}
