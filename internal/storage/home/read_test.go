package home_test

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/home"
)

// A seal that began after a snapshot has taken points that the snapshot must read back from files.
func TestAReadGivesUpItsCoreToFetchSealedPoints(t *testing.T) {
	onOneNode(t, func(r *rig) {
		ctx := context.Background()
		r.store(line{"a", 1, r.now()})
		index := r.Host.Status(0).Applied
		r.store(line{"a", 1, r.now() + 1})
		r.must(r.Leaders.Seal(ctx))
		sel := &home.Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64}
		began, away := r.process.Now(), 0
		reading, err := r.Home.ReadOnCore(ctx, 0, index, sel, func(_ context.Context, wait func() error) error {
			r.require(r.process.Now() == began, "it has waited on its core")
			defer func() { began, away = r.process.Now(), away+1 }()
			return wait()
		})
		r.must(err)
		r.require(away == 1 && r.process.Now() == began, "it left its core %d times, want once and for all of its wait", away)
		r.require(len(reading.Views) == 1 && len(reading.Views[0].T) == 1, "got %+v, want the first point", reading.Views)
	})
}

func TestAReadAsksBeforeItFetchesWhatANewPlanWouldLeave(t *testing.T) {
	onOneNode(t, func(r *rig) {
		const count = 40
		ctx, start := context.Background(), r.now()
		for i := range int64(count) {
			r.store(line{"a", 1, start + i})
		}
		index := r.Host.Status(0).Applied
		sel := &home.Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64, KeepSealed: true, Masks: true, Spare: new(atomic.Int64)}
		sel.Spare.Store(count + 1)
		planned, err := r.Home.Read(ctx, 0, index, sel)
		r.must(err)
		r.store(line{"a", 1, start + count})
		r.must(r.Leaders.Seal(ctx))
		again, err := r.Home.Read(ctx, 0, index, sel)
		r.must(err)
		r.require(again.KeptSealed && len(again.Views[0].T) == 0, "a new plan is %+v", again)
		sel.Layout = planned.Layout
		_, err = r.Home.Read(ctx, 0, index, sel)
		r.must(err)
		_, err = r.Home.Read(ctx, 0, index, sel)
		r.require(cluster.Is(err, cluster.Overtaken), "with nothing to spare, it got %v", err)

		denial := errors.New("no credit")
		ctx, sel.Spare = rpc.WithMeter(ctx, new(rpc.Meter)), nil
		rpc.Limit(ctx, count, func(context.Context, int64) (int64, error) { return 0, denial })
		_, err = r.Home.Read(ctx, 0, index, sel)
		r.require(errors.Is(err, denial), "with no credit, it got %v", err)
	})
}
