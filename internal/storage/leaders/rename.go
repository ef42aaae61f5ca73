package leaders

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// MoveSpared gives the values that a request picks to the series that a renaming names, as part of a step that has the baton.
// It returns how many they were. After an error each is under at least one name, and it may be repeated.
func (c *Client) MoveSpared(ctx context.Context, baton uint64, pick SparedRequest, renaming series.Renaming) (int, error) {
	cut, t, err := c.readSnapshot(ctx)
	switch {
	case err != nil || !t.Has(cluster.Version7):
		return 0, err
	case t.HeldBaton().Number != baton:
		return 0, ErrBatonLost
	}
	values, err := c.readSpared(ctx, cut, t, pick)
	if err != nil {
		return 0, err
	}
	copies, clearing := state.Bestow{}, state.Bestow{Mirror: true, Clock: pick.Clock}
	moved := 0 // without stale markers
	for _, v := range values {
		to, err := rename(v.Series, renaming)
		if err != nil {
			return 0, err
		}
		if to != v.Series {
			copies.Values = append(copies.Values, retention.Spared{Series: to, Value: v.Value})
			clearing.Values = append(clearing.Values, retention.Spared{Series: v.Series})
			if !series.IsStale(to.Name) {
				moved++
			}
		}
	}
	if err := c.Bestow(ctx, copies, cut); err != nil {
		return 0, err
	}
	return moved, c.Bestow(ctx, clearing, cut)
}

// SendTraces comes before a step copies any point. The series that a renaming names then tell rules which windows are final.
func (c *Client) SendTraces(ctx context.Context, pick SparedRequest, renaming series.Renaming) error {
	cut, t, err := c.readSnapshot(ctx)
	if err != nil || !t.HasRules {
		return err
	}
	pick.Traces = true
	values, err := c.readSpared(ctx, cut, t, pick)
	if err != nil {
		return err
	}
	entry := state.Bestow{Traces: true}
	for _, v := range values {
		to, err := rename(v.Series, renaming)
		if err != nil {
			return err
		}
		if to != v.Series {
			entry.Values = append(entry.Values, retention.Spared{Series: to, Value: retention.Value{Has: true, T: v.Value.T}})
		}
	}
	return c.Bestow(ctx, entry, nil)
}

func rename(from series.Series, renaming series.Renaming) (series.Series, error) {
	to, err := renaming.Apply(from)
	if err != nil {
		return to, cluster.Errorf(cluster.BadRequest, "%.300v cannot be renamed: %v", from, err)
	}
	return to, nil
}
