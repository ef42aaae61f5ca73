package home

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// ever is before any time of a Runtime.
const ever = time.Duration(math.MinInt64)

// inheritBars states the erasures of a group that gives devices to this one. If the round fails they do no harm.
func (r *replica) inheritBars(ctx context.Context, barred []state.Barred) (err error) {
	if barred = r.state.Unbarred(barred); len(barred) > 0 {
		if err = r.shareBars(ctx); err == nil {
			_, _, err = r.propose(ctx, &state.Bar{}, state.Statement(barred))
		}
	}
	return err
}

// shareBars puts the record into checkpoints, while nothing is being added to it.
func (r *replica) shareBars(ctx context.Context) error {
	stats := r.state.Stats()
	if stats.SharesBars {
		return nil
	}
	calls, err := r.underWay()
	if err == nil && len(calls) == 0 {
		_, _, err = r.propose(ctx, &state.ShareBars{Checked: stats.Applied, Barred: r.state.BarredSince(0, ever)}, nil)
	}
	return err
}

func (r *replica) agesDue() bool {
	stats := r.state.Stats()
	return stats.LastBar != 0 && (!stats.SharesBars || len(r.state.AgesToLog()) > 0)
}

func (r *replica) logAges(ctx context.Context) error {
	if !r.state.Stats().SharesBars {
		return r.shareBars(ctx)
	}
	_, _, err := r.propose(ctx, &state.AgeBars{Ages: r.state.AgesToLog()}, nil)
	return err
}
