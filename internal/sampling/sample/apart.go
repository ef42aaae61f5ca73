package sample

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
)

// A sieve is of little use where its run interleaves with another. Late points mostly fill an outage or trail a run's
// end, so the stretches of a run that they leave alone become sources of their own.
const (
	// mostStretches bounds the ranks that this takes, of which each may be a read.
	mostStretches = 6
	// leastStretch is how many of a sieve's smallest buckets are worth that.
	leastStretch = 32
)

// otherSpans returns the spans of time of the loose points, and of all runs but one, by their first times.
func (p *Part) otherSpans(runs []slice.Run, own int, loose []int64) manifest.Holes {
	spans := p.others[:0]
	first, last := runs[own].Span()
	add := func(from, to int64) {
		if from <= last && to >= first {
			spans = append(spans, manifest.Hole{First: from, Last: to})
		}
	}
	for k := range runs {
		if k != own {
			add(runs[k].Span())
		}
	}
	if len(loose) > 0 {
		add(loose[0], loose[len(loose)-1])
	}
	slices.SortFunc(spans, func(a, b manifest.Hole) int { return cmp.Compare(a.First, b.First) })
	p.others = spans
	return spans
}

// addApart is addSource for a run with sieves that other spans overlap.
func (p *Part) addApart(s source, others manifest.Holes, first, last int64) {
	first, last = max(first, s.first), min(last, s.last)
	finest := slices.MinFunc(s.run.Sieves(), func(a, b slice.Sieve) int { return cmp.Compare(a.Nanos, b.Nanos) })
	left := mostStretches
	for from, to := range others.Around(first, last) {
		if left == 0 || uint64(to-from)/leastStretch < uint64(finest.Nanos) {
			continue
		}
		if from > first {
			p.addSource(s, first, from-1)
		}
		p.addSource(s, from, to)
		first, left = to+1, left-1
	}
	p.addSource(s, first, last)
}
