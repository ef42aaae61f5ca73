package state

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// A group splits by forking. At one log index its child begins as a copy of it, and each of the two erases the
// other's devices, as a delete of all time would:
//
//	parent   ====== all devices ======S------ those that stay ------>
//	child                             S------ those that move ------>
//
// So nothing new has to be remembered about the past. An earlier snapshot reads the parent, through its tombstones,
// and compaction rids both of the runs that they no longer need. The child has the parent's files under names of its own.
//
// The parent keeps the child's first state until the child runs, so a replica that skips the entry for a checkpoint
// has it too, and no single disk is ever its only place.

// Misroutes reports whether a part that was made with a modulus, or in a generation, may have devices that the group has given away.
func (c Counters) Misroutes(modulus int, generation uint64) bool {
	return generation < c.GaveIn || generation == 0 && modulus < c.Modulus
}

// Misrouted returns what has become of such a part. If the group has no receipt by now, it will never store the part.
func (s *State) Misrouted(id WriteID) *Result {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first := s.receipts.find(id)
	return &Result{Receipt: first, Stale: first == nil, Moved: first == nil}
}

func (e *Split) isRepeat(s *State) bool { return e.Modulus <= s.Modulus }

// prepare makes the child, before readers are locked out.
func (e *Split) prepare(s *State, index, term uint64) {
	if e.isRepeat(s) {
		return
	}
	child := New(s.group + cluster.GroupID(e.Modulus/2))
	child.progress = s.progress // however long this takes, the parent is not stuck
	if e.Bare {
		child = s.bareChild(child.group, index)
	} else if err := child.Restore(index, s.Snapshot()); err != nil {
		panic(fmt.Sprintf("group %d cannot read its own state: %v", s.group, err))
	}
	child.Term, child.LastChange = term, index
	child.dropParentsPast()
	child.disown(e, cluster.Split{Parent: s.group, Child: child.group, Index: index})
	(&Tidy{Floor: index}).apply(child, nil) // no snapshot reads it at an earlier index
	for _, f := range child.manifest.files {
		f.ref.ID.Group = child.group
	}
	e.child = child.Snapshot()
}

// dropParentsPast leaves to the parent what must be counted or granted only once.
func (s *State) dropParentsPast() {
	s.splits, s.origin, s.deleteIDs, s.pins, s.waits = nil, nil, deleteIDs{}, nil, Waits{}
	s.dropCopies()
	s.registry = tables{}
	s.Adoption, s.LatePoints = Adoption{}, 0 // replicas may differ in the latter
	for _, d := range s.deletions.order {
		d.Series, d.Points = 0, 0
	}
	for i := range s.restoring {
		s.restoring[i].Points = 0
	}
}

func (e *Split) apply(s *State, _ []byte) *Result {
	if e.isRepeat(s) {
		return &Result{Stale: true}
	}
	child := s.group + cluster.GroupID(e.Modulus/2)
	split := cluster.Split{Parent: s.group, Child: child, Index: s.Applied}
	s.disown(e, split)
	s.origin = &Origin{Child: child, Term: s.Term, Index: s.Applied, Voters: e.Voters, State: e.child}
	return &Result{}
}

// disown erases the devices that a split gives to other groups. No job survives that.
func (s *State) disown(e *Split, split cluster.Split) {
	s.Modulus, s.LastSplit, s.splits = e.Modulus, s.Applied, append(slices.Clip(s.splits), split)
	if e.Bare {
		return
	}
	s.closeJobs(func(uint64) bool { return true })
	s.splitWatches()
	s.disownLosses(func(key series.Device) bool { return s.owns(&device{key: key}) })
	eraser := s.newEraser(math.MinInt64, math.MaxInt64)
	for r := range s.eachSeries {
		if !s.owns(r.device) {
			eraser.erase(r)
		}
	}
}

// owns goes by the hash alone, and so says nothing of a cluster that places devices by a map.
func (s *State) owns(d *device) bool {
	return s.Modulus == 0 || cluster.HomeOf(d.key, s.Modulus) == s.group
}

func (e *Wean) apply(s *State, _ []byte) *Result {
	if s.origin != nil && s.origin.Child == e.Child {
		s.origin = nil
	}
	return &Result{}
}

// Origin returns the first state of the group's latest child, or nil once that has been weaned.
func (s *State) Origin() *Origin {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.origin
}

// Children returns the splits in which this group was the parent.
func (s *State) Children() []cluster.Split {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.splits), func(split cluster.Split) bool { return split.Parent != s.group })
}

// KeepsForeignRuns reports whether a live file may still have points of a device that the group has given away.
func (s *State) KeepsForeignRuns() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if !f.live() || !f.isSlice() || max(f.asOf(), f.vetted) >= max(s.LastSplit, s.LastTransfer) {
			continue
		}
		if f.shelf != nil || s.RoundsEnded != 0 {
			if len(s.entombed) > 0 {
				return true
			}
			continue
		}
		for d := range s.index.devicesOf(f) {
			if !s.owns(d) {
				return true
			}
		}
	}
	return false
}
