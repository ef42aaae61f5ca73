package server

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
)

// vet refuses a process of a copy of this cluster: it has most of its control group at other addresses, or cannot be asked,
// and would end a member that is at work, which is a process that answers and is in contact with a control group. A refusal is
// like a broken link, so it cannot let two processes vote as one member. An older release, which fences nobody, would void that.
//
// The successor of a single member is accepted once it can be called. Nodes that disagreed about it would stall their groups.
func (l *lobby) vet(addr string, runs ...roster.Run) error {
	if !l.topology().Has(cluster.Release5) || len(l.rivals(runs...)) == 0 {
		return nil
	}
	// The verdict must come even if each caller gives up first.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	g := l.askOne(ctx, addr, l.member.Load().id)
	if g.err == nil {
		if !l.mostlyElsewhere(g.Control) {
			return nil
		}
		runs = append(runs, g.Control...)
	}
	rivals := l.rivals(runs...)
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

// mostlyElsewhere reports whether most of a control group's runs, and two at least, are at other addresses than the known ones.
func (l *lobby) mostlyElsewhere(control []roster.Run) bool {
	m, t, elsewhere := l.member.Load(), l.topology(), 0
	for _, run := range control {
		if run.Node != 0 && run.Addr != cmp.Or(m.runs.Highest(run.Node).Addr, t.Node(run.Node).Addr) {
			elsewhere++
		}
	}
	return elsewhere > max(1, len(control)/2)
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
