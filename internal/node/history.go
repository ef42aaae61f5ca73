package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
)

const (
	// listenFor is how long a node that seems to be alone waits to be called before it believes its disk. Idle nodes
	// send two pulses in that time.
	listenFor = 1500 * time.Millisecond
	// cutCheckEvery is how often leaders are compared with the cut.
	cutCheckEvery = time.Second
)

// outlook is what a node knows of how old its topology is. A sole voter has no peer to tell it that its disk is old, so it
// goes by this.
type outlook struct {
	listenUntil atomic.Int64                // a time.Duration
	inherited   atomic.Bool                 // an override has restarted the control group here since the node opened, so its disk is not old
	called      sched.Signal                // by a new stranger
	strangers   map[cluster.NodeID]stranger // under Node.mu
}

// unsure is consensus.Config.Unsure.
func (n *Node) unsure(group cluster.GroupID) bool {
	n.mu.Lock()
	followed := n.followed
	n.mu.Unlock()
	if t := n.Control.Topology(); followed < t.Version || len(n.witnesses()) > 0 {
		return true
	}
	if group == cluster.ControlGroup {
		return n.cfg.Runtime.Now() < time.Duration(n.outlook.listenUntil.Load())
	}
	return !n.Control.InContact() || n.Host.Status(cluster.ControlGroup).Unproven
}

// rulesAlone reports whether no topology can be committed but by this node.
func (n *Node) rulesAlone() bool {
	voters := n.Host.Status(cluster.ControlGroup).Voters
	return len(voters) == 1 && voters[0] == n.cfg.Net.Self()
}

// checkTopologies doubts a node that rules alone, and yet learns a topology that it has not committed, until ctx ends.
func (n *Node) checkTopologies(ctx context.Context) {
	for ctx.Err() == nil {
		t, changed := n.Control.Watch()
		if n.rulesAlone() && n.service.Lags(t) {
			n.Host.Doubt()
		}
		_ = n.cfg.Runtime.Wait(ctx, changed, sched.Forever)
	}
}

// checkCuts has a leader stand aside if a cut names entries that it lacks, until ctx ends. A lone node whose log has
// lost those entries with its end goes on without them, as it starts only once that loss is accepted.
func (n *Node) checkCuts(ctx context.Context) {
	rt := n.cfg.Runtime
	_, err := n.cfg.FS.Stat(n.cutAheadPath())
	lostEnd := err == nil
	for sched.Sleep(ctx, rt, sched.Beat(rt, cutCheckEvery)) == nil {
		cut := n.Control.KnownCut()
		for g, index := range cut {
			switch group := cluster.GroupID(g); {
			case !n.leadsWithout(ctx, group, index) && (!lostEnd || !n.stoppedMidLeap(group)):
			case lostEnd && n.onlyMember(group):
				if err := n.leapPast(ctx, group, cut); err != nil {
					n.cfg.Log.Error("a group cannot go on without the end of its log", "group", group, "error", err)
				}
			default:
				n.Host.Diverge(group, fmt.Sprintf("the cut, which has entry %d", index))
			}
		}
		if lostEnd && n.hasApplied(cut) {
			lostEnd = false
			_ = n.cfg.FS.Remove(n.cutAheadPath()) // or the next start does
		}
	}
}

// leadsWithout reports whether this node leads a group, and yet lacks an entry that was committed before the call.
func (n *Node) leadsWithout(ctx context.Context, group cluster.GroupID, index uint64) bool {
	lacks := func() bool {
		s := n.Host.Status(group)
		return s.Leading && s.Applied < index
	}
	if !lacks() {
		return false
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, cutCheckEvery)
	defer cancel()
	return n.Host.ReadBarrier(ctx, group) == nil && lacks() // or it may just have been deposed
}

// historyTroubles is what the cluster's status says of a replica that is out of its group's history.
func (n *Node) historyTroubles(group cluster.GroupID) []string {
	switch s, name := n.Host.Status(group), consensus.GroupName(group); {
	case s.Diverged != "":
		return []string{fmt.Sprintf("has a replica of %s that serves nothing, as its history contradicts %s", name, s.Diverged)}
	case s.Superseded && s.Leader == 0:
		return []string{fmt.Sprintf("has a replica of %s that an override has stopped; if none is running, run it again", name)}
	}
	return nil
}
