package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// rosterConfig is what a roster runs on. Its functions are called with no lock held, unless they say otherwise.
type rosterConfig struct {
	rt sched.Runtime
	// write durably replaces the directory's record.
	write func(*record) error
	// fellows returns the members that share a group with both this node and another.
	fellows func(cluster.NodeID) []cluster.NodeID
	// expects may refuse a process before anything is learned from it.
	expects func(introduction) error
	// met is told of each run that is admitted.
	met func(run)
	// displaced is told, under the roster's lock, when a process that was once admitted turns out not to have its place.
	displaced func()
}

// roster sees to it that one process at a time speaks for a member. It admits only the highest run that it knows of each
// member of its site, and hangs up on the others before it says a word to that one. It implements rpc.Roster.
type roster struct {
	rosterConfig
	clusterID uint64
	saving    sched.Semaphore

	mu        locks.Mutex[roster]
	own       run
	site      uint64
	wasAlone  bool
	outranked chan struct{} // closed once a higher run than own is known; nil while the process has no place
	peers     map[cluster.NodeID]*peer
	changes   uint64 // counts what was learned
	saved     uint64 // how much of that the disk has
	due       bool   // a save is planned
	closed    bool
}

// peer is what is known of a member.
type peer struct {
	highest run
	change  uint64 // that brought highest
	talks   []*talk
	heard   bool // a process has been admitted since the last was displaced
	removed bool
}

// talk is a connection.
type talk struct {
	hangUp func()
	votes  bool
}

// newRoster returns that of a process which has yet to begin a run.
func newRoster(cfg rosterConfig, saved *record) *roster {
	r := &roster{
		rosterConfig: cfg, clusterID: saved.ClusterID, saving: sched.NewSemaphore(1),
		own: saved.Own, site: saved.Site, wasAlone: saved.WasAlone, peers: map[cluster.NodeID]*peer{},
	}
	for _, highest := range saved.Highest {
		r.peer(highest.Node).highest = highest
	}
	return r
}

// peer needs r.mu.
func (r *roster) peer(id cluster.NodeID) *peer {
	if r.peers[id] == nil {
		r.peers[id] = new(peer)
	}
	return r.peers[id]
}

// sorted needs r.mu.
func (r *roster) sorted() (peers []*peer) {
	for _, id := range slices.Sorted(maps.Keys(r.peers)) {
		peers = append(peers, r.peers[id])
	}
	return peers
}

// begin makes a run the process's own, and saves it. The channel is closed once a higher run of the member is known.
// The node must open after this, so that its replicas find out what any other run has promised.
func (r *roster) begin(own run, site uint64) (outranked <-chan struct{}, err error) {
	r.mu.Lock()
	r.hangUpAll()
	r.own, r.site, r.outranked = own, site, make(chan struct{})
	r.changes++
	outranked = r.outranked
	r.raise(own)
	r.checkOwn()
	r.mu.Unlock()
	return outranked, r.save()
}

// follow takes a running process to a later site. To Raft, that is only links that break and heal.
func (r *roster) follow(site uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if site > r.site {
		r.hangUpAll()
		r.site = site
		r.changes++
		r.saveSoon()
	}
}

// noteAlone has the directory remember that it has been the control group's only voter.
func (r *roster) noteAlone() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.wasAlone {
		r.wasAlone = true
		r.changes++
		r.saveSoon()
	}
}

// last returns the directory's latest run and its site. Both are zero if it has had none.
func (r *roster) last() (own run, site uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.own, r.site
}

// highest returns the highest known run of a member, or zero.
func (r *roster) highest(id cluster.NodeID) run {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peers[id]; p != nil {
		return p.highest
	}
	return run{}
}

// elsewhere reports whether a run of the member is connected, and has another address than addr.
func (r *roster) elsewhere(id cluster.NodeID, addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peers[id]
	return p != nil && len(p.talks) > 0 && p.highest.Addr != addr
}

// learn takes in a run from this site, and hangs up on one that it outranks.
func (r *roster) learn(heard run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.raise(heard)
}

// raise needs r.mu.
func (r *roster) raise(heard run) {
	if heard.Node == 0 {
		return
	}
	p := r.peer(heard.Node)
	if !heard.outranks(p.highest) {
		return
	}
	p.hangUp()
	if p.heard {
		p.heard = false
		r.displaced()
	}
	r.changes++
	p.highest, p.change = heard, r.changes
	r.checkOwn()
	r.saveSoon()
}

// checkOwn silences a process that has lost its place. It needs r.mu.
func (r *roster) checkOwn() {
	if r.outranked != nil && r.peer(r.own.Node).highest.outranks(r.own) {
		close(r.outranked)
		r.outranked = nil
		r.hangUpAll()
	}
}

// dismissRemoved takes no more votes from the members that were removed. Their calls are still answered, since that is
// how they finish their clients' requests, and how they learn of their removal.
func (r *roster) dismissRemoved(t *cluster.Topology) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range t.Nodes {
		if n.State != cluster.Removed {
			continue
		}
		p := r.peer(n.ID)
		p.removed = true
		for _, c := range p.talks {
			if c.votes {
				c.hangUp()
			}
		}
	}
}

// hangUpAll needs r.mu.
func (r *roster) hangUpAll() {
	for _, p := range r.sorted() {
		p.hangUp()
	}
}

func (p *peer) hangUp() {
	for _, t := range p.talks {
		t.hangUp()
	}
	p.talks = nil
}

// Introduce includes the runs of the two members' fellows: a node whose disk is old or empty has forgotten which are displaced.
func (r *roster) Introduce(to cluster.NodeID) []byte {
	var in introduction
	in.Own, in.Site = r.last()
	for _, id := range append(r.fellows(to), to) {
		if highest := r.highest(id); highest.Node != 0 {
			in.Highest = append(in.Highest, highest)
		}
	}
	data, _ := in.MarshalMsg(nil) // the generated code cannot fail
	return data
}

// Admit has a connection that carries votes wait for the disk.
func (r *roster) Admit(id cluster.NodeID, said []byte, votes bool, hangUp func()) (leave func(), err error) {
	var in introduction
	if err := decode(said, &in); err != nil {
		return nil, err
	}
	if in.Own.Node != id {
		return nil, fmt.Errorf("the node with ID %d introduced itself with the ID %d", id, in.Own.Node)
	}
	if err := r.expects(in); err != nil {
		return nil, err
	}
	t := &talk{hangUp, votes}
	if err := r.enter(in, t); err != nil {
		return nil, err
	}
	r.met(in.Own)
	if votes {
		r.settle(id)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		p := r.peers[id]
		p.talks = slices.DeleteFunc(p.talks, func(other *talk) bool { return other == t })
	}, nil
}

func (r *roster) enter(in introduction, t *talk) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !sameSite(in.Site, r.site) { // and nothing is learned from it
		return fmt.Errorf("the process at %s belongs to a copy of this cluster, or one of the two has yet to follow its seeds", in.Own.Addr)
	}
	for _, heard := range append(in.Highest, in.Own) {
		r.raise(heard)
	}
	id := in.Own.Node
	p := r.peer(id)
	switch {
	case r.outranked == nil:
		return errors.New("this process does not have its member's place")
	case p.removed && t.votes:
		return fmt.Errorf("the node with ID %d was removed", id)
	case in.Own != p.highest:
		return fmt.Errorf("the process at %s has taken the place of the node with ID %d", p.highest.Addr, id)
	}
	p.talks, p.heard = append(p.talks, t), true
	return nil
}

// sameSite reports whether a process that names a site is of the own one. One that names none is of any.
func sameSite(named, own uint64) bool { return named == 0 || named == own }
