package state

import (
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
)

//go:generate go tool msgp -file renew.go -o renew_gen.go -io=false -tests=false
//msgp:vartuple Renew

const kindRenew byte = 56

// Renew tells every replica that a reader still needs an index, so that the next leader knows. It changes nothing that is
// stored, and needs cluster.Version8.
type Renew struct {
	Index uint64
}

func (*Renew) kind() byte { return kindRenew }

func (e *Renew) apply(s *State, _ []byte) *Result {
	readable := s.readable(e.Index, e.Index+1)
	if readable {
		s.renewals.mu.Lock()
		defer s.renewals.mu.Unlock()
		if !slices.Contains(s.renewals.indexes, e.Index) {
			s.renewals.indexes = append(s.renewals.indexes, e.Index)
		}
	}
	return &Result{Stale: !readable}
}

// renewals has a lock of its own, since only entries take the state's for writing.
type renewals struct {
	mu      locks.Mutex[renewals]
	indexes []uint64
}

// TakeRenewals returns the indexes that entries have renewed since it was last called.
func (s *State) TakeRenewals() (indexes []uint64) {
	s.renewals.mu.Lock()
	defer s.renewals.mu.Unlock()
	indexes, s.renewals.indexes = s.renewals.indexes, nil
	return indexes
}

// Loads counts the checkpoints that have replaced the state. TakeRenewals knows nothing of the entries that one passes over.
func (s *State) Loads() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.restores
}
