package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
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

// vet refuses a process of a copy of this cluster, for the sake of members that are at work: that answer, and are in contact with a
// control group. The process at addr brings its own run, unless that is zero, and relays others. A refusal is like a broken
// link, so it cannot let two processes vote as one member. An older release, which fences nobody, would void that.
//
// Nodes that disagreed for long would stall their groups. So within one cluster, a run that one node has accepted soon passes everywhere.
func (l *lobby) vet(addr string, own roster.Run, relayed ...roster.Run) error {
	runs := append([]roster.Run{own}, relayed...)
	if l.topology().Common() < cluster.Release5 || len(l.rivals(runs...)) == 0 && !slices.ContainsFunc(runs, l.unknown) {
		return nil
	}
	// The verdict must come even if each caller gives up first.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	err := l.judge(ctx, l.askOne(ctx, addr, l.member.Load().id), own, runs)
	if now, last := time.Now().UnixNano(), l.warned.Load(); err != nil && time.Duration(now-last) > waitLogPause && l.warned.CompareAndSwap(last, now) {
		l.cfg.Log.Warn("refused a node that belongs to a copy of this cluster", "from", addr, "error", err)
	}
	return err
}

// judge decides on a caller by what it said when it was called back.
func (l *lobby) judge(ctx context.Context, caller greeting, own roster.Run, runs []roster.Run) error {
	if caller.err != nil {
		return l.defendAll(ctx, runs...)
	}
	if l.mostlyElsewhere(caller.Control) {
		if err := l.defendAll(ctx, append(runs, caller.Control...)...); err != nil {
			return err
		}
	}
	witnesses := l.witnesses(ctx, cmp.Or(own.Node, l.member.Load().id), runs)
	switch {
	case caller.Leader != 0: // one cluster has two only for the seconds of an election
		if denied(witnesses, func(w *welcome) (bool, bool) { return w.Leader != 0, w.Leader == caller.Leader }) {
			return errors.New("it is at work under another control leader than this node's fellows")
		}
	case l.unknown(own):
		if denied(witnesses, func(w *welcome) (bool, bool) { return w.AtWork, w.Listed == caller.Name }) {
			return fmt.Errorf("this node's fellows are at work, and have no member %s", caller.Name)
		}
	default: // what it relays, a node has accepted
		err := l.defendAll(ctx, own)
		if err != nil && denied(witnesses, func(w *welcome) (bool, bool) { return w.Process != own.Process, w.Highest == own }) {
			return err
		}
	}
	return nil
}

// unknown reports whether this node has never heard of a run's member.
func (l *lobby) unknown(run roster.Run) bool {
	return int(run.Node) > len(l.topology().Nodes) && l.member.Load().runs.Highest(run.Node).Addr != run.Addr
}

// witnesses yields what this process says about a member, and then what the seeds and the control group's nodes say, and those that
// the runs would displace.
func (l *lobby) witnesses(ctx context.Context, about cluster.NodeID, runs []roster.Run) iter.Seq[*welcome] {
	return func(yield func(*welcome) bool) {
		own := &welcome{Process: l.process, Highest: l.member.Load().runs.Highest(about)}
		l.testify(own, about)
		if !yield(own) {
			return
		}
		t := l.topology()
		addrs := l.informants(t)
		for _, run := range own.Control {
			addrs = append(addrs, run.Addr)
		}
		for r := range l.rivals(runs...) {
			addrs = append(addrs, r.at)
		}
		for g := range l.askAbout(ctx, t, about, addrs) {
			if !yield(g.welcome) {
				return
			}
		}
	}
}

// denied reports whether a witness can tell, and none of those that can agrees.
func denied(witnesses iter.Seq[*welcome], ask func(*welcome) (canTell, agrees bool)) (denial bool) {
	for w := range witnesses {
		canTell, agrees := ask(w)
		if canTell && agrees {
			return false
		}
		denial = denial || canTell
	}
	return denial
}

// testify fills in the answer to one that asks about a member.
func (l *lobby) testify(w *welcome, about cluster.NodeID) {
	m, t := l.member.Load(), l.topology()
	for _, id := range t.Control.Members() {
		w.Control = append(w.Control, m.runs.Highest(id))
	}
	w.Listed = t.Node(about).Name
	if n := l.node.Load(); n != nil && n.Control.InContact() {
		w.AtWork, w.Leader = true, l.process
		if id := n.Control.Router().Leader(cluster.ControlGroup); id != m.id {
			w.Leader = m.runs.Connected(id).Process // of a node that it reaches only through others, it may know an old run
		}
	}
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

// defendAll returns an error if one of the runs would end a process that is at work.
func (l *lobby) defendAll(ctx context.Context, runs ...roster.Run) error {
	rivals := l.rivals(runs...)
	verdicts := make(chan error, len(rivals))
	for r := range rivals {
		go func() { verdicts <- l.defend(ctx, r) }()
	}
	for range len(rivals) {
		if err := <-verdicts; err != nil {
			return err
		}
	}
	return nil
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
