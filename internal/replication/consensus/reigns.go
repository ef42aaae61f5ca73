package consensus

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Outdate tells a replica the term of its group's reign. A log from before it never leads again, as no cut would cover it.
func (h *Host) Outdate(group cluster.GroupID, reign uint64) {
	if reign <= h.Status(group).Term {
		return
	}
	_ = h.with(group, func(r *replica) { r.raiseTerm(max(reign, r.term)) }) // a replica that starts later is told then
}

// Holds reports whether a replica's log has every entry up to a position that a cut has covered.
func (h *Host) Holds(at cluster.Position) (holds bool) {
	_ = h.with(at.Group, func(r *replica) { holds = r.diverged == "" && r.store.holds(at) })
	return holds
}

// Progress rises while a replica encodes, stores or loads its state, also once it is halted. It never waits.
func (h *Host) Progress(group cluster.GroupID) uint64 {
	progress := h.disk.CheckpointProgress(group)
	if r, err := h.replica(group); err == nil {
		if w, ok := r.sm.(Working); ok {
			progress += w.Progress()
		}
	}
	return progress
}

// ReignTime returns about how long the size of a group's state would make a reign take. It is zero for a small one.
func (h *Host) ReignTime(group cluster.GroupID) time.Duration {
	const perStep = 250 * time.Millisecond // two nodes store and load it in turn
	var bytes int64
	_ = h.with(group, func(r *replica) { bytes = r.lastingBytes + r.buffered })
	return time.Duration(h.disk.StepsOf(bytes)) * perStep
}

// holds needs no more than one entry of the position's term, from its index on. That entry's leader made the committed
// entry of that term too, so the two logs are the same up to the index.
func (s *storage) holds(at cluster.Position) bool {
	if at.Index > s.last().Index {
		return false
	}
	if at.Index <= s.state.Commit.Index {
		return true
	}
	for index := at.Index; s.has(index); index++ {
		if s.at(index).Term == at.Term {
			return true
		}
	}
	return false
}

// Stuck reports whether the group has no leader, and can have none until a member answers that has not, or by a reign.
// complete is as for CanElect.
func (all Survivors) Stuck(complete bool) bool {
	for _, s := range all {
		if s.Led {
			return false
		}
	}
	return !all.CanElect(complete)
}

// Know reports whether some replica has heard of the reign with that term.
func (all Survivors) Know(reign uint64) bool { return all.term() >= reign }

// Pair returns the best log and the next, which would begin a reign as heir and partner. Either is zero if there is none.
func (all Survivors) Pair() (heir, partner cluster.NodeID) {
	rest := maps.Clone(all)
	maps.DeleteFunc(rest, func(_ cluster.NodeID, s Standing) bool { return s.Diverged })
	heir = rest.Winner()
	delete(rest, heir)
	if partner = rest.Winner(); partner != 0 {
		return heir, partner
	}
	for node := range rest { // which have no data
		partner = max(partner, node)
	}
	return heir, partner
}
