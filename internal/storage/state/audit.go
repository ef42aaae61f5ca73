package state

import "github.com/shardline/shardline/internal/replication/audit"

// All replicas hash their state at an Audit, and compare that with the leader's hash at a Compare. Neither entry changes the state.

func (*Audit) apply(s *State, _ []byte) *Result { return &Result{Hash: s.audited.Hash} }

// prepare does the work before readers are locked out.
func (*Audit) prepare(s *State, index uint64) { s.audited.Index, s.audited.Hash = index, s.hash() }

func (e *Compare) apply(s *State, _ []byte) *Result {
	s.audited.Compare(e.Index, e.Hash)
	return &Result{}
}

// DiffersAt is audit.Record.DiffersAt. It never waits.
func (s *State) DiffersAt() uint64 { return s.audited.DiffersAt() }

// hash covers all that a Snapshot has, so a new field needs no code here.
func (s *State) hash() (sum uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.encode(nil, func(value []byte) []byte {
		sum = audit.Add(sum, value)
		return value[:0]
	})
	return sum
}
