package backup

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// addSpared gives an image the spared values of some series, and those that they will have by a clock, unless that is zero.
func addSpared(image *archive.Image, ids []uint32, clock int64, read func(home.Selection) ([]retention.Spared, error)) error {
	sel := home.Selection{IDs: ids, First: math.MinInt64, Last: math.MaxInt64}
	spared, err := read(sel)
	image.Spared = append(image.Spared, spared...)
	if err != nil || clock == 0 {
		return err
	}
	sel.Clock = clock
	due, err := read(sel)
	image.Due = append(image.Due, slices.DeleteFunc(due, func(one retention.Spared) bool { return slices.Contains(spared, one) })...)
	return err
}

// wantedSpared returns those of an image's spared values that a restore brings back.
func (p *plan) wantedSpared(req *stepRequest) []retention.Spared {
	return slices.DeleteFunc(slices.Clone(p.image.Spared), func(one retention.Spared) bool {
		return req.Verify || !one.Value.Within(req.First, req.Last) || !p.wants(one.Series)
	})
}

// restoreSpared is an image's last step, since a device keeps such values only while it has points.
func (st *step) restoreSpared(ctx context.Context) error {
	if err := needs(st.Control.Topology(), cluster.Version7, "spared values"); err != nil { // release 0.6.1 does not ask beforehand
		return err
	}
	return st.persistBriefly(ctx, func(ctx context.Context) error {
		return st.Leaders.Bestow(ctx, state.Bestow{By: st.req.By, Values: st.plan.spared}, nil)
	})
}

// sparedToMirror returns the values that each series of a share is to have, or one that is none, given the images of both sides.
func (m *matcher) sparedToMirror(had, wanted []*archive.Image) (all []retention.Spared) {
	values := map[series.Series]retention.Values{}
	expires := len(m.req.Have.Edition.Retention)+len(m.req.Want.Edition.Retention) > 0
	for _, image := range slices.Concat(had, wanted) {
		for _, one := range slices.Concat(image.Spared, image.Due) {
			values[one.Series] = nil
		}
		for i := 0; i < len(image.Series) && expires; i++ {
			values[image.Series[i].Name] = nil
		}
	}
	for _, image := range wanted {
		for _, one := range image.Spared {
			values[one.Series] = values[one.Series].With(one.Value, math.MinInt64)
		}
		for i := 0; i < len(image.Due) && m.req.Want.Edition.Expires(); i++ {
			due := image.Due[i]
			values[due.Series] = values[due.Series].With(due.Value, due.Value.T+1)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(values), series.Compare) {
		switch {
		case !m.req.Share.has(name):
		case len(values[name]) == 0:
			all = append(all, retention.Spared{Series: name})
		default:
			all = retention.AppendSpared(all, name, values[name])
		}
	}
	return all
}

// mirrorSpared follows the erasures, which take spared values with them.
func (m *matcher) mirrorSpared(ctx context.Context) error {
	if !m.Control.Topology().Has(cluster.Version7) {
		return nil // as an upgrade that is held shows none
	}
	return m.persistBriefly(ctx, func(ctx context.Context) error {
		return m.Leaders.Bestow(ctx, state.Bestow{By: m.req.By, Values: m.spared, Mirror: true}, nil)
	})
}
