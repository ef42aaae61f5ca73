package derive

import (
	"math"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/model/chart"
)

// Recent works out what the inputs' carries into a time tell by themselves, which is all from the latest of them on. It returns the
// point at that latest time, if there is one, and the trace from there up to t. settled says that no earlier time has a point.
func Recent(p *Program, carried []Carry, t int64) (last Carry, trace Trace, settled bool) {
	from, earlier, sources := int64(math.MinInt64), slices.Clone(carried), make([]Source, len(carried))
	for i, c := range carried {
		if !c.Has && !p.Inputs[i].Optional {
			return Carry{}, Trace{}, true
		}
		if c.Has {
			from = max(from, c.T)
		}
	}
	for i, c := range carried {
		if c.Has && c.T == from && !c.isEndMark() { // a mark gives no point, so it may as well be carried
			earlier[i], sources[i] = Carry{}, &Points{T: []int64{c.T}, V: []float64{c.V}}
		}
	}
	s := spareStreams.Get().(*Stream)
	defer spareStreams.Put(s)
	for s.Reset(p, from, t-1, earlier, sources); s.Next(); {
		if len(s.T) > 0 {
			last = Carry{chart.Point{T: s.T[0], V: s.V[0]}, true}
		}
	}
	return last, s.Trace(), false
}

var spareStreams = sync.Pool{New: func() any { return new(Stream) }}

// Points is a Source whose points are at hand.
type Points struct {
	T []int64
	V []float64
}

// Next implements Source.
func (p *Points) Next() (t []int64, v []float64) {
	n := min(len(p.T), BlockPoints)
	t, v, p.T, p.V = p.T[:n], p.V[:n], p.T[n:], p.V[n:]
	return t, v
}
