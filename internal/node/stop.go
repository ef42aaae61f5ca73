package node

import (
	"context"
	"time"
)

// handOverLimit bounds how long a node that is told to stop goes on for the sake of its groups.
const handOverLimit = 2 * time.Second

// PrepareStop does what spares the cluster an outage when this node stops. Run must go on meanwhile, and end soon after.
func (n *Node) PrepareStop(ctx context.Context) {
	n.dropDeadVoter(ctx)
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, handOverLimit)
	defer cancel()
	if err := n.Host.HandOver(ctx); err != nil {
		n.cfg.Log.Warn("stopping before every group has another leader", "error", err)
	}
}
