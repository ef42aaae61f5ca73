// Package roster sees to it that one process at a time speaks for a member. A node talks only with the highest run
// that it knows of each member, and hangs up on the others before it says a word to that one. docs/members.md
// argues why that is enough.
package roster

import (
	"errors"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Config is what a Roster runs on. Its functions are called with no lock held, unless they say otherwise.
type Config struct {
	// Save durably replaces the directory's Record.
	Save func(*Record) error
	// Fellows returns the members that share a group with both this node and another.
	Fellows func(cluster.NodeID) []cluster.NodeID
	// Vet, if set, may refuse a connection before anything is learned from it. It may take seconds.
	Vet func(own Run, relayed []Run) error
	// Met is told of each run that is admitted.
	Met func(Run)
	// Fenced is told, under the Roster's lock, when a process that was once admitted turns out not to have its place.
	Fenced func()
}

// Roster is the highest known run of each member, and the connections with it.
type Roster struct {
	cfg       Config
	clusterID uint64
	saving    sync.Mutex // before mu

	mu        sync.Mutex
	own       Run
	outranked chan struct{} // closed once a higher run than own is known
	members   map[cluster.NodeID]*member
	changes   uint64 // counts the runs that were learned
	saved     uint64 // how many of those the disk has
	due       bool   // a save is planned
	closed    bool
}

type member struct {
	highest Run
	change  uint64 // that brought highest
	talks   map[*talk]bool
	heard   bool // a process has been admitted since the last was fenced
	removed bool
}

// talk is a connection.
type talk struct {
	hangUp   func()
	votes    bool
	nameless bool // it is with a release that has no runs
}

// New returns the Roster of a process that has yet to Begin a run.
func New(cfg Config, saved *Record) *Roster {
	r := &Roster{cfg: cfg, clusterID: saved.ClusterID, own: saved.Own, members: map[cluster.NodeID]*member{}}
	for _, run := range saved.Highest {
		r.member(run.Node).highest = run
	}
	return r
}

// Transient returns the Roster of a process that has no directory, and has begun a run.
func Transient(run Run) *Roster {
	r := New(Config{
		Save: func(*Record) error { return nil }, Fellows: func(cluster.NodeID) []cluster.NodeID { return nil }, Met: func(Run) {},
		Fenced: func() {},
	}, &Record{})
	_, _ = r.Begin(run) // only Save could fail
	return r
}

// member needs r.mu.
func (r *Roster) member(id cluster.NodeID) *member {
	if r.members[id] == nil {
		r.members[id] = &member{talks: map[*talk]bool{}}
	}
	return r.members[id]
}

// Begin makes run the process's own, and saves it. The channel is closed once a higher run of the member is known.
// The node must open after this, so that its replicas find out what any other run has promised.
func (r *Roster) Begin(run Run) (outranked <-chan struct{}, err error) {
	r.mu.Lock()
	for _, m := range r.members {
		m.hangUp()
	}
	r.own, r.outranked = run, make(chan struct{})
	r.changes++
	outranked = r.outranked
	r.learn(run)
	r.checkOwn()
	r.mu.Unlock()
	return outranked, r.Save()
}

// Own returns the directory's latest run.
func (r *Roster) Own() Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.own
}

// Highest returns the highest known run of a member, or zero.
func (r *Roster) Highest(id cluster.NodeID) Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[id]; m != nil {
		return m.highest
	}
	return Run{}
}

// Elsewhere reports whether a run of the member is connected, and has another address than addr.
func (r *Roster) Elsewhere(id cluster.NodeID, addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.members[id]
	return m != nil && m.connected() && m.highest.Addr != addr
}

// Connected returns the run of a member if there is a connection with it, or zero.
func (r *Roster) Connected(id cluster.NodeID) Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[id]; m != nil && m.connected() {
		return m.highest
	}
	return Run{}
}

// Learn takes in runs of this cluster's members, and hangs up on those that they outrank.
func (r *Roster) Learn(runs ...Run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, run := range runs {
		r.learn(run)
	}
}

// learn needs r.mu.
func (r *Roster) learn(run Run) {
	if run.Node == 0 {
		return
	}
	m := r.member(run.Node)
	if !run.Outranks(m.highest) {
		return
	}
	r.fence(m)
	r.changes++
	m.highest, m.change = run, r.changes
	r.checkOwn()
	r.saveSoon()
}

// checkOwn silences a process that has lost its place. It needs r.mu.
func (r *Roster) checkOwn() {
	if r.outranked != nil && r.member(r.own.Node).highest.Outranks(r.own) {
		close(r.outranked)
		r.outranked = nil
		for _, m := range r.members {
			m.hangUp()
		}
	}
}

// fence hangs up on a member's present process, for good. It needs r.mu.
func (r *Roster) fence(m *member) {
	m.hangUp()
	if m.heard {
		m.heard = false
		r.cfg.Fenced()
	}
}

// Dismiss takes no more votes from a member that was removed. Its calls are still answered, since that is how it
// finishes its clients' requests, and how it learns of its removal.
func (r *Roster) Dismiss(id cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.member(id)
	m.removed = true
	for t := range m.talks {
		if t.votes {
			t.hangUp()
		}
	}
}

// connected reports whether there is a connection with the highest run.
func (m *member) connected() bool {
	for t := range m.talks {
		if !t.nameless {
			return true
		}
	}
	return false
}

func (m *member) hangUp() {
	for t := range m.talks {
		t.hangUp()
	}
	clear(m.talks)
}

// Introduce returns what this process tells a member on a new connection. It includes the runs of their fellows: a node
// whose disk is old or empty has forgotten which are fenced.
func (r *Roster) Introduce(to cluster.NodeID) []byte {
	in := introduction{Own: r.Own()}
	for _, id := range append(r.cfg.Fellows(to), to) {
		if run := r.Highest(id); run.Node != 0 {
			in.Highest = append(in.Highest, run)
		}
	}
	data, _ := in.MarshalMsg(nil) // the generated code cannot fail
	return data
}

// Admit decides on a connection with a member, from what its Introduce returned. That is empty from an older release.
// A connection that carries votes waits for the disk. hangUp must close the connection, and not block. The caller must
// call leave once the connection has ended.
func (r *Roster) Admit(id cluster.NodeID, said []byte, votes bool, hangUp func()) (leave func(), err error) {
	var in introduction
	if len(said) > 0 {
		if err := decode(said, &in); err != nil {
			return nil, err
		}
		if in.Own.Node != id {
			return nil, fmt.Errorf("the node with ID %d introduced itself with the ID %d", id, in.Own.Node)
		}
		if r.cfg.Vet != nil {
			if err := r.cfg.Vet(in.Own, in.Highest); err != nil {
				return nil, err
			}
		}
	}
	t := &talk{hangUp: hangUp, votes: votes, nameless: len(said) == 0}
	if err := r.enter(id, in, t); err != nil {
		return nil, err
	}
	if !t.nameless {
		r.cfg.Met(in.Own)
	}
	if votes {
		r.settle(id)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.members[id].talks, t)
	}, nil
}

func (r *Roster) enter(id cluster.NodeID, in introduction, t *talk) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, run := range append(in.Highest, in.Own) {
		r.learn(run)
	}
	m := r.member(id)
	named := m.connected()
	switch {
	case r.outranked == nil:
		return errors.New("this process does not have its member's place")
	case m.removed && t.votes:
		return fmt.Errorf("the node with ID %d was removed", id)
	case t.nameless && named, !t.nameless && in.Own != m.highest:
		return fmt.Errorf("the process at %s has taken the place of the node with ID %d", m.highest.Addr, id)
	case !t.nameless && !named && len(m.talks) > 0:
		r.fence(m)
	}
	m.talks[t], m.heard = true, true
	return nil
}
