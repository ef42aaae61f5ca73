package server

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
)

// vet decides whether to listen to a process that brings runs: its own, if that is not zero, and others that it relays.
// It refuses one that would end a member at work, which is a process that answers and is in contact with a control group.
// A refusal is like a broken link, so it cannot let two processes vote as one member.
//
// Relayed runs count only if the process is at work too, as then there are two control groups, and one is a copy. Otherwise
// the nodes that have accepted a replacement would be kept out along with it.
func (l *lobby) vet(addr string, own roster.Run, relayed []roster.Run) error {
	if len(l.rivals(own)) == 0 && len(l.rivals(relayed...)) == 0 {
		return nil
	}
	// The verdict must come even if each caller gives up first.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	claims := []roster.Run{own}
	if g := l.askOne(ctx, addr, l.member.Load().id); g.err == nil && len(g.Control) > 0 {
		claims = slices.Concat(claims, relayed, g.Control)
	}
	rivals := l.rivals(claims...)
	verdicts := make(chan error, len(rivals))
	for r := range rivals {
		go func() { verdicts <- l.defend(ctx, r) }()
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

// defend returns an error if the rival would end a process that is at work.
func (l *lobby) defend(ctx context.Context, r rival) error {
	m := l.member.Load()
	holder, works := m.runs.Own(), len(l.controlRuns()) > 0
	if r.run.Node != m.id {
		g := l.askOne(ctx, r.at, r.run.Node)
		if works = g.err == nil && g.ID == r.run.Node && len(g.Control) > 0; works {
			holder = g.Highest
		}
	}
	if works && holder.Addr != r.run.Addr && r.run.Outranks(holder) {
		return fmt.Errorf("%s is at work at %s, and not to be replaced by the node at %s", l.topology().Name(holder.Node), holder.Addr, r.run.Addr)
	}
	return nil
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
