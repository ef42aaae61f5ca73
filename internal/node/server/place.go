package server

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
	"github.com/shardline/shardline/internal/node"
)

// ErrReplaced is wrapped by what Run returns when another process is this one's member.
var ErrReplaced = errors.New("only one process may run as a member, so this one stops; keep its directory until you know that the " +
	"cluster has all its points; a new node needs another directory and a name of its own")

// errOutranked closes a node, so that the process can choose a higher run or find that it may not.
var errOutranked = errors.New("a higher run of this member is known")

// become gives the process its membership. It has yet to take that member's place.
func (l *lobby) become(m membership) error {
	own := m.topology.Node(m.id)
	if other, ok := m.topology.Named(l.cfg.Name); ok && other.ID != m.id && own.State != cluster.Removed {
		return fmt.Errorf("%s holds the data of %s, not of %s; %w", l.cfg.Dir, own.Name, other.Name, errWrongDirectory)
	}
	m.runs = roster.New(roster.Config{
		Save:    l.saveRuns,
		Fellows: func(peer cluster.NodeID) []cluster.NodeID { return fellows(l.topology(), m.id, peer) },
		Vet: func(own roster.Run, relayed []roster.Run) error {
			return l.vet(own.Addr, own, relayed...)
		},
		Met: func(run roster.Run) {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.noteAddress(l.topology(), cluster.Node{ID: run.Node, Addr: run.Addr})
		},
		Fenced: func() {
			if n := l.node.Load(); n != nil {
				n.Host.Reask()
			}
		},
	}, l.found.record(m.topology.ClusterID, m.id))
	dismissRemoved(m.runs, m.topology)
	l.member.Store(&m)
	return nil
}

func dismissRemoved(runs *roster.Roster, t *cluster.Topology) {
	for _, n := range t.Nodes {
		if n.State == cluster.Removed {
			runs.Dismiss(n.ID)
		}
	}
}

func (l *lobby) close() {
	if m := l.member.Load(); m != nil {
		m.runs.Close()
	}
}

// fellows returns the members of the groups that have both a and b.
func fellows(t *cluster.Topology, a, b cluster.NodeID) (ids []cluster.NodeID) {
	for _, g := range t.GroupIDs() {
		if members := t.Group(g).Members(); slices.Contains(members, a) && slices.Contains(members, b) {
			ids = append(ids, members...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// takePlace begins a run, unless another process has the member's place. It waits for nobody for long: what it fails to
// find out, the first peer that knows will tell, before the node has voted.
func (l *lobby) takePlace(ctx context.Context, m membership) (outranked <-chan struct{}, err error) {
	self := roster.Run{Node: m.id, Addr: l.self.Addr, Process: l.process}
	last, highest, entry := l.lastRun(m), m.runs.Highest(m.id), m.topology.Node(m.id)
	hasRuns := m.topology.Has(cluster.Release5)
	found := findings{highest: highest, version: m.topology.Version}
	var settled roster.Run // last, if the cluster has accepted its address
	if entry.Addr == last.Addr {
		settled = last
	}
	switch {
	case last.Addr != self.Addr, !hasRuns && !m.create:
		found = l.inquire(ctx, m.topology, m.id, roster.Higher(last, highest), settled)
	case !m.create: // a name can lead to two machines, and a copy that ran here before may not have told the original's peers
		if asked := l.inquire(ctx, m.topology, m.id, last, settled); asked.holder == asked.highest.Addr && asked.holder != self.Addr {
			found.highest = roster.Higher(highest, asked.highest) // a successor, which the directory is to remember
		} else {
			found.holder = asked.holder
		}
	}
	if found.holder != "" {
		return nil, fmt.Errorf("another node, at %s, is running as %s: %w", found.holder, entry.Name, ErrReplaced)
	}
	// Where an older release has the place, only the topology tells.
	if at := found.listed; at != "" && m.saved && last.Node != 0 && !hasRuns && !slices.Contains([]string{self.Addr, last.Addr, entry.Addr}, at) {
		return nil, l.giveWay(m, last, at)
	}
	self.Started = time.Now().UnixNano()
	if last.Node == 0 || !hasRuns { // or a directory that was replaced could outrank its successor by moving
		self.Era = found.version
	}
	if found.older && found.listed == self.Addr && found.version > found.highest.Era { // that release has moved the member here
		found.highest.Addr, found.highest.Era = self.Addr, found.version
	}
	run, ok := roster.Next(self, last, found.highest)
	if !ok {
		m.runs.Learn(found.highest)
		return nil, l.giveWay(m, last, found.highest.Addr)
	}
	return m.runs.Begin(run)
}

// lastRun returns the rank of the directory, or zero if it counts as empty.
func (l *lobby) lastRun(m membership) roster.Run {
	last, entry := m.runs.Own(), m.topology.Node(m.id)
	mixed := m.saved && !m.topology.Has(cluster.Release5)
	if last.Node == 0 {
		if !m.create && (!mixed || l.found.hadRuns) {
			return last
		}
		last = roster.Run{Node: m.id, Addr: entry.Addr}
	}
	// An older release has had the place in this directory, and so ended every run that began before.
	if mixed && entry.Newest < cluster.Release5 && (entry.Addr == last.Addr || entry.Addr == l.self.Addr) {
		last.Era = max(last.Era, m.topology.Version)
	}
	return last
}

// giveWay leaves the place to the node at addr. A directory from an older release gets runs, for an operator to delete.
func (l *lobby) giveWay(m membership, last roster.Run, addr string) error {
	refusal := replacedAt(m.topology.Node(m.id).Name, addr)
	if m.runs.Own().Node != 0 {
		return refusal
	}
	return errors.Join(refusal, l.saveRuns(&roster.Record{ClusterID: m.topology.ClusterID, Own: last}))
}

// saveRuns replaces the directory's runs, and then marks it as one that has had some.
func (l *lobby) saveRuns(r *roster.Record) error {
	if err := roster.Write(vfs.Default, l.path(roster.File), r); err != nil {
		return err
	}
	if _, err := os.Stat(l.path(rankedFile)); err == nil {
		return nil
	}
	return durable.WriteFile(vfs.Default, l.path(rankedFile), nil)
}

func replacedAt(name, addr string) error {
	return fmt.Errorf("another node, at %s, has taken the place of %s: %w", addr, name, ErrReplaced)
}

// holdPlace runs the node until it ends, a higher run is known, or the cluster has kept this one out.
func (l *lobby) holdPlace(ctx context.Context, n *node.Node, outranked <-chan struct{}) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		_ = sched.Real.Wait(ctx, outranked, sched.Forever)
		cancel(nil)
	}()
	go func() {
		if refusal := l.awaitRefusal(ctx, n); refusal != nil {
			cancel(refusal)
		}
	}()
	err := n.Run(ctx)
	m := l.member.Load()
	own, highest := m.runs.Own(), m.runs.Highest(m.id)
	switch {
	case errors.Is(context.Cause(ctx), ErrReplaced):
		return context.Cause(ctx)
	case !highest.Outranks(own):
		return err
	case highest.Started > own.Started && n.Control.KnownCut() != nil: // a successor, and not a run that an old disk forgot
		return replacedAt(m.topology.Name(m.id), highest.Addr)
	}
	return errOutranked
}

// findings is what other processes say of a member.
type findings struct {
	highest roster.Run
	version uint64 // of the newest topology
	listed  string // its address in the newest topology; empty if no node of the cluster answered
	older   bool   // an older release was the last to run it there
	holder  string // where another process answers as the member
}

// inquire asks the seeds and the control group's nodes about a member, and then calls where it may be. For settled, see holderIn.
func (l *lobby) inquire(ctx context.Context, t *cluster.Topology, id cluster.NodeID, highest, settled roster.Run) findings {
	found := findings{highest: highest}
	newest, asked := t, append(l.informants(t), t.Node(id).Addr, highest.Addr)
	var named []string
	for g := range l.askAbout(ctx, t, id, asked) {
		found.highest = roster.Higher(found.highest, g.Highest)
		if found.holder = holderIn(g, t, id, settled); found.holder != "" {
			return found
		}
		if g.topology != nil && g.topology.Version > newest.Version {
			newest = g.topology
		}
		found.listed = newest.Node(id).Addr
		named = append(named, g.Highest.Addr)
	}
	found.version, found.older = newest.Version, newest.Node(id).Newest < cluster.Release5
	others := slices.DeleteFunc(append(named, found.listed), func(a string) bool { return slices.Contains(asked, a) })
	found.holder = l.findHolder(ctx, t, id, settled, others...)
	return found
}

// informants returns the addresses of the seeds and of the control group's nodes.
func (l *lobby) informants(t *cluster.Topology) []string {
	addrs := slices.Clone(l.cfg.Seeds)
	for _, n := range t.Control.Members() {
		addrs = append(addrs, t.Node(n).Addr)
	}
	return addrs
}

// findHolder returns one of addrs at which another process answers as the member, if there is one.
func (l *lobby) findHolder(ctx context.Context, t *cluster.Topology, id cluster.NodeID, settled roster.Run, addrs ...string) string {
	for g := range l.askAbout(ctx, t, id, addrs) {
		if holder := holderIn(g, t, id, settled); holder != "" {
			return holder
		}
	}
	return ""
}

// holderIn returns the address of a process that has answered as the member. An older release tells only its name.
// One whose place the run settled has taken counts only if it is at work. Otherwise it has yet to hear that it must stop.
func holderIn(g greeting, t *cluster.Topology, id cluster.NodeID, settled roster.Run) string {
	if g.ID == id && !g.AtWork && g.Highest.Addr != settled.Addr && settled.Outranks(g.Highest) {
		return ""
	}
	if g.ID == id || g.Process == 0 && g.Name == t.Node(id).Name {
		return g.addr
	}
	return ""
}

// askAbout yields the answers of the other processes of the cluster.
func (l *lobby) askAbout(ctx context.Context, t *cluster.Topology, id cluster.NodeID, addrs []string) iter.Seq[greeting] {
	addrs = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(a string) bool { return a == "" })
	return func(yield func(greeting) bool) {
		for g := range l.sayToAll(ctx, addrs, &hello{Node: l.self, ClusterID: t.ClusterID, Version: t.Version, About: id}) {
			if g.err == nil && g.ClusterID == t.ClusterID && g.Process != l.process && !yield(g) {
				return
			}
		}
	}
}
