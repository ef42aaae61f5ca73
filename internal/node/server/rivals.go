package server

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
)

// vet refuses a process that belongs to a copy of this cluster: it has most of the control group at other addresses, and would end
// one of those members that is at work, which is a process that answers and is in contact with a control group. A refusal is
// like a broken link, so it cannot let two processes vote as one member. An older release, which fences nobody, would void that.
//
// The successor of a single member is never refused. Nodes that disagreed about it would stall their groups.
func (l *lobby) vet(addr string, runs ...roster.Run) error {
	t := l.topology()
	if !t.Has(cluster.Release5) || len(l.rivals(runs...)) == 0 {
		return nil
	}
	// The verdict must come even if each caller gives up first.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if g := l.askOne(ctx, addr, l.member.Load().id); g.err == nil {
		runs = append(runs, g.Control...)
	}
	rivals, moved := l.rivals(runs...), map[cluster.NodeID]bool{}
	maps.DeleteFunc(rivals, func(r rival, _ bool) bool { return !slices.Contains(t.Control.Replicas, r.run.Node) })
	for r := range rivals {
		moved[r.run.Node] = true
	}
	if len(moved) <= max(1, len(t.Control.Replicas)/2) {
		return nil
	}
	verdicts := make(chan error, len(rivals))
	for r := range rivals {
		go func() { verdicts <- l.defend(ctx, r) }()
	}
	for range len(rivals) {
		if err := <-verdicts; err != nil {
			if now, last := time.Now().UnixNano(), l.warned.Load(); time.Duration(now-last) > waitLogPause && l.warned.CompareAndSwap(last, now) {
				l.cfg.Log.Warn("refused a node that belongs to a copy of this cluster", "from", addr, "error", err)
			}
			return err
		}
	}
	return nil
}

// rival is a run that would take a member's place from another address.
type rival struct {
	run roster.Run
	at  string // where the member may be running
}

// rivals looks in the topology too, as an empty directory knows no runs.
func (l *lobby) rivals(runs ...roster.Run) map[rival]bool {
	m, t, found := l.member.Load(), l.topology(), map[rival]bool{}
	for _, run := range runs {
		known := m.runs.Highest(run.Node)
		if run.Node == 0 || !run.Outranks(known) || run.Addr == known.Addr {
			continue
		}
		for _, at := range []string{known.Addr, t.Node(run.Node).Addr} {
			if at != "" && at != run.Addr {
				found[rival{run, at}] = true
			}
		}
	}
	return found
}

// defend returns an error if the rival would end a process that is at work.
func (l *lobby) defend(ctx context.Context, r rival) error {
	m := l.member.Load()
	holder, works := m.runs.Own(), l.inContact()
	if r.run.Node != m.id {
		holder, works = l.atWork(ctx, r.at, r.run.Node)
	}
	if !works || holder.Addr == r.run.Addr || !r.run.Outranks(holder) {
		return nil
	}
	return fmt.Errorf("%s is at work at %s, and not to be replaced by the node at %s", l.topology().Name(holder.Node), holder.Addr, r.run.Addr)
}

// atWork returns the run of the process at addr, if that is at work as the member.
func (l *lobby) atWork(ctx context.Context, addr string, id cluster.NodeID) (roster.Run, bool) {
	if g := l.askOne(ctx, addr, id); g.err == nil && g.ID == id && g.AtWork {
		return g.Highest, true
	}
	return roster.Run{}, false
}

// controlRuns returns the highest runs of the control group's nodes.
func (l *lobby) controlRuns() (runs []roster.Run) {
	for _, id := range l.topology().Control.Members() {
		runs = append(runs, l.member.Load().runs.Highest(id))
	}
	return runs
}

func (l *lobby) inContact() bool {
	n := l.node.Load()
	return n != nil && n.Control.InContact()
}

// askOne asks the process at addr about a member, and not for its topology.
func (l *lobby) askOne(ctx context.Context, addr string, id cluster.NodeID) greeting {
	clusterID := l.topology().ClusterID
	g := l.say(ctx, addr, &hello{Node: l.self, ClusterID: clusterID, Version: math.MaxUint64, About: id})
	if g.err == nil && g.ClusterID != clusterID {
		g.err = fmt.Errorf("the node at %s belongs to another cluster", addr)
	}
	return g
}
