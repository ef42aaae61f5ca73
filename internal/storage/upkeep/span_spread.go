package upkeep

import (
	"iter"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// No series lies in a wide span if one of that span's holders then has all of it, though that node would lack a window
// between the series' first and last point there. A side counts as one more node, as it becomes three when a small cluster grows.
//
// A series enters a span only if its runs in and beside the widest span prove that. It leaves only if none of its runs
// anywhere does, so that it never goes to and fro.

// nodeSet has a bit for each holder of one span, and one for its side.
type nodeSet uint8

const sideBit nodeSet = 1 << cluster.Copies

// spread finds the series of which a holder of a span has all.
type spread struct {
	*survey
	span    cluster.Span
	holders []cluster.NodeID
	all     nodeSet
	lacking []nodeSet          // by window of the span
	risks   map[uint32]nodeSet // those not yet known to lack any run of a series
}

func (s *survey) spreadOf(span cluster.Span) *spread {
	sp := &spread{survey: s, span: span, holders: s.holders(span.Pivot()), risks: map[uint32]nodeSet{}}
	sp.all = nodeSet(1<<len(sp.holders)-1) | sideBit
	for i := range span.Length {
		sp.lacking = append(sp.lacking, sp.all&^sp.sharing(span.First+i))
	}
	return sp
}

// sharing returns those that hold a window too.
func (sp *spread) sharing(window int64) (nodes nodeSet) {
	for _, node := range sp.survey.holders(window) {
		if at := slices.Index(sp.holders, node); at >= 0 {
			nodes |= 1 << at
		}
	}
	if cluster.SpanAround(window, cluster.SpanStep).Pivot()&1 == sp.span.Pivot()&1 {
		nodes |= sideBit
	}
	return nodes
}

func (sp *spread) suspect(series uint32, nodes nodeSet) {
	if nodes != 0 {
		sp.risks[series] |= nodes
	}
}

// lackingAny returns those that lack any of the windows [first, last].
func (sp *spread) lackingAny(first, last int64) (nodes nodeSet) {
	for window := first; window <= last && nodes != sp.all; window++ {
		nodes |= sp.lacking[window-sp.span.First]
	}
	return nodes
}

// clearBy ends the risks that some slices disprove. holding returns those that have a slice. It reports whether any risk is left.
func (sp *spread) clearBy(others []spanned, holding func(spanned) nodeSet) bool {
	for _, f := range others {
		if len(sp.risks) == 0 {
			break
		}
		nodes := holding(f)
		if nodes == sp.all {
			continue
		}
		for run := range f.runs {
			if left := sp.risks[run.Series] & nodes; left != 0 {
				sp.risks[run.Series] = left
			} else {
				delete(sp.risks, run.Series)
			}
		}
	}
	return len(sp.risks) > 0
}

// keepSpread takes out of a job each series that may not enter its span.
func (s *survey) keepSpread(job *respan, within []spanned, present map[uint32]*presence) {
	sp := s.spreadOf(job.span)
	for series := range job.lengths {
		sp.suspect(series, sp.lackingAny(present[series].from, present[series].to))
	}
	for _, f := range within { // a part may lie by a window in which the series has no point
		lacking := sp.all &^ sp.sharing(f.Window)
		for run := range f.runs {
			if job.lengths[run.Series] != 0 {
				sp.suspect(run.Series, lacking)
			}
		}
	}
	afterwards := func(f spanned) nodeSet {
		if job.span.Has(f.Window) && f.Span().Length <= job.span.Length {
			return sp.all
		}
		return sp.sharing(f.Window)
	}
	if sp.clearBy(s.slices, afterwards) && sp.clearBy(s.beside(), afterwards) {
		s.confined = true
	}
	for series := range sp.risks {
		delete(job.lengths, series)
	}
}

// unspread yields the series that must leave a span for their spread.
func (s *survey) unspread(span cluster.Span, present map[uint32]*presence) iter.Seq[uint32] {
	sp := s.spreadOf(span)
	for series, p := range present {
		sp.suspect(series, sp.lackingAny(p.first, p.last))
	}
	holding := func(f spanned) nodeSet {
		if f.Ref.Offloaded() {
			return 0
		}
		return sp.sharing(f.Window)
	}
	if sp.clearBy(s.slices, holding) && sp.clearBy(s.beside(), holding) {
		for others := range s.beyond {
			if !sp.clearBy(others, holding) {
				break
			}
		}
	}
	return maps.Keys(sp.risks)
}
