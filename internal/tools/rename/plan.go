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
	"math"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Change says which points get which name.
type Change struct {
	Selectors  []string
	Start, End client.Time
	Name       string            // empty keeps each series' own
	Labels     map[string]string // an empty value removes the label
	// CutAtStart and CutAtEnd have those times, unless the range is open on that side.
	CutAtStart, CutAtEnd *int64
	// Merge allows a new series to have other points among those that it gets.
	Merge bool
	// Retention asks the cluster what it keeps. It is nil if no rule expires points.
	Retention func(context.Context, []admin.NamedSeries) (*admin.Kept, error)
	// Following asks the cluster which statistics follow their points. It is nil unless that records Losses.
	Following func(context.Context, admin.FollowingLookup) (*admin.Following, error)
	// Markers says that the cluster stores stale markers, spared values and Fields.
	Markers bool
	Fields  map[string]admin.Field // by name
	// Losses says that the cluster records the spans in which series have lost points.
	Losses bool
	// Fresh says that no earlier run is unfinished, so no points of the new series have come from the old ones.
	Fresh bool
}

// Move is the points of one series.
type Move struct {
	From, To    client.Series
	First, Last int64
	Points      int64

	value  *point // of a Move that stands for a spared value, if the cluster tells it
	spared *Move  // in a span to compare, the one that stands for its old series' value

	// See noteFollowing.
	following retention.Spans
	ahead     int
	every     int64

	keep int64 // the age at which its points expire, unless the new name would keep them for ever or for less
	due  bool  // all its points have that age
	// If it has been copied, the new series may have its points up to copiedTo.
	copied   bool
	copiedTo int64
}

// Plan is what is left to do.
type Plan struct {
	// Moves has a device's as neighbours if they expire alike.
	Moves []*Move
	// Spared counts the values that move although their points have expired.
	Spared int
	// Field, if not nil, must be stored before the first move.
	Field *admin.Field
}

// Plan counts what is left to do, and checks that no two histories would be mixed, and no held value changed.
func (c *Change) Plan(ctx context.Context, cluster *client.Client) (*Plan, error) {
	moves, err := c.list(ctx, cluster)
	if err != nil {
		return nil, err
	}
	spared, err := c.listSpared(ctx, cluster)
	if err != nil {
		return nil, err
	}
	all := slices.Concat(moves, spared)
	field, err := c.inherit(ctx, cluster, all)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkDistinct(all), c.checkFields(all)); err != nil {
		return nil, err
	}
	if err := c.noteFollowing(ctx, moves); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkWindows(moves), c.checkEpisodes(ctx, cluster)); err != nil {
		return nil, err
	}
	spans := withSpared(c.spansToCompare(moves, spared), spared)
	for some := range slices.Chunk(spans, stepSeries) {
		if err := c.checkTargets(ctx, cluster, some); err != nil {
			return nil, err
		}
	}
	if err := c.checkExpired(ctx, cluster, spans, spared); err != nil {
		return nil, err
	}
	if err := c.checkSpared(ctx, cluster, moves, spared); err != nil {
		return nil, err
	}
	devices := make(map[*Move]series.Device, len(moves))
	for _, m := range moves {
		devices[m] = keyOf(m.From).Device
	}
	slices.SortStableFunc(moves, func(a, b *Move) int { // of the rest, points that expire go first, and so before the results that outlast them
		return cmp.Or(cmp.Compare(b.ahead, a.ahead), cmp.Compare(cmp.Or(a.keep, math.MaxInt64), cmp.Or(b.keep, math.MaxInt64)), cmp.Compare(devices[a], devices[b]))
	})
	return &Plan{Moves: moves, Spared: len(OfPoints(spared)), Field: field}, nil
}

// list returns the moves of points and of stale markers.
func (c *Change) list(ctx context.Context, cluster *client.Client) (moves []*Move, _ error) {
	scope := client.Scope{Selectors: withEpisodes(c.Selectors), Start: c.Start, End: c.End, Type: client.All}
	add := func(m *Move) (err error) {
		moves, err = c.appendMove(moves, m)
		return err
	}
	err := eachExtent(ctx, cluster, scope, add)
	if err == nil && c.Markers {
		err = eachMarkersExtent(ctx, cluster, scope, add)
	}
	if err != nil {
		return nil, err
	}
	return moves, c.checkRetention(ctx, moves)
}

// withEpisodes spells out the episodes of the selectors that list no names, since a query leaves out those that have a field's.
func withEpisodes(selectors []string) []string {
	all := slices.Clone(selectors)
	for _, text := range selectors {
		if sel, err := selector.Parse(text); err == nil && sel.ListedNames() == nil && sel.MayPickEpisodes() && !sel.NamesEpisodes() {
			all = append(all, selector.OnlyEpisodes(text))
		}
	}
	return all
}

// appendMove gives a move its To, and leaves it out if that is no other series.
func (c *Change) appendMove(moves []*Move, m *Move) (_ []*Move, err error) {
	m.To, err = c.apply(m.From)
	if err != nil || keyOf(m.To) == keyOf(m.From) {
		return moves, err
	}
	return append(moves, m), nil
}

// checkDistinct goes by fields, since one's text would end another's numbers.
func checkDistinct(moves []*Move) error {
	sources := map[series.Series]client.Series{}
	for _, m := range moves {
		if other, taken := sources[fieldOf(m.To)]; taken && fieldOf(other) != fieldOf(m.From) {
			return fmt.Errorf("%s and %s would both become %s: rename one, and then the other with --merge", other, m.From, m.To)
		}
		sources[fieldOf(m.To)] = m.From
	}
	return nil
}

func (c *Change) apply(from client.Series) (client.Series, error) {
	to, err := series.Renaming{Name: c.Name, Labels: c.Labels}.Apply(keyOf(from))
	return client.Series{Name: series.Field(to.Name), Labels: maps.Collect(series.Labels(to.Device)), Type: from.Type}, err
}

// fieldOf is the same for a field's numbers, text and stale markers.
func fieldOf(s client.Series) series.Series {
	return series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
}

func keyOf(s client.Series) series.Series {
	key := fieldOf(s)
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
