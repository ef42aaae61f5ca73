package worker

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	// wantedTravel is how many times more unsealed points may go to a gateway that asks for them.
	wantedTravel = 4
	// wantedPoints, times the chart's points, is the longest head that goes there. A longer one is sampled where it lies.
	wantedPoints = 8
)

// wantedHeads is a gateway's spans, as a replica sees them.
type wantedHeads struct {
	spans []wire.HeadSpan
	room  int // in points
}

func (w *wantedHeads) find(id uint32) (int, bool) {
	return slices.BinarySearchFunc(w.spans, id, func(s wire.HeadSpan, id uint32) int { return cmp.Compare(s.ID, id) })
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
func (w *wantedHeads) omit(p *wire.SeriesPlan) {
	s, from := p.LastSegment()
	at, ok := w.find(p.ID)
	if !ok || s.Runs > 0 || s.First < w.spans[at].First {
		return
	}
	points := stitch.Points(p.Loose[from:])
	p.Omitted = sort.Search(points.Len(), func(i int) bool { return points.Time(i) > w.spans[at].Last })
	if p.Omitted > 0 {
		size := p.Omitted * stitch.PointBytes
		p.OmittedSum, p.Loose = xxhash.Sum64(points[:size]), slices.Delete(p.Loose, from, from+size)
	}
}
