package registry

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// Lease is how long a node trusts its copy of the Grants after it has asked for revocations.
	Lease = 2 * time.Second
	// RevocationTime passes between an announcement and the end of every earlier lease. Clocks do not run quite alike.
	RevocationTime = Lease + Lease/10
)

// Terms are what a node asks the control group for with each lease.
type Terms struct {
	Revocations uint64 // as in cluster.Topology
	SuspendedTo uint64 // its SuspendedGrants
}

// SuspendGrants is for an override that may have lost a revocation. It suspends all that a cut has.
func SuspendGrants(t *cluster.Topology, cut cluster.Cut) {
	if t.Has(cluster.Version8) && len(cut) > int(Group) {
		t.SuspendedGrants = max(t.SuspendedGrants, cut[Group])
	}
}

// HasSuspended reports whether any of the items of Grants is suspended, when that is so up to a version.
func HasSuspended(grants []Item, upTo uint64) bool {
	return upTo != 0 && slices.ContainsFunc(grants, func(it Item) bool { return len(it.Value) > 0 && !it.IsRevocation() && it.Version <= upTo })
}
