package sides

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestOnlyShortLiveRunsThatEveryReplicaHoldsWaitForLevels(t *testing.T) {
	const now, week = int64(1_700_000_000e9), int64(7 * 24 * time.Hour)
	for name, change := range map[string]func(*state.FileInfo, *cluster.Topology){
		"":                       func(*state.FileInfo, *cluster.Topology) {},
		"a long run":             func(f *state.FileInfo, _ *cluster.Topology) { f.LongestRun = 2048 },
		"a slice that lasted":    func(f *state.FileInfo, _ *cluster.Topology) { f.Last = now - week/50 },
		"a forecast":             func(f *state.FileInfo, _ *cluster.Topology) { f.Last = now + int64(time.Hour) },
		"a replica that borrows": func(f *state.FileInfo, _ *cluster.Topology) { f.Ref.Holders[2] = 4 },
		"an older cluster":       func(_ *state.FileInfo, t *cluster.Topology) { t.ClusterVersion = cluster.Version6 },
	} {
		f := state.FileInfo{Ref: &cluster.FileRef{Holders: []cluster.NodeID{3, 2, 1}}, Last: now - 1, LongestRun: 1200}
		topology := &cluster.Topology{SliceNanos: week, ClusterVersion: cluster.Version7, Groups: []cluster.Group{{Replicas: []cluster.NodeID{1, 2, 3}}}}
		change(&f, topology)
		if _, passing := passingUntil(f, levels.Rule{}, topology, now); passing != (name == "") {
			t.Errorf("with the change %q, passing is %v", name, passing)
		}
	}
}
