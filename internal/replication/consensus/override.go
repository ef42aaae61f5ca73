package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// An override has two steps. Supersede ends the old membership on every surviving replica, by moving it to a term that
// has leapt. Override then starts the new one from the best of the logs, none of which can have grown since.

// shunFor is how long an heir gives the lost nodes no place, which outlasts the override that removes them.
const shunFor = time.Minute

// overriding is what a replica remembers of overrides.
type overriding struct {
	promised  uint64 // the term of the last one that it has agreed to, or else the term in which it started
	shunned   []cluster.NodeID
	shunUntil time.Duration
	company   bool // see SetCompany
}

// superseded reports whether an override has ended the membership that a log belongs to. Such a log never leads again.
// The term is durable and travels with every message, so this outlasts a restart, and reaches a lost node that wakes.
func superseded(last raftlog.Position, term uint64) bool { return cluster.Leapt(last.Term, term) }

// Standing returns what an override must know of a running replica.
func (h *Host) Standing(group cluster.GroupID) (s Standing, err error) {
	err = h.with(group, func(r *replica) { s = r.standing() })
	return s, err
}

func (r *replica) standing() Standing {
	rep := r.store.report()
	return Standing{
		Term: max(rep.Term, r.term), Last: rep.Last, MinLast: r.minLast, Members: rep.Members, Pending: rep.Pending,
		Silent: r.silent, Diverged: r.diverged != "", Commit: rep.Commit.Index, Led: r.leader != 0,
	}
}

// Supersede durably keeps a replica from ever again storing an entry or casting a vote for its present membership, and
// returns where its log then ends. Each override has a term of its own: the replica refuses one that has not leapt past
// the last, and any that a later one has overtaken.
func (h *Host) Supersede(group cluster.GroupID, term uint64) (last raftlog.Position, err error) {
	agreed := false
	err = h.with(group, func(r *replica) {
		last = r.store.last()
		if agreed = cluster.Leapt(max(r.promised, last.Term), term) && !cluster.Leapt(term, r.term); agreed {
			r.promised = term
			r.raiseTerm(max(term, r.term))
		}
	})
	switch {
	case err != nil:
		return last, err
	case !agreed:
		return last, errOvertaken(group)
	}
	return last, h.store(raftlog.Update{})
}

func errOvertaken(group cluster.GroupID) error {
	return cluster.Errorf(cluster.Unavailable, "another override, or a restart, has come between in %s", GroupName(group))
}

// Succession tells a replica that it is its group's heir.
type Succession struct {
	Term     uint64 // to which every surviving replica has agreed in Supersede
	MinIndex uint64 // the log moves past this
	Lost     []cluster.NodeID
	// Found, unless it is nil, is a Snapshot from elsewhere, of committed entries up to FoundAt. The heir goes on from it if its own log ends earlier.
	Found   []byte
	FoundAt raftlog.Position
	Partner cluster.NodeID // if set, the second voter, without which the heir commits nothing
}

// Override restarts the group from this replica's log, with no other voter but the partner. Entries that the log lacks
// are lost.
func (h *Host) Override(ctx context.Context, group cluster.GroupID, s Succession) error {
	old, err := h.replica(group)
	if err != nil {
		return err
	}
	refusal, company := errNoReplica(group), false
	old.do(func() {
		switch last := old.store.last(); {
		case last.Index == 0:
			refusal = cluster.Errorf(cluster.BadRequest, "the node has no data of group %d; choose a node that has", group)
		case old.promised != s.Term || !superseded(last, s.Term) || cluster.Leapt(s.Term, old.term):
			refusal = errOvertaken(group)
		default:
			refusal, company = nil, old.company
			old.haltLocked() // before it can agree to another override
		}
	})
	if refusal != nil {
		return refusal
	}
	next, err := old.override(s)
	if err != nil {
		h.stop(err) // the replica is halted, and only a new start brings it back
		return err
	}
	h.log.Info("the group restarts from this replica", "group", group, "index", next.applied.Index, "voters", next.members.Voters)
	next.shunned, next.shunUntil = slices.Clone(s.Lost), h.rt.Now()+shunFor
	next.company = company
	h.run(next, nil, true)
	if s.Partner != 0 {
		return nil // whether it comes to lead is up to the partner
	}
	v, err := next.await(ctx, func(v *view) bool { return v.Leading || v.Superseded })
	if err == nil && v.Superseded {
		return errOvertaken(group)
	}
	return err
}

// Pardon lets an heir give a place again to nodes that its override, which was interrupted, has not removed.
func (h *Host) Pardon(group cluster.GroupID, nodes []cluster.NodeID) {
	_ = h.with(group, func(r *replica) { // without a replica there is nothing to do
		r.shunned = slices.DeleteFunc(r.shunned, func(n cluster.NodeID) bool { return slices.Contains(nodes, n) })
	})
}

// SetCompany says whether the cluster has another node that could vote in a group.
func (h *Host) SetCompany(group cluster.GroupID, has bool) {
	_ = h.with(group, func(r *replica) { r.company = has }) // a replica that starts later is told then
}

// awaitsSecond reports whether this is an override's heir that could have a second voter, and has none yet. What it
// confirmed would be on one disk, in a group that nobody could tell from its own past.
func (r *replica) awaitsSecond() bool {
	return r.company && len(r.members.Voters) == 1 && cluster.Leapt(0, r.term)
}

// wanted is the layout without the lost nodes. One that woke and became a voter would take the majority with it again.
func (r *replica) wanted(now time.Duration) []cluster.NodeID {
	if now >= r.shunUntil {
		return r.want
	}
	return slices.DeleteFunc(slices.Clone(r.want), func(n cluster.NodeID) bool { return slices.Contains(r.shunned, n) })
}

// override halts the replica and returns its successor.
func (r *replica) override(heir Succession) (*replica, error) {
	h, s := r.host, r.store
	if err := errors.Join(r.haltAndWait(), h.store(raftlog.Update{})); err != nil {
		return nil, err
	}
	var (
		from = r.applied.Index
		data []byte
		err  error
	)
	if index := s.state.Checkpoint.Position.Index; from < index { // it came from a leader just now
		data, err = h.disk.ReadCheckpoint(r.group, index)
		if err == nil {
			from, err = index, r.sm.Restore(index, data)
		}
	}
	// Every stored entry may have been acknowledged, so all of them count.
	for err == nil && from < s.last().Index {
		entries := slices.Clone(s.span(from+1, s.last().Index+1, cacheBytes))
		err = cmp.Or(context.Cause(h.ctx), h.disk.Load(r.group, entries, nil))
		if err != nil {
			break
		}
		for _, e := range entries {
			from, data = e.Index, e.Data
			if pb.EntryType(e.Type) != pb.EntryNormal {
				data = nil
			}
			r.sm.Apply(from, e.Term, data)
		}
	}
	if err == nil && heir.Found != nil && s.last().Less(heir.FoundAt) {
		from, err = max(from, heir.FoundAt.Index), r.sm.Restore(heir.FoundAt.Index, heir.Found)
	}
	if err != nil {
		return nil, err
	}
	// The index leaps as far as the term, so that the heirs of successive overrides are in one order by both.
	at := raftlog.Position{Term: r.term + 1, Index: max(from, heir.MinIndex) + max(r.term-s.last().Term, cluster.OverrideLeap)}
	data = r.sm.Snapshot()
	voters := []cluster.NodeID{h.self}
	if heir.Partner != 0 {
		voters = append(voters, heir.Partner)
	}
	stored, err := h.storeOrigin(r.group, at, voters, data)
	if err == nil {
		h.disk.RemoveCheckpoint(r.group, s.state.Checkpoint.Position.Index)
		err = r.sm.Restore(at.Index, data)
	}
	if err != nil {
		return nil, err
	}
	return newReplica(h, r.group, r.sm, stored), nil
}
