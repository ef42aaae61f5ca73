package state

// A part can reach its leader long after its gateway has given up, and after the sender has deleted whatever it may have
// stored. So a delete begins with a Bar, after which the group takes a part only on word that its gateway still waited then.

func (*Bar) apply(s *State, _ []byte) *Result {
	s.LastBar = s.Applied
	return &Result{}
}

// Bars reports whether a delete has begun since a part was last known to be awaited. awaited is Write.Awaited.
func (c Counters) Bars(awaited uint64) bool { return awaited != 0 && awaited <= c.LastBar }
