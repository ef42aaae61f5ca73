package liveness

import (
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Name returns what messages call a node.
func (t *Table) Name(id cluster.NodeID) string { return t.topology().Name(id) }

// topology may return nil.
func (t *Table) topology() *cluster.Topology {
	if t.cfg.Topology == nil {
		return nil
	}
	return t.cfg.Topology()
}

// SilentMembers names the cluster's members that do not answer.
func (t *Table) SilentMembers(topo *cluster.Topology) (names []string) {
	for _, n := range topo.Nodes {
		if n.State != cluster.Removed && t.Status(n.ID).Health >= Quiet {
			names = append(names, n.Name)
		}
	}
	return names
}

// Recheck has those of some nodes pinged that did not answer their last ping, so that Advice names none that is back.
func (t *Table) Recheck(nodes []cluster.NodeID) { t.Silent(nodes) }

// Advice ends the message of a request that timed out while it needed some of the nodes. It names those that do not
// answer, and says what an operator can do. If all answer, it is empty.
func (t *Table) Advice(topo *cluster.Topology, needed []cluster.NodeID) string {
	const shown = 5
	silent := t.Silent(needed)
	if len(silent) == 0 {
		return ""
	}
	var names []string
	for _, id := range silent[:min(len(silent), shown)] {
		names = append(names, topo.Name(id))
	}
	if len(silent) > shown {
		names = append(names, fmt.Sprint(len(silent)-shown, " more"))
	}
	return fmt.Sprintf("; waiting for %s, which this node cannot reach: start or reconnect what is down. `shardline status` "+
		"shows each group's state, and `shardline admin override` revives a group whose other replicas are lost for good", strings.Join(names, ", "))
}
