package home_test

import (
	"context"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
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
