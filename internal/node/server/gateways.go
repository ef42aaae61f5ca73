package server

import (
	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/node/machine"
	"github.com/shardline/shardline/internal/replication/placement"
)

// gateways implements api.Gateways.
type gateways struct {
	*server

	of  *node.Node
	use machine.CoreUse
}

func (g *gateways) State() (clusterID uint64, large, busy bool) {
	t := g.of.Control.Topology()
	return t.ClusterID, t.IsLarge(), t.IsLarge() && g.use.Lately() > float64(g.cfg.Cores)/2
}

func (g *gateways) List() api.GatewayList {
	t := g.of.Control.Topology()
	order, first := placement.Gateways(t)
	list := api.GatewayList{Self: g.self.HTTP, Gateways: make([]string, len(order)), First: first}
	for i, id := range order {
		list.Gateways[i] = t.Node(id).HTTP
	}
	return list
}
