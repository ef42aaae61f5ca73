package rename

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/retention"
)

// Each group moves its cut-offs at its own moments, so an old series may still show points that the new one refuses. A rename
// reads no clock: it asks how far the foremost group has come, and leaves out the points that are then due under the old name.

// lookupMoves keeps a request small, though its labels may be long.
const lookupMoves = 100

// dueTime is how long due points may take to go. A group moves its cut-offs at least once a minute.
const dueTime = 90 * time.Second

// lookUp returns what retention keeps of some series.
func (c *Change) lookUp(ctx context.Context, all []admin.NamedSeries) (*admin.Kept, error) {
	if c.Retention == nil {
		return &admin.Kept{Keep: make([]int64, len(all))}, nil
	}
	kept, err := c.Retention(ctx, all)
	if err != nil {
		return nil, fmt.Errorf("ask what retention keeps: %w", err)
	}
	return kept, nil
}

// checkRetention refuses a move into a rule that would drop points, and notes how each move's points expire.
func (c *Change) checkRetention(ctx context.Context, moves []*Move) error {
	for some := range slices.Chunk(moves, lookupMoves) {
		var names []admin.NamedSeries
		for _, m := range some {
			for _, s := range []client.Series{m.From, m.To} {
				names = append(names, admin.NamedSeries{Name: s.Name, Labels: s.Labels})
			}
		}
		kept, err := c.lookUp(ctx, names)
		if err != nil {
			return err
		}
		for i, m := range some {
			if err := m.noteRetention(kept.Reached, kept.Keep[2*i], kept.Keep[2*i+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteRetention takes the ages at which points expire under the old name and the new.
func (m *Move) noteRetention(reached, old, next int64) error {
	cutoff := retention.CountBack(reached, next)
	if old != 0 && old <= next {
		m.keep, m.due = old, m.Last < retention.CountBack(reached, old)
	} else if m.First < cutoff {
		return fmt.Errorf("retention would drop the points of %s before %s: change its rule, or move only later ones with --start",
			m.To, client.At(time.Unix(0, cutoff)))
	}
	return nil
}

// Left returns the moves that remain after a run, once the points that are due have had the time to expire, and rules the time to
// erase the statistics of those that have moved.
func (c *Change) Left(ctx context.Context, cluster *client.Client) ([]*Move, error) {
	const look = time.Second
	for waited := time.Duration(0); ; waited += look {
		moves, err := c.list(ctx, cluster)
		if err == nil {
			err = c.noteFollowing(ctx, moves)
		}
		stays := func(m *Move) bool { return !m.due && m.ahead == 0 && (!m.followsAt(m.First) || !m.followsAt(m.Last)) }
		if err != nil || len(moves) == 0 || waited >= dueTime || slices.ContainsFunc(moves, stays) {
			return moves, err
		}
		if err := sched.Sleep(ctx, sched.Real, look); err != nil {
			return moves, err
		}
	}
}
