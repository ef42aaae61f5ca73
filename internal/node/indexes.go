package node

import (
	"context"
	"fmt"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
)

// unplaced says how many replicas of t have no node, for lack of memory. It is empty if there are none.
func (n *Node) unplaced(ctx context.Context, t *cluster.Topology) string {
	count := placement.Unplaced(t, n.Control.SurveyIndexes(ctx, t, nil))
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("%d replicas would overfill the indexes of the active nodes: add a node, or raise --memory", count)
}

// checkRoomToDrain refuses a drain that could not end.
func (n *Node) checkRoomToDrain(ctx context.Context, t *cluster.Topology, member cluster.Node) error {
	without := t.Next()
	if err := control.Drain(without, member.ID); err != nil || member.VoterOnly || member.State != cluster.Active {
		return err
	}
	if why := n.unplaced(ctx, without); why != "" {
		return cluster.Errorf(cluster.BadRequest, "without %s, %s", member.Name, why)
	}
	return nil
}
