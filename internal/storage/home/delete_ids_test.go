package home_test

import (
	"context"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders/leaderstest"
	"github.com/shardline/shardline/internal/storage/state"
)

// repeatSpares makes a delete and a correction, has the group forget that delete's progress, and repeats it.
func (r *rig) repeatSpares(first func(chart.Deletion) int64, meanwhile func()) bool {
	d := chart.Deletion{Selectors: []string{"f0"}, Start: math.MinInt64, End: math.MaxInt64, ID: "wrong-zone", Digest: 1}
	r.store(line{"a", 1, 5})
	r.require(first(d) == 1, "the point was not deleted")
	r.store(line{"a", 1, 5})
	meanwhile()
	for range 4000 {
		r.delete(chart.Deletion{Selectors: []string{"other"}})
	}
	_, err := r.Leaders.Delete(context.Background(), &d, nil)
	r.require(err == nil || cluster.Is(err, cluster.BadRequest), "the repeat got %v", err)
	return r.pointsLeft() == 1
}

func TestADeleteFromBeforeClaimsOutlastsItsProgress(t *testing.T) {
	onOneNode(t, func(r *rig) {
		unclaimed := func(d chart.Deletion) int64 {
			points, err := leaderstest.DeleteUnclaimed(context.Background(), r.Leaders, &d)
			r.must(err)
			return points
		}
		r.require(r.repeatSpares(unclaimed, func() {}), "the repeat erased the correction")
	})
}

func TestADeleteIsKnownHoweverManyFollowIt(t *testing.T) {
	for _, step := range []state.WriteID{{Low: 1}, {High: 1}} {
		onOneNode(t, func(r *rig) {
			ids := make([]state.DeleteID, 1<<16)
			for i := range uint64(len(ids)) {
				ids[i].ID = state.WriteID{High: i * step.High, Low: i * step.Low}
			}
			claimed := func(d chart.Deletion) int64 { return r.delete(d).Points }
			spared := r.repeatSpares(claimed, func() { r.must(r.Leaders.AdoptDeleteIDs(context.Background(), ids)) })
			r.require(spared, "after %d other IDs in steps of %+v, the repeat erased the correction", len(ids), step)
		})
	}
}
