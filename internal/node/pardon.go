package node

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

var methodPardon = rpc.NewMethod[nameList, rpc.Empty]("node.Pardon")

// pardon tells the heirs of an interrupted override which of the named nodes are not lost after all. Without those
// a group may have only one replica.
func (n *Node) pardon(ctx context.Context, names []string, lost []cluster.NodeID) {
	t := n.Control.Topology()
	back := &nameList{Names: slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		member, _ := t.Named(name)
		return slices.Contains(lost, member.ID)
	})}
	_ = sched.Each(n.cfg.Runtime, len(t.Nodes), surveyWidth, func(i int) error {
		if member := t.Nodes[i]; member.State != cluster.Removed && !slices.Contains(lost, member.ID) {
			ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, standingLimit)
			defer cancel()
			_, _ = methodPardon.Call(ctx, n.cfg.Net, member.ID, back) // an heir that does not hear relents within a minute
		}
		return nil
	})
}

func (n *Node) servePardon(_ context.Context, back *nameList) (*rpc.Empty, error) {
	t := n.Control.Topology()
	var nodes []cluster.NodeID
	for _, name := range back.Names {
		if member, ok := t.Named(name); ok {
			nodes = append(nodes, member.ID)
		}
	}
	for _, group := range t.GroupIDs() {
		n.Host.Pardon(group, nodes)
	}
	return &rpc.Empty{}, nil
}
