package node

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
)

// cutCheckEvery is how often leaders are compared with the cut.
const cutCheckEvery = time.Second

// unsure is consensus.Config.Unsure. A sole voter has no peer to tell it that its disk is old, so the control group's goes
// by its seeds, and a home group's by the control group.
func (n *Node) unsure(group cluster.GroupID) bool {
	silent := n.silentSeeds() // first, as a seed's topology is learned before it counts as heard
	n.mu.Lock()
	followed := n.followed
	n.mu.Unlock()
	switch {
	case followed < n.Control.Topology().Version:
		return true
	case group == cluster.ControlGroup:
		return len(silent) > 0
	}
	return !n.Control.InContact() || n.Host.Status(cluster.ControlGroup).Unproven
}

func (n *Node) silentSeeds() []string {
	if n.cfg.SilentSeeds == nil || n.overridden.Load() {
		return nil
	}
	return n.cfg.SilentSeeds()
}

// AwaitsSeeds returns an error while the node serves nothing because a seed has not answered.
func (n *Node) AwaitsSeeds() error {
	silent := n.silentSeeds()
	if s := n.Host.Status(cluster.ControlGroup); len(silent) == 0 || !s.Unproven || s.Diverged != "" {
		return nil
	}
	return fmt.Errorf("this node's disk says that it runs the cluster alone, but may be old, so it waits for a seed to answer: %s; "+
		"if those nodes are gone for good, take them out of --seed, or run `shardline admin override`", strings.Join(silent, ", "))
}

// rulesAlone reports whether no topology can be committed but by this node.
func (n *Node) rulesAlone() bool {
	voters := n.Host.Status(cluster.ControlGroup).Voters
	return len(voters) == 1 && voters[0] == n.cfg.Net.Self()
}

// checkTopology closes a node that has served alone, and yet learns a topology that it has not committed. Its disk is old, so
// what it holds in memory may be false. When it opens again, the restart rule has it ask that topology's nodes.
func (n *Node) checkTopology(t *cluster.Topology) error {
	if n.rulesAlone() && !n.Host.Status(cluster.ControlGroup).Unproven && n.service.Lags(t) {
		return consensus.ErrOutgrown
	}
	return nil
}

// checkCuts has a leader stand aside if a cut names entries that it lacks, until ctx ends. A lone node whose log has
// lost those entries with its end goes on without them, as it starts only once that loss is accepted.
func (n *Node) checkCuts(ctx context.Context) {
	rt := n.cfg.Runtime
	for sched.Sleep(ctx, rt, sched.Beat(rt, cutCheckEvery)) == nil {
		cut, lostEnd := n.Control.KnownCut(), n.lostEnd.Load()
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
			n.lostEnd.Store(false)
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
		return []string{fmt.Sprintf("has a replica of %s that a restart of the group or an override has stopped; if an override was interrupted, run it again", name)}
	}
	return nil
}
