package state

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
	if readable && s.Renewed != nil {
		s.Renewed(e.Index)
	}
	return &Result{Stale: !readable}
}

// Loads counts the checkpoints that have replaced the state. Renewed hears nothing of the entries that one passes over.
func (s *State) Loads() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.restores
}
