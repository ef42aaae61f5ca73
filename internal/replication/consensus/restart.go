package consensus

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// inquiry is the restart rule. Raft assumes that a replica never forgets a vote or an entry, but a disk
// may be old or empty, and a replica cannot tell. So after every start it is silent until its peers
// have told it the most that it can have promised. It then moves to a later term, and supports no
// candidate whose log ends before minLast. docs/internals/replication.md argues each step.
type inquiry struct {
	self    cluster.NodeID
	nonce   uint64
	own     report
	reports map[cluster.NodeID]report

	// minTerm is set when some voter has not answered. That voter may lead, and hold an acknowledgement
	// that this replica has forgotten, so only reports from peers that have left its term count.
	minTerm uint64
}

// hear keeps a peer's newest report, but its lowest log end: a tail that the peer has since lost was
// never committed, and nobody may ever reach it again.
func (q *inquiry) hear(from cluster.NodeID, rep report) {
	if rep.Nonce != q.nonce || !rep.Silent && rep.Term < q.minTerm {
		return
	}
	if old, ok := q.reports[from]; ok && !old.Absent {
		if rep.Absent {
			return
		}
		if old.Last.Less(rep.Last) {
			rep.Last, rep.Pending = old.Last, old.Pending
		}
		if rep.Commit.Less(old.Commit) {
			rep.Commit, rep.Members = old.Commit, old.Members
		}
		rep.Term = max(rep.Term, old.Term)
	}
	q.reports[from] = rep
}

// memberships returns the newest committed membership that anyone knows, then all that may have followed it.
func (q *inquiry) memberships() []raftlog.Members {
	newest, pending := q.own.Members, slices.Clone(q.own.Pending)
	for _, rep := range q.reports {
		if rep.Members.Index > newest.Index {
			newest = rep.Members
		}
		pending = append(pending, rep.Pending...)
	}
	pending = slices.DeleteFunc(pending, func(m raftlog.Members) bool { return m.Index <= newest.Index })
	return append([]raftlog.Members{newest}, pending...)
}

// targets returns the nodes worth asking, in order.
func (q *inquiry) targets(hints []cluster.NodeID) []cluster.NodeID {
	nodes := slices.Clone(hints)
	for _, m := range q.memberships() {
		nodes = append(nodes, m.Voters...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(n cluster.NodeID) bool { return n == q.self })
}

// enough reports whether the replica may speak. named is every node that the layout names.
func (q *inquiry) enough(named []cluster.NodeID) bool {
	voter, missing := false, false
	for _, m := range q.memberships() {
		others, answered := 0, 0
		for _, node := range m.Voters {
			if node != q.self {
				others++
				if rep, ok := q.reports[node]; ok && !rep.Absent {
					answered++
				}
			}
		}
		// A majority of others meets every majority, and those of the membership before this one too.
		if len(m.Voters) == 0 || answered < min(others, len(m.Voters)/2+1) {
			return false
		}
		// With no other voter, or one without data, a newer membership may have left no trace here.
		if (others == 0 || slices.ContainsFunc(m.Voters, q.lacksData) && !q.othersAtWork(m)) && !q.heardAll(named) {
			return false
		}
		voter, missing = voter || m.IsVoter(q.self), missing || answered < others
	}
	if voter && missing && q.minTerm == 0 {
		q.minTerm = q.term() + 1
		clear(q.reports)
		return false
	}
	return true
}

func (q *inquiry) lacksData(node cluster.NodeID) bool {
	rep, heard := q.reports[node]
	if node == q.self {
		rep, heard = q.own, true
	}
	return heard && rep.Last.Index == 0 || heard && rep.outgrown(node, q.memberships()[0])
}

// othersAtWork reports whether all other voters have data and are past the restart rule. Their disks are then not old, and
// one of them would know of a newer membership.
func (q *inquiry) othersAtWork(m raftlog.Members) bool {
	return !slices.ContainsFunc(m.Voters, func(node cluster.NodeID) bool {
		rep, heard := q.reports[node]
		return node != q.self && (!heard || rep.Silent || q.lacksData(node))
	})
}

func (q *inquiry) heardAll(nodes []cluster.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node cluster.NodeID) bool {
		_, heard := q.reports[node]
		return !heard && node != q.self
	})
}

// term returns the highest term that anyone has told.
func (q *inquiry) term() uint64 {
	term := max(q.own.Term, q.minTerm)
	for _, rep := range q.reports {
		term = max(term, rep.Term)
	}
	return term
}

// minLast returns a position that is not behind any entry committed with this replica's help. The
// uncommitted tail of a node that cannot stand for election is left out, or nobody could win.
func (q *inquiry) minLast() raftlog.Position {
	// A replica that was removed remembers a commit that it no longer has.
	minLast, memberships := q.own.Commit, q.memberships()
	for node, rep := range q.reports {
		if rep.outgrown(node, memberships[0]) {
			continue
		}
		at := rep.Commit
		if rep.Members.IsVoter(node) && memberships[0].IsVoter(node) && at.Less(rep.Last) {
			at = rep.Last
		}
		if minLast.Less(at) {
			minLast = at
		}
	}
	return minLast
}

// inquire puts the replica under the restart rule.
func (r *replica) inquire() {
	r.silent, r.askAt = true, 0
	r.inquiry = &inquiry{self: r.host.self, nonce: r.host.rt.Rand(), own: r.store.report(), reports: map[cluster.NodeID]report{}}
}

// ask sends the inquiry's question to every node that may know the group.
func (r *replica) ask() {
	q := question{Nonce: r.inquiry.nonce, MinTerm: r.inquiry.minTerm, Silent: r.silent}
	for _, node := range r.inquiry.targets(slices.Concat(r.hints, r.callers)) {
		r.host.send(node, kindQuestion, r.group, &q)
	}
	r.askAt = r.host.rt.Now() + askInterval
}

func (r *replica) answer(from cluster.NodeID, q question) report {
	if q.Silent && from == r.leader {
		r.forgetLeader()
	}
	r.beats = max(r.beats, 2) // a leader's heartbeats will find out the asker's new term
	r.host.Rouse()
	if r.silent {
		if _, heard := r.inquiry.reports[from]; !heard && q.Silent {
			r.noteCaller(from)
			r.askAt = min(r.askAt, r.host.rt.Now()+askInterval/8) // it has just come up
			r.host.wake.Notify()
		}
	} else if q.MinTerm > r.term {
		r.raiseTerm(q.MinTerm)
	}
	r.advance()
	rep := r.store.report()
	rep.Silent = r.silent
	return rep
}

// noteCaller remembers a node that takes this replica for a member, and may know a newer membership.
func (r *replica) noteCaller(node cluster.NodeID) {
	if !slices.Contains(r.callers, node) {
		r.callers = append(r.callers, node)
	}
}

func (r *replica) hearReport(from cluster.NodeID, rep report) {
	switch {
	case r.inquiry == nil:
	case rep.Last.Index > 0 && r.store.report().outgrown(r.host.self, rep.Members) && !superseded(r.store.last(), rep.Commit.Term):
		r.disown(from) // after an override there is no need, as the heir's checkpoint replaces any history
	default:
		r.inquiry.hear(from, rep)
		r.conclude()
	}
}

// conclude acts on the reports so far.
func (r *replica) conclude() {
	q := r.inquiry
	if r.silent {
		if q.own.alone(q.self) && r.host.unsure(r.group) {
			return
		}
		minTerm := q.minTerm
		if !q.enough(r.hints) {
			if q.minTerm != minTerm {
				r.ask()
			}
			return
		}
		// The new term also deposes a leader that remembers entries which this disk has lost.
		r.silent, r.startTerm = false, max(q.term(), r.term)+1
		r.raiseTerm(r.startTerm)
		if q.own.alone(q.self) {
			r.checkLogEnd()
		}
		r.scheduleCampaign(0)
	}
	r.minLast = q.minLast()
}

// mustNotLead reports whether a log that ends at last must not lead. It may lack an entry that this replica helped to commit.
func (r *replica) mustNotLead(last raftlog.Position) bool {
	return r.silent || last.Less(r.minLast) || r.diverged != "" || superseded(last, r.term)
}
