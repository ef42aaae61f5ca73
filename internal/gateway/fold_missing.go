package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/query/wire"
)

// gapsOf names what a batch has. The gateway learns the series only if they are Apart, and otherwise names the request's own.
func (f *folding) gapsOf(h *foldHome, b *wire.Batch) (gaps []cluster.Gap) {
	missing := *f.q.scope
	if missing.Start, missing.End, missing.Derived = b.From, max(b.To, b.To+1), nil; !f.plan.Apart {
		return missing.Whole()
	}
	var patch wire.Patch
	for rest, err := patch.UnmarshalMsg(b.Patches); err == nil; rest, err = patch.UnmarshalMsg(rest) {
		gaps = append(gaps, cluster.Gap{Series: h.names[patch.Group].String(), Start: missing.Start, End: missing.End})
	}
	return gaps
}

// missingOf names what a fold that stops early may lack of a home group: all of it, or if that has told its batches, those
// that have a file out of reach.
func (f *folding) missingOf(h *foldHome) (gaps []cluster.Gap) {
	q := f.q
	if h.names == nil && (h.quote.Layout == 0 || h.hasSeries()) {
		missing := *q.scope
		missing.Exact = h.ask.Exact
		return missing.Whole()
	}
	q.nodes.Refresh()
	lost := func(file cluster.FileRef) bool { return q.nodes.BestHealth(q.suppliers(&file)) >= liveness.Quiet }
	for i := range h.batches {
		if b := &h.batches[i]; slices.ContainsFunc(b.Files, lost) {
			gaps = append(gaps, f.gapsOf(h, b)...)
		} else if len(q.unchecked) <= chart.MostUnchecked {
			q.unchecked = append(q.unchecked, f.gapsOf(h, b)...)
		}
	}
	return gaps
}
