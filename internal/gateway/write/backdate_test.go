package write

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAPartForANewGroupIsDatedByItsAncestor(t *testing.T) {
	parcels := make([]*parcel, 8)
	for g := range parcels {
		parcels[g] = new(parcel)
		parcels[g].Header.Group = cluster.GroupID(g)
	}
	backdate(parcels, cluster.Cut{10, 20, 30}, cluster.Homes{First: 2, Count: 8})
	for g, want := range []uint64{11, 21, 31, 21, 11, 21, 31, 21} {
		if got := parcels[g].Header.Arrived; got != want {
			t.Errorf("group %d: got %d, want %d", g, got, want)
		}
	}
}
