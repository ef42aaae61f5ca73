package stitch

import (
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// Kept is a line that has been drawn through a series' first segments, as far as later points cannot change it. A drawing
// with the same method, step, start and gaps can go on from it, and needs nothing more of those segments. It never changes.
type Kept struct {
	stem compact.Stem
	rest *levels.Rest // of lttb-time
	gaps []chart.Gap
	raw  int64
	last int64 // the time of the last raw point
}

// Bytes returns about the memory that it takes.
func (k *Kept) Bytes() int {
	bytes := int(unsafe.Sizeof(*k)) + k.stem.Bytes() + 2*PointBytes*cap(k.gaps)
	if k.rest != nil {
		bytes += k.rest.Bytes()
	}
	return bytes
}

// resume has a drawing go on from k, which may be nil, through some spans.
func (c *Leveled) resume(k *Kept, spans []span) {
	c.kept, c.spans, c.err, c.gaps, c.picks = k, spans, nil, c.gaps[:0], columns{c.picks.t[:0], c.picks.v[:0]}
	if k != nil {
		c.gaps = append(c.gaps, k.gaps...)
		c.picks.t, c.picks.v = k.stem.Open.AppendTo(c.picks.t, c.picks.v, c.spec.origin())
	}
}

// keep draws the spans as the start of a line. It returns nil if that takes a detour, or they have too few cells.
func (c *Leveled) keep(s *leveledScratch) *Kept {
	k, out := Kept{last: c.spans[len(c.spans)-1].Last}, c.beginLine(s.packed[:0])
	var t []int64
	var v []float64
	if c.spec.Method == chart.M4 {
		t, v, k.raw = c.addColumns(&out, s, true)
	} else if k.raw, _ = c.readLine(s); k.raw <= int64(c.spec.Points) && c.hasAllPoints() {
		return nil // the chart may have to show them all
	} else if c.err == nil {
		t, v, k.rest = s.line.Suspend(c.picks.t, c.picks.v)
		if c.picks = (columns{t, v}); k.rest == nil {
			return nil
		}
		c.addGaps(&s.line)
	}
	if c.err != nil || len(t) == 0 {
		return nil
	}
	stem, open := out.Suspend(t, v)
	k.stem, k.gaps, s.packed = stem, slices.Clone(c.gaps), out.End()
	if c.spec.Method == chart.M4 {
		if g := timeGrid(c.spec); open > 0 && g.cell(t[open-1]) == g.cell(t[len(t)-1]) {
			return nil // a line of wide columns has no cuts, so its last block may begin inside the one that can still grow
		}
		// The open points will show their gaps again.
		k.gaps = slices.DeleteFunc(k.gaps, func(g chart.Gap) bool { return g.BeforeT >= t[open] })
	}
	return &k
}

func (c *Leveled) beginLine(dst []byte) compact.Parts {
	out := compact.CutsOf(c.spec.Method, c.spec.Step).Begin(dst, c.spec.origin())
	if c.kept != nil {
		out.Resume(&c.kept.stem)
	}
	return out
}
