package write

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
)

// checkShown fails if a cut that covers the receipts' indexes may have other entries there. That is so if a cut had
// the index before the part was sent, or if the group has been overridden since it logged the part.
func checkShown(cut cluster.Cut, parcels []*parcel) error {
	for _, p := range parcels {
		if p.receipt == nil || p.receipt.Moved {
			continue
		}
		at := p.receipt.Position
		if at.Index < p.Header.Sent || int(at.Group) < len(cut) && cluster.Leapt(at.Index, cut[at.Group]) {
			return cluster.Errorf(cluster.Unavailable, "%s logged the write in a history that queries may not read", consensus.GroupName(at.Group))
		}
	}
	return nil
}
