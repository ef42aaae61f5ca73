package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
)

// arrivalPatience is how long a move keeps other rebuilds from its nodes, since it may never end. It outlasts gate.MostYield.
const arrivalPatience = 20 * time.Second

// arrival is a replica that its group wants, and that has yet to vote.
type arrival struct {
	group cluster.GroupID
	node  cluster.NodeID
}

// arrivals has when the warden first saw each.
type arrivals map[arrival]time.Duration

// follow takes the views that the live members of some groups have, and returns the nodes that are busy with arrivals.
func (a *arrivals) follow(t *cluster.Topology, ids []cluster.GroupID, views [][]route.Replica, now time.Duration) *placement.Rebuilds {
	seen := arrivals{}
	r := &placement.Rebuilds{Leaders: map[cluster.GroupID]cluster.NodeID{}, Busy: map[cluster.NodeID]bool{}}
	for i, id := range ids {
		if id == cluster.ControlGroup || len(views[i]) == 0 {
			continue
		}
		// A newcomer causes an election, which the preferred leader usually wins.
		g, voters := t.Group(id), slices.MaxFunc(views[i], func(a, b route.Replica) int { return cmp.Compare(a.Applied, b.Applied) }).Voters
		r.Leaders[id] = g.Replicas[0]
		if at := slices.IndexFunc(views[i], func(v route.Replica) bool { return v.Leading }); at >= 0 {
			r.Leaders[id] = liveMembers(t, id)[at]
		}
		for _, n := range g.Replicas {
			if t.Node(n).Gone() || len(voters) == 0 || slices.Contains(voters, n) {
				continue
			}
			since, known := (*a)[arrival{id, n}]
			if !known {
				since = now
			}
			if seen[arrival{id, n}] = since; now-since < arrivalPatience {
				r.Busy[r.Leaders[id]], r.Busy[n] = true, true
			}
		}
	}
	*a = seen
	return r
}

func liveMembers(t *cluster.Topology, id cluster.GroupID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(t.Group(id).Members()), func(n cluster.NodeID) bool { return t.Node(n).Gone() })
}
