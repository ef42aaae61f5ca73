package placement

import "github.com/shardline/shardline/internal/model/cluster"

// helperTrios have eight times the nodes that hold a span. More would each cache too little of a farm to be worth a call.
const helperTrios = 8

// Helpers returns the nodes of a group's cell and of the next few, which may sample its series while their holders are busy.
// Dead ones keep their places, so that the others keep their series.
func Helpers(t *cluster.Topology, group cluster.GroupID) (nodes []cluster.NodeID) {
	if CellCount(t) == 0 {
		return nil
	}
	trios, first := t.Cells.Trios, 2*CellOf(t, group)
	for i := range min(len(trios), helperTrios) {
		nodes = append(nodes, trios[(first+i)%len(trios)]...)
	}
	return nodes
}
