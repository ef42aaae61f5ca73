package home_test

import (
	"context"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

func (r *rig) holdVersion(v cluster.Version) {
	r.must(r.Control.Edit(context.Background(), func(t *cluster.Topology) error {
		t.ClusterVersion, t.HoldVersion = v, true
		return nil
	}))
}

// repeatSpares makes a delete and a correction, has the group forget that delete's progress, and repeats it.
func (r *rig) repeatSpares(meanwhile func()) bool {
	d := chart.Deletion{Selectors: []string{"f0"}, Start: math.MinInt64, End: math.MaxInt64, ID: "wrong-zone", Digest: 1}
	r.store(line{"a", 1, 5})
	r.require(r.delete(d).Points == 1, "the point was not deleted")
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
		r.holdVersion(cluster.FirstVersion)
		r.require(r.repeatSpares(func() { r.holdVersion(cluster.NewestVersion) }), "the repeat erased the correction")
	})
}

func TestADeleteIsKnownHoweverManyFollowIt(t *testing.T) {
	for _, step := range []state.WriteID{{Low: 1}, {High: 1}} {
		onOneNode(t, func(r *rig) {
			ids := make([]state.DeleteID, 1<<16)
			for i := range uint64(len(ids)) {
				ids[i].ID = state.WriteID{High: i * step.High, Low: i * step.Low}
			}
			spared := r.repeatSpares(func() { r.must(r.Leaders.AdoptDeleteIDs(context.Background(), ids)) })
			r.require(spared, "after %d other IDs in steps of %+v, the repeat erased the correction", len(ids), step)
		})
	}
}
