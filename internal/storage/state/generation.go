package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A group answers a snapshot only if it knew, at that index, which devices the snapshot's generation gives it. It knows
// that of the generation which it has last settled, and of the round that it takes part in. Any later one has left its
// devices alone, provided that its log has no gap: an override may have lost the entries that said otherwise.

// AnyGeneration is that of a read which takes the group's devices as it has last settled them.
const AnyGeneration = math.MaxUint64

// MayHaveGap reports whether the group must settle before it can tell which devices it has now.
func (c Counters) MayHaveGap() bool { return cluster.Leapt(c.InStep, c.Applied) }

// Placement returns that of the generation which the group has last settled, or nil.
func (s *State) Placement() *cluster.Placement {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.transfers.placed
}

func (s *State) noteInStep(e *Settle) {
	if e.Homes.Generation() == s.Generation {
		s.InStep = max(s.InStep, e.InStep)
	}
}

func (s *State) enterGeneration(generation uint64) {
	if generation == s.Generation {
		return
	}
	ended := FormerHomes{Until: s.Applied, Generation: s.Generation, Gap: s.MayHaveGap()}
	if n := len(s.transfers.former); n > 0 { // no index of those that were forgotten can be read
		ended.From = s.transfers.former[n-1].Until
	}
	s.Generation, s.transfers.former = generation, append(s.transfers.former, ended)
}

// checkGeneration passes a read by IDs, as those were chosen by one that it has checked.
func (rd *reading) checkGeneration() error {
	s, asked := rd.s, rd.sel.Generation
	if asked == AnyGeneration || len(rd.sel.Selectors)+len(rd.sel.Exact) == 0 {
		return nil
	}
	then := FormerHomes{Generation: s.Generation, Gap: s.MayHaveGap()}
	if i := slices.IndexFunc(s.transfers.former, func(f FormerHomes) bool { return rd.index < f.Until }); i >= 0 {
		then = s.transfers.former[i]
	}
	if t := rd.transit(); asked == then.Generation || t != nil && asked == t.Round.Number || asked > then.Generation && !then.Gap {
		return nil
	}
	return cluster.Errorf(cluster.Unavailable, "group %d cannot tell which devices it has in this snapshot, as an override or a restart came between", s.group)
}
