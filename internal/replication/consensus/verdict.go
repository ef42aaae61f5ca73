package consensus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

// Survivors is the standing of each replica of a group that is not lost.
type Survivors map[cluster.NodeID]Standing

// Heir returns the replica to restart the group from, or zero if none has data. acknowledged is the group's index in
// the newest cut.
//
// In one history that is the log which would win an election. But a false history can have the later terms. So a log
// is passed over if it ends before acknowledged entries that another has committed, and then if it has diverged.
func (all Survivors) Heir(acknowledged uint64) cluster.NodeID {
	var kept uint64
	for _, s := range all {
		kept = max(kept, min(acknowledged, s.Commit, s.Last.Index))
	}
	return cmp.Or(
		all.best(func(s Standing) bool { return s.Last.Index >= kept && !s.Diverged }),
		all.best(func(s Standing) bool { return s.Last.Index >= kept }),
	)
}

// Winner returns the replica whose log would win an election, or zero if none has data.
func (all Survivors) Winner() cluster.NodeID {
	return all.best(func(Standing) bool { return true })
}

func (all Survivors) best(eligible func(Standing) bool) (winner cluster.NodeID) {
	var best raftlog.Position
	for _, node := range slices.Sorted(maps.Keys(all)) {
		if s := all[node]; eligible(s) && best.Less(s.Last) {
			winner, best = node, s.Last
		}
	}
	return winner
}

// NextTerm returns the term for a restart of the group, whose reign has the given one.
func (all Survivors) NextTerm(reign uint64) uint64 {
	return max(all.term(), reign) + cluster.OverrideLeap
}

func (all Survivors) term() (term uint64) {
	for _, s := range all {
		term = max(term, s.Term)
	}
	return term
}

// Interrupted reports whether an override has ended the old membership, and no heir has begun a new one.
func (all Survivors) Interrupted() bool {
	winner := all.Winner()
	return winner != 0 && superseded(all[winner].Last, all.term())
}

// CanElect reports whether the survivors can have a leader though the other nodes never answer. It is then only a
// matter of time. complete says that they are all the nodes that the layout names.
func (all Survivors) CanElect(complete bool) bool {
	if all.Winner() == 0 || all.Interrupted() {
		return false
	}
	q := inquiry{reports: map[cluster.NodeID]report{}}
	for node, s := range all {
		q.reports[node] = report{Last: s.Last, Members: s.Members, Pending: s.Pending}
	}
	for _, m := range q.memberships() {
		var best raftlog.Position
		present := 0
		for _, node := range m.Voters {
			if s, ok := all[node]; ok {
				if present++; !s.Diverged && best.Less(s.Last) {
					best = s.Last
				}
			}
		}
		// The restart rule may wait for any other voter, and for the whole layout if one has no data. A sole voter may
		// wait for the control group, which may wait for this override.
		ruleEnds := present == len(m.Voters) && present > 1 && (complete || !slices.ContainsFunc(m.Voters, q.lacksData))
		votes := 0
		for _, node := range m.Voters {
			if s, ok := all[node]; ok && !s.Diverged && (!s.Silent || ruleEnds) && !best.Less(s.MinLast) && !superseded(best, s.Term) {
				votes++
			}
		}
		if votes <= len(m.Voters)/2 {
			return false
		}
	}
	return true
}
