package state

import (
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/replication/audit"
)

// All replicas hash their state as of an Audit, and compare that with the leader's hash, which a Compare brings. Neither
// entry changes the state, or waits for the hash.

// auditing is an Audit whose hash may be unfinished.
type auditing struct {
	index   uint64
	compare *Compare // once it has come; needs the state's lock

	mu     locks.Mutex[auditing]
	frozen *frozen // nil once it has all been hashed
	values []byte  // nil until the header has been
	sum    uint64
}

func (e *Audit) apply(s *State, _ []byte) *Result {
	if last := s.unhashed.Load(); last != nil {
		s.thaw(last.frozen)
	}
	s.auditing = &auditing{index: s.Applied, frozen: e.frozen}
	s.unhashed.Store(s.auditing)
	s.WalkBegun.Notify()
	return &Result{}
}

func (e *Compare) apply(s *State, _ []byte) *Result {
	if a := s.auditing; a != nil && a.index == e.Index {
		a.compare = e
		s.judge(a)
	}
	return &Result{}
}

func (s *State) judge(a *auditing) {
	if s.unhashed.Load() == nil && a.compare != nil {
		s.audited.Compare(a.compare.Index, a.compare.Hash)
	}
}

// DiffersAt is audit.Record.DiffersAt. It never waits.
func (s *State) DiffersAt() uint64 { return s.audited.DiffersAt() }

// Unhashed reports whether Hash has work.
func (s *State) Unhashed() bool { return s.unhashed.Load() != nil }

// Hash does a little of the last Audit, and reports whether there is more. It covers all that a Snapshot has, so a new
// field needs no code here.
func (s *State) Hash() (more bool) {
	a := s.unhashed.Load()
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.frozen == nil {
		return false
	}
	if a.values == nil {
		a.sum, a.values = audit.Add(0, a.frozen.appendHeader(nil, 0)), []byte{}
		return true
	}
	a.values, more = s.appendSeries(a.values[:0], a.frozen)
	if a.sum = audit.Add(a.sum, a.values); !more {
		s.endAudit(a)
	}
	return more
}

func (s *State) endAudit(a *auditing) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if a.frozen, a.values = nil, nil; s.unhashed.CompareAndSwap(a, nil) {
		s.audited.Index, s.audited.Hash = a.index, a.sum
		s.judge(a)
	}
}

// HashAt returns that of the Audit at an index, if it is the last whose hash has been finished.
func (s *State) HashAt(index uint64) (hash uint64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	return s.audited.Hash, s.audited.Index == index
}
