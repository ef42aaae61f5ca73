package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
)

// lateHeartbeat is well past the longest period between heartbeats.
const lateHeartbeat = 5 * time.Second

// hearing is what is known of a member's silence.
type hearing struct {
	silence time.Duration
	silent  bool
}

// hear returns a hearing for each of t's nodes. It goes by the control leader. If there is none, it pings them itself.
func (n *Node) hear(ctx context.Context, t *cluster.Topology, silences []int64) []hearing {
	rt, peers, heard := n.cfg.Runtime, n.Control.Router().Peers(), make([]hearing, len(t.Nodes))
	if silences != nil {
		for i := range min(len(heard), len(silences)) {
			heard[i] = hearing{time.Duration(silences[i]), time.Duration(silences[i]) > lateHeartbeat}
		}
		return heard
	}
	ctx, cancel := rt.WithTimeout(ctx, surveyLimit)
	defer cancel()
	_ = sched.Each(rt, len(heard), len(heard), func(i int) error {
		if m := t.Nodes[i]; m.State != cluster.Removed && m.ID != peers.Self() && peers.Ping(ctx, m.ID) != nil {
			heard[i] = hearing{peers.Silence(m.ID), true}
		}
		return nil
	})
	return heard
}

// advice says what to do about the groups that have no leader, if they lack members that are dead or silent.
func advice(t *cluster.Topology, heard []hearing, groups []groupSurvey) (lines []string) {
	var (
		stopped []cluster.GroupID
		gone    []cluster.NodeID
	)
	for _, g := range groups {
		if g.leader >= 0 {
			continue
		}
		before := len(gone)
		for m, id := range g.members {
			if !g.views[m].Running && (heard[id-1].silent || t.Node(id).State == cluster.Dead) && t.Node(id).State != cluster.Removed {
				gone = append(gone, id)
			}
		}
		if len(gone) > before {
			stopped = append(stopped, g.id)
		}
	}
	if len(stopped) == 0 {
		return nil
	}
	slices.Sort(gone)
	who, what := names(t, slices.Compact(gone)), consensus.GroupName(stopped[0])+" waits"
	if len(stopped) > 1 {
		what = fmt.Sprintf("%s and %d more wait", consensus.GroupName(stopped[0]), len(stopped)-1)
	}
	return []string{fmt.Sprintf("%s for %s: start those nodes again or, if they are running, mend the network and ask one of them for the status. "+
		"Only if their disks are gone for good, run: shardline admin override %s --accept-data-loss", what, strings.Join(who, ", "), strings.Join(who, " "))}
}
