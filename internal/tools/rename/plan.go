// Package rename gives stored series another name or other labels.
//
// It copies some points from one snapshot, and then erases them at their old name unless that has gained others since. So
// each point is under at least one name at every moment. All its progress is in what is left under the old names, and running
// it again goes on from there. Deletes and replacements run only between its steps.
package rename

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Change says which points get which name.
type Change struct {
	Selectors  []string
	Start, End client.Time
	Name       string            // empty keeps each series' own
	Labels     map[string]string // an empty value removes the label
	// Merge allows a new series to have other points among those that it gets.
	Merge bool
	// Retention is the cluster's rules.
	Retention []admin.RetentionRule
	// Markers says that the cluster stores stale markers.
	Markers bool
}

// Move is the points of one series.
type Move struct {
	From, To    client.Series
	First, Last int64
	Points      int64

	keep int64 // the age at which points expire under both names, or zero
	// If it has been copied, the new series may have its points up to copiedTo.
	copied   bool
	copiedTo int64
}

// Plan counts what is left to do, and checks that no two histories would be mixed. A device's moves are neighbours if
// they expire alike.
func (c *Change) Plan(ctx context.Context, cluster *client.Client) (moves []*Move, _ error) {
	scope := client.Scope{Selectors: c.Selectors, Start: c.Start, End: c.End, Type: client.All}
	add := func(m *Move) (err error) {
		if m.To, err = c.apply(m.From); err == nil && keyOf(m.To) != keyOf(m.From) {
			moves = append(moves, m)
		}
		return err
	}
	err := eachExtent(ctx, cluster, scope, add)
	if err == nil && c.Markers {
		err = eachMarkersExtent(ctx, cluster, scope, add)
	}
	if err == nil {
		moves, err = c.checkRetention(ctx, cluster, moves)
	}
	if err != nil {
		return nil, err
	}
	sources, keys := map[series.Series]client.Series{}, make(map[*Move]series.Device, len(moves))
	for _, m := range moves {
		if other, taken := sources[keyOf(m.To)]; taken && !m.IsOfMarkers() {
			return nil, fmt.Errorf("%s and %s would both become %s: rename one, and then the other with --merge", other, m.From, m.To)
		}
		sources[keyOf(m.To)], keys[m] = m.From, keyOf(m.From).Device
	}
	slices.SortStableFunc(moves, func(a, b *Move) int { return cmp.Or(cmp.Compare(a.keep, b.keep), cmp.Compare(keys[a], keys[b])) })
	for some := range slices.Chunk(slices.DeleteFunc(slices.Clone(moves), (*Move).IsOfMarkers), stepSeries) {
		if err := c.checkTargets(ctx, cluster, some); err != nil {
			return nil, err
		}
	}
	return moves, nil
}

func (c *Change) apply(from client.Series) (client.Series, error) {
	to, err := series.Renaming{Name: c.Name, Labels: c.Labels}.Apply(keyOf(from))
	return client.Series{Name: series.Field(to.Name), Labels: maps.Collect(series.Labels(to.Device)), Type: from.Type}, err
}

// moveSpared moves the values that outlast their expired points, of some devices or else of all. It needs the baton.
func (c *Change) moveSpared(ctx context.Context, cluster *client.Client, devices []map[string]string) (int, error) {
	return cluster.MoveSpared(ctx, client.SparedMove{Selectors: c.Selectors, Devices: devices, Start: c.Start, End: c.End, Name: c.Name, Labels: c.Labels})
}

func keyOf(s client.Series) series.Series {
	key := series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
	switch s.Type {
	case client.Text:
		return key.Text()
	case client.Stale:
		return key.Stale()
	}
	return key
}

// exactly returns a scope in which a series of numbers does not stand for its field's text too.
func exactly(all []client.Series, first, last int64) client.Scope {
	return client.Scope{Series: all, Start: client.Nanos(first), End: client.Nanos(last + 1), Type: "number", Timeout: chart.MaxTimeout}
}

// eachExtent gives visit a Move with no To for each series that has points.
func eachExtent(ctx context.Context, cluster *client.Client, scope client.Scope, visit func(*Move) error) error {
	scope.Timeout = chart.MaxTimeout
	for page, err := range cluster.AggregatePages(ctx, &client.AggregateRequest{Scope: scope, Functions: []client.Function{client.Count, client.First, client.Last}}) {
		if err != nil {
			return err
		}
		for i := range page.Series {
			if s := &page.Series[i]; len(s.Count) > 0 {
				if err := visit(&Move{From: s.Series, First: s.FirstT[0], Last: s.LastT[0], Points: s.Count[0]}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
