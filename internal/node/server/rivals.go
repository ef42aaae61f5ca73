package server

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
	"github.com/shardline/shardline/internal/node"
)

// A newcomer gives up only after refusalChecks in a row, as a process that has lost its place seems at work for some seconds.
const (
	refusalPause  = 5 * time.Second
	refusalChecks = 4
)

// vet decides whether to listen to a process that brings runs: its own, if that is not zero, and others that it relays.
// It refuses one that would end a member at work, which is a process that answers and is in contact with a control group.
// A refusal is like a broken link, so it cannot let two processes vote as one member.
//
// Other runs count only if their processes are at work too, as then there are two control groups, and one is a copy. Otherwise
// the nodes that have accepted a replacement would be kept out along with it.
func (l *lobby) vet(addr string, own roster.Run, relayed []roster.Run) error {
	if len(l.rivals(own)) == 0 && len(l.rivals(relayed...)) == 0 {
		return nil
	}
	// The verdict must come even if each caller gives up first.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	claims := append([]roster.Run{own}, relayed...)
	if g := l.askOne(ctx, addr, l.member.Load().id); g.err == nil {
		claims = append(claims, g.Control...)
	}
	rivals := l.rivals(claims...)
	verdicts := make(chan error, len(rivals))
	for r := range rivals {
		go func() { verdicts <- l.defend(ctx, r, r.run != own) }()
	}
	for range len(rivals) {
		if err := <-verdicts; err != nil {
			if now, last := time.Now().UnixNano(), l.warned.Load(); time.Duration(now-last) > waitLogPause && l.warned.CompareAndSwap(last, now) {
				l.cfg.Log.Warn("refused a node that belongs to a copy of this cluster, or replaces a member that works", "from", addr, "error", err)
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

// defend returns an error if the rival would end a process that is at work. One that is only relayed must be at work too.
func (l *lobby) defend(ctx context.Context, r rival, relayed bool) error {
	m := l.member.Load()
	holder, works := m.runs.Own(), len(l.controlRuns()) > 0
	if r.run.Node != m.id {
		holder, works = l.atWork(ctx, r.at, r.run.Node)
	}
	if !works || holder.Addr == r.run.Addr || !r.run.Outranks(holder) {
		return nil
	}
	if relayed {
		if other, works := l.atWork(ctx, r.run.Addr, r.run.Node); !works || other.Process == holder.Process {
			return nil
		}
	}
	return fmt.Errorf("%s is at work at %s, and not to be replaced by the node at %s", l.topology().Name(holder.Node), holder.Addr, r.run.Addr)
}

// atWork returns the run of the process at addr, if that is at work as the member.
func (l *lobby) atWork(ctx context.Context, addr string, id cluster.NodeID) (roster.Run, bool) {
	if g := l.askOne(ctx, addr, id); g.err == nil && g.ID == id && len(g.Control) > 0 {
		return g.Highest, true
	}
	return roster.Run{}, false
}

// awaitRefusal returns an error once it is plain that the cluster keeps this run out, for another process that is at work.
// It returns nil once the node has been in contact, or ctx ends.
func (l *lobby) awaitRefusal(ctx context.Context, n *node.Node) error {
	id := l.member.Load().id
	for seen := 0; sched.Sleep(ctx, sched.Real, refusalPause) == nil && !n.Control.InContact(); {
		t := n.Control.Topology()
		if at := l.preferred(ctx, t, id); at == "" {
			seen = 0
		} else if seen++; seen == refusalChecks {
			return fmt.Errorf("another node, at %s, is running as %s: %w", at, t.Name(id), ErrReplaced)
		}
	}
	return nil
}

// preferred returns where another process is at work as the member, if none of those asked has accepted this one.
func (l *lobby) preferred(ctx context.Context, t *cluster.Topology, id cluster.NodeID) string {
	var theirs roster.Run
	for g := range l.askAbout(ctx, t, id, l.informants(t)) {
		theirs = roster.Higher(theirs, g.Highest)
	}
	if theirs.Node == 0 || theirs.Process == l.process {
		return ""
	}
	if run, works := l.atWork(ctx, theirs.Addr, id); works && run.Process != l.process {
		return theirs.Addr
	}
	return ""
}

// controlRuns returns the highest runs of the control group's nodes, or nothing if this node is not in contact with it.
func (l *lobby) controlRuns() (runs []roster.Run) {
	if n := l.node.Load(); n != nil && n.Control.InContact() {
		for _, id := range n.Control.Topology().Control.Members() {
			runs = append(runs, l.member.Load().runs.Highest(id))
		}
	}
	return runs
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
