package sift

import (
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/sample"
)

// trial draws charts from a run and one sieve.
type trial struct {
	part  sample.Part
	edges []int
	picks []sample.Point
}

// pays reports whether a sieve is worth keeping, and sets how far it reaches.
func (t *trial) pays(run *slice.Run, tier *slice.Tier, w *slice.SieveWriter) (bool, error) {
	sifted, err := runWith(run, tier.With(w))
	if err != nil {
		return false, err
	}
	// saving returns the disk time that the sieve saves, in bytes, for buckets of so many hundredths of its smallest.
	saving := func(hundredths int) float64 {
		points := w.Points * hundredths / 100
		buckets := float64(run.Len() / points)
		without := min(run.BytesPerPoint()*float64(run.Len()), buckets*readBytes)
		return without - float64(w.Size()) - float64(buckets*t.cost(sifted, points))
	}
	if saving(137)+saving(163) < 2*float64(w.Size()) { // it must save more disk time than it takes space
		return false, t.part.Err()
	}
	if 15*w.Points < run.Len() && saving(450) < 0 {
		w.Reach = 3
	}
	return true, t.part.Err()
}

// leaves returns how many leaves a bucket of so many points opens.
func (t *trial) leaves(run slice.Run, points int) float64 {
	before := t.part.Decoded()
	t.walk(run, points)
	return float64(t.part.Decoded()-before) / float64(len(t.picks))
}

// walk draws a chart with buckets of so many points. It gives up once half of them have missed.
func (t *trial) walk(run slice.Run, points int) {
	const batch = 32
	first, last := run.Span()
	t.part.Reset([]slice.Run{run}, nil, nil, first, last)
	t.part.Aim(sample.Aim{Points: points})
	t.edges, t.picks = t.edges[:0], append(t.picks[:0], t.part.At(0))
	for i := 1; i < run.Len(); i += points {
		t.edges = append(t.edges, i)
	}
	for edges := t.edges; len(edges) > 2 && t.part.Misses().Total() < len(t.edges)/2; edges = edges[min(batch, len(edges)):] {
		t.picks = t.part.Walk(t.picks, edges[:min(batch+2, len(edges))], t.picks[len(t.picks)-1], nil)
	}
}

// cost returns the disk time, in bytes, of the leaves that a bucket of so many points needs.
func (t *trial) cost(run slice.Run, points int) float64 {
	t.walk(run, points)
	m, whole := t.part.Misses(), min(float64(float64(points)*run.LeafBytesPerPoint()), 4*readBytes)
	buckets := float64(max(len(t.picks)-1, 1))
	// The times of levels cost at most all the leaves, which a chart streams if it needs many.
	times := float64(m.Times*readBytes) + float64(float64(m.TimedPoints)*run.LeafBytesPerPoint())
	times = min(times/buckets, float64(points)*run.LeafBytesPerPoint())
	return (float64(m.Total()*readBytes)+float64(float64(m.Mean+m.Whole)*whole))/buckets + times
}
