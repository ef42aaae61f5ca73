package registry

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A grant that is revoked leaves a record among the Grants, under the digest of its value. Restores and standbys always
// take those over. So a grant that two clusters share ends in both, and another of the same name does not.

const revokedKey = "revoked/"

// Revocation returns the record for a grant's value. It is smaller than any grant, so a full table can still revoke.
func Revocation(grant []byte) Change {
	digest := sha256.Sum256(grant)
	return Change{Key: revokedKey + hex.EncodeToString(digest[:16]), Value: []byte{1}}
}

// IsRevocation tells such a record from a grant.
func (it Item) IsRevocation() bool { return strings.HasPrefix(it.Key, revokedKey) }

// SuitVersion leaves the records out while a node may run release 0.6.1, which would list them as groups.
func (p *Put) SuitVersion(t *cluster.Topology) {
	if p.Space == Grants && !t.Has(cluster.Version7) {
		p.Changes = slices.DeleteFunc(p.Changes, func(c Change) bool { return strings.HasPrefix(c.Key, revokedKey) })
	}
}

// FollowedGrants returns the Grants that a standby should have: the records of both clusters, and those of its own grants
// which neither has revoked. With sourcesGrants, the source's take the place of its own.
func FollowedGrants(own, source []Item, sourcesGrants bool) (wanted []Item) {
	revoked := map[string]bool{}
	for _, it := range slices.Concat(own, source) {
		if it.IsRevocation() && len(it.Value) > 0 && !revoked[it.Key] {
			revoked[it.Key] = true
			wanted = append(wanted, it)
		}
	}
	grants := own
	if sourcesGrants {
		grants = source
	}
	for _, it := range grants {
		if !it.IsRevocation() && len(it.Value) > 0 && !revoked[Revocation(it.Value).Key] {
			wanted = append(wanted, it)
		}
	}
	return wanted
}
