package rename

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// spansToCompare returns the spans in which the new series may have only points that the old ones have too. Any kind of point ends
// a held value, so each kind gets its field's whole span, from a spared value on. An unfinished run has moved a part of that.
func (c *Change) spansToCompare(moves, spared []*Move) (spans []*Move) {
	if !c.Fresh || c.Merge {
		return OfPoints(moves)
	}
	var fields []*Move
	byField := map[series.Series]*Move{}
	for _, m := range slices.Concat(moves, spared) {
		field := byField[fieldOf(m.From)]
		if field == nil {
			field = new(*m)
			byField[fieldOf(m.From)], fields = field, append(fields, field)
		}
		field.First, field.Last = min(field.First, m.First), max(field.Last, m.Last)
	}
	for _, field := range fields {
		for _, kind := range []client.Type{"", client.Text, client.Stale} {
			span := *field
			span.From.Type, span.To.Type = kind, kind
			spans = append(spans, &span)
		}
	}
	return spans
}

// checkTargets compares the points of a move with those that its new series has in the same span. After an interruption they are the same.
func (c *Change) checkTargets(ctx context.Context, cluster *client.Client, moves []*Move) error {
	var targets, marked []client.Series
	byTarget := map[series.Series]*Move{}
	for _, m := range moves {
		byTarget[keyOf(m.To)] = m
		if m.IsOfMarkers() {
			marked = append(marked, m.To)
		} else {
			targets = append(targets, m.To)
		}
	}
	first, last := extent(moves)
	knowsFollowing := false
	check := func(has *Move) error {
		m := byTarget[keyOf(has.From)]
		if m == nil || has.First > m.Last || has.Last < m.First {
			return nil
		}
		if !knowsFollowing {
			if err := c.noteFollowing(ctx, moves); err != nil {
				return err
			}
			knowsFollowing = true
		}
		return c.compare(ctx, cluster, m, max(m.First, has.First), min(m.Last, has.Last))
	}
	if len(targets) > 0 {
		if err := eachExtent(ctx, cluster, exactly(targets, first, last), check); err != nil {
			return err
		}
	}
	if len(marked) == 0 {
		return nil
	}
	return eachMarkersExtent(ctx, cluster, exactly(marked, first, last), check)
}

func extent(moves []*Move) (first, last int64) {
	first, last = math.MaxInt64, math.MinInt64
	for _, m := range moves {
		first, last = min(first, m.First), max(last, m.Last)
	}
	return first, last
}

func (c *Change) compare(ctx context.Context, cluster *client.Client, m *Move, first, last int64) error {
	var old, present cursor
	var err error
	if present.from, err = cluster.Export(ctx, exactly([]client.Series{m.To}, first, last)); err != nil {
		return err
	}
	defer present.from.Close()
	scope := exactly([]client.Series{m.From}, first, last)
	scope.Snapshot = present.from.Snapshot
	if old.from, err = cluster.Export(ctx, scope); err != nil {
		return err
	}
	defer old.from.Close()
	for t := first; ; t++ {
		var has, gets point
		if has, err = present.seek(t); err == nil && has.t != math.MaxInt64 {
			gets, err = old.seek(has.t)
		}
		if m.spared != nil && m.spared.Last == has.t && gets.t != has.t {
			gets = *cmp.Or(m.spared.value, &has)
		}
		switch t = has.t; {
		case err != nil || t == math.MaxInt64:
			return err
		case m.followsAt(t):
		case gets.t == t && gets != has:
			return m.conflictAt(t)
		case gets.t != t && !c.Merge:
			return m.mingledAt(t)
		}
	}
}

func (m *Move) conflictAt(t int64) error {
	return fmt.Errorf("%s already has another value at %s: delete the points that are wrong from it, or from %s", m.To, client.At(time.Unix(0, t)), m.From)
}

func (m *Move) mingledAt(t int64) error {
	return fmt.Errorf("%s already has other %s among the points of %s, such as at %s: pass --merge if they are one history",
		m.To, kindNames[m.To.Type], m.From, client.At(time.Unix(0, t)))
}

var kindNames = map[client.Type]string{"": "numbers", client.Text: "text", client.Stale: "stale markers"}

type point struct {
	t    int64
	bits uint64
	text string
}

// cursor goes through the export of one series.
type cursor struct {
	from *client.Export
	row  client.Points
	at   int
}

// seek returns the first point from a time on. After the last, its time is math.MaxInt64.
func (c *cursor) seek(t int64) (p point, err error) {
	for ; c.at == len(c.row.T) || c.row.T[c.at] < t; c.at++ {
		if c.at < len(c.row.T) {
			continue
		}
		if c.row, err = c.from.Next(); err == io.EOF { //nolint:errorlint // a wrapped one is a broken connection
			c.row = client.Points{T: []int64{math.MaxInt64}, V: []float64{0}}
		} else if err != nil {
			return p, err
		}
		c.at = -1
	}
	if c.row.Text != nil {
		return point{t: c.row.T[c.at], text: c.row.Text[c.at]}, nil
	}
	return point{t: c.row.T[c.at], bits: math.Float64bits(c.row.V[c.at])}, nil
}
