package home

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/state"
)

// A copy spares the latest of three: what its giver spares, the points that the taker refuses as too old, and those
// that it took and has expired since. It sees to the last as for any series.

// sparedSince returns the spared values of some leavers at an index, unless the pass of an earlier one has brought them.
func (r *replica) sparedSince(ctx context.Context, leaving []state.Leaving, since, index uint64) ([]retention.Spared, error) {
	sel := &Selection{First: math.MinInt64, Last: math.MaxInt64, NamesOnly: true, Spared: true}
	erased := map[uint32]bool{}
	for _, one := range leaving {
		sel.IDs, erased[one.ID] = append(sel.IDs, one.ID), len(one.Erased) > 0
	}
	reading, err := r.svc.Read(ctx, r.group, index, sel)
	if err != nil {
		return nil, err
	}
	err = r.svc.findSpared(ctx, r.group, index, reading.Views, func(expired *View, _ int64) bool {
		return since == 0 || erased[expired.ID] || len(expired.T) > 0 || len(r.state.NewerRuns(slices.Clone(expired.Runs), since)) > 0
	})
	var all []retention.Spared
	for _, v := range reading.Views {
		if v.Expired != nil && v.Expired.Value.Has {
			all = append(all, retention.Spared{Series: v.Series, Value: v.Expired.Value})
		}
	}
	return all, err
}

// offer gives some copies the values that are later than their own.
func (c *copies) offer(ctx context.Context, entry *state.Bestow) error {
	if !c.svc.Control.Topology().Has(cluster.Version7) {
		return nil
	}
	entry.By, entry.Checked = state.CopyWriter(c.index), c.state.Stats().Applied
	return c.bestow(ctx, entry)
}

// lastRefused returns the last point of each column of a part, among some of its points.
func lastRefused(part []byte, points []uint32) (all []retention.Spared, _ error) {
	if len(points) == 0 {
		return nil, nil
	}
	var reader batch.Reader
	reader.Reset(part)
	for book := spell.Of(reader.Strings()); len(points) > 0 && reader.Next(); {
		n, _ := slices.BinarySearch(points, reader.Ordinal+uint32(len(reader.T)))
		if n == 0 {
			continue
		}
		at := points[n-1] - reader.Ordinal
		value := retention.Value{Has: true, T: reader.T[at], V: reader.V[at]}
		if series.IsText(reader.Name) {
			text, err := book.String(value.V)
			if err != nil {
				return nil, err
			}
			value.Text, value.V = text, spell.Code(text)
		}
		all = append(all, retention.Spared{Series: series.Series{Name: string(reader.Name), Device: string(reader.Device)}, Value: value})
		points = points[n:]
	}
	return all, reader.Err()
}
