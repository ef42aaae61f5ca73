package rename

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Rules work between the steps, so each name may have a statistic of a part of the same window. That is no conflict where the old one
// is not final and its points move too. The new name keeps its own, which its rule makes whole.
//
// A rule also erases the old name's results once their points have moved. So those that no rule would work out again move ahead of
// their points. What the rule stores under the old name after that gives way to the copy.

// noteFollowing tells some moves whether they go ahead, and the times at which they give way, as of now.
func (c *Change) noteFollowing(ctx context.Context, moves []*Move) error {
	if c.Following == nil {
		return nil
	}
	numbers := slices.DeleteFunc(slices.Clone(moves), func(m *Move) bool { return keyOf(m.From) != fieldOf(m.From) })
	for some := range slices.Chunk(numbers, lookupMoves) {
		lookup := admin.FollowingLookup{Selectors: c.Selectors, Name: c.Name, Labels: c.Labels}
		for _, m := range some {
			lookup.Series = append(lookup.Series, admin.NamedSeries{Name: m.From.Name, Labels: m.From.Labels})
		}
		following, err := c.Following(ctx, lookup)
		if err != nil {
			return fmt.Errorf("ask which statistics follow their points: %w", err)
		}
		for i, m := range some {
			m.every = following.Every[i]
			if m.following, m.ahead = nil, following.Ahead[i]; m.ahead > 0 && c.Fresh && !m.copied { // the new name's are no copies
				continue
			}
			for _, span := range following.Spans[i] {
				m.following = append(m.following, retention.Span{First: span[0], Last: span[1]})
			}
		}
	}
	return nil
}

func (m *Move) followsAt(t int64) bool { return m.following.Meets(t, t) }

// ownStatistics has, for the new series of a step, the ascending times at which they keep their own points.
type ownStatistics struct {
	change *Change
	step   []*Move
	moveOf map[series.Series]*Move // by the new series; nil until one has points
	times  map[series.Series][]int64
}

// add is given the points that the new series have.
func (own *ownStatistics) add(ctx context.Context, batch []client.Points) error {
	if own.moveOf == nil {
		if err := own.change.noteFollowing(ctx, own.step); err != nil {
			return err
		}
		own.moveOf, own.times = map[series.Series]*Move{}, map[series.Series][]int64{}
		for _, m := range own.step {
			own.moveOf[keyOf(m.To)] = m
		}
	}
	for _, row := range batch {
		key := keyOf(row.Series)
		for _, t := range row.T {
			if m := own.moveOf[key]; m != nil && m.followsAt(t) {
				own.times[key] = append(own.times[key], t)
			}
		}
	}
	return nil
}

// leaveOut takes those times out of some copies.
func (own *ownStatistics) leaveOut(batch []client.Points) []client.Points {
	for i := range batch {
		row, kept := &batch[i], 0
		taken := own.times[keyOf(row.Series)]
		if len(taken) == 0 {
			continue
		}
		for k, t := range row.T {
			if _, isTaken := slices.BinarySearch(taken, t); !isTaken {
				row.T[kept], row.V[kept] = t, row.V[k]
				kept++
			}
		}
		row.T, row.V = row.T[:kept], row.V[:kept]
	}
	return slices.DeleteFunc(batch, func(row client.Points) bool { return len(row.T) == 0 })
}
