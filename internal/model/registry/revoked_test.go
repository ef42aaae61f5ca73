package registry

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestARevocationLeavesNoRecordWhileANodeMayGoBack(t *testing.T) {
	for version, want := range map[cluster.Version]int{cluster.OldestVersion: 1, cluster.Version7: 2} {
		put := NewPut(Grants, Change{Key: "token/ann"}, Revocation([]byte("grant")))
		put.SuitVersion(&cluster.Topology{ClusterVersion: version})
		if len(put.Changes) != want || put.Changes[0].Key != "token/ann" {
			t.Errorf("version %d logs %v", version, put.Changes)
		}
	}
}
