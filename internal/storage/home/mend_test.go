package home_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// No snapshot needs a manifest that has been replaced, so the node does not wait for the floor to pass it.
func TestANodeIsSoonReadyAfterLosingItsManifests(t *testing.T) {
	onTunedNode(t, home.Tuning{ManifestBytes: 4 << 10}, func(r *rig) {
		r.shelved(100, 200)
		lost := r.files(".manifest")
		r.require(len(lost) > 40, "%d manifests take too few jobs to write again", len(lost))
		for _, path := range lost {
			r.disk.Rot(path)
		}
		_, err := r.Store.Download(context.Background(), &r.Store.Held(0, cluster.ManifestFile)[0])
		r.process.Sleep(time.Second)
		r.require(err != nil && r.Ready() != nil, "the damage went unnoticed")
		r.process.Sleep(40 * time.Second)
		r.must(r.Ready())
		r.require(!slices.ContainsFunc(r.files(".manifest"), func(path string) bool { return slices.Contains(lost, path) }), "a damaged manifest is left")
		r.require(r.pointsLeft() == 100*200, "%d points are found", r.pointsLeft())
	})
}
