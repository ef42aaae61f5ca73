package state

import (
	"cmp"
	"slices"
)

// A restore writes from many nodes, and one that was cut off may go on long after the restore has ended. So each run
// of a restore has an epoch, which its entries carry, and a group takes those only while that epoch is open. It closes
// when the run ends, or when a later run of the same restore begins. If a run vanishes, the leader closes its epoch
// before the next delete.

// maxRestores is how many restores a group remembers. The one that began first loses its epoch.
const maxRestores = 64

func (e *Fence) apply(s *State, _ []byte) *Result {
	at := slices.IndexFunc(s.restoring, func(r Restoring) bool { return r.Key == e.Key })
	if at < 0 {
		at, s.restoring = len(s.restoring), append(s.restoring, Restoring{Key: e.Key})
	}
	r := &s.restoring[at]
	if e.Epoch < r.Epoch || e.Epoch == r.Epoch && (e.Attempt != r.Attempt || e.Open && !r.Open) {
		return &Result{Stale: true}
	}
	if e.Attempt != r.Attempt {
		r.Points = 0
	}
	r.Attempt, r.Epoch, r.Open, r.Node, r.Unspared = e.Attempt, e.Epoch, e.Open, e.Node, e.Unspared
	result := &Result{Restored: r.Points}
	slices.SortStableFunc(s.restoring, func(a, b Restoring) int { return cmp.Compare(b.Epoch, a.Epoch) })
	s.restoring = s.restoring[:min(len(s.restoring), maxRestores)]
	return result
}

func (s *State) restoreOf(w Writer) *Restoring {
	for i := range s.restoring {
		if r := &s.restoring[i]; r.Key == w.Key && r.Epoch == w.Epoch {
			return r
		}
	}
	return nil
}

// fencedOff reports whether a writer may add no points. Clients may, except on a standby.
func (s *State) fencedOff(w Writer) bool {
	if w.Epoch == 0 {
		return s.following()
	}
	if w.Copies() {
		return !s.takesCopy(w.Epoch)
	}
	r := s.restoreOf(w)
	return r == nil || !r.Open
}

// FencedOff reports whether the group refuses a writer's entries.
func (s *State) FencedOff(w Writer) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.fencedOff(w)
}

// Restores returns the latest run of each restore.
func (s *State) Restores() []Restoring {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.restoring)
}

// credit counts new points for their restore. Only the group can: a step that is done again finds its own points.
func (s *State) credit(w Writer, points int64) {
	if w.Epoch != 0 && !w.Copies() {
		s.restoreOf(w).Points += points
	}
}
