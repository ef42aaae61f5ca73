package state

import (
	"slices"
	"time"
)

//go:generate go tool msgp -file condemned.go -o condemned_gen.go -io=false -tests=false
//msgp:vartuple Condemn DeadObject

const kindCondemn byte = 57

// Condemn says for how long the dead objects of a store have waited to be deleted, in place of any earlier entry for that
// store. They then age by the group's clock. It needs cluster.Version8.
type Condemn struct {
	Store   uint64
	Ledger  uint64 // the store's latest entry. The ages hold only until another follows
	Objects []DeadObject
	At      int64 // the group's time of those ages; zero until the next Tick
}

// DeadObject is named by the hash of its key.
type DeadObject struct {
	Sum      uint64
	AgeNanos int64
}

func (*Condemn) kind() byte { return kindCondemn }

func (e *Condemn) apply(s *State, _ []byte) *Result {
	s.waits.Condemned = slices.DeleteFunc(slices.Clone(s.waits.Condemned), func(c Condemn) bool { return c.Store == e.Store })
	if len(e.Objects) > 0 {
		s.waits.Condemned = append(s.waits.Condemned, *e)
	}
	return &Result{}
}

// DeadFor returns the present ages of a store's dead objects, if they hold at an entry of its ledger.
func (w Waits) DeadFor(store, ledger uint64) map[uint64]time.Duration {
	ages := map[uint64]time.Duration{}
	for _, c := range w.Condemned {
		if c.Store != store || c.Ledger != ledger {
			continue
		}
		for _, o := range c.Objects {
			if ages[o.Sum] = time.Duration(o.AgeNanos); c.At != 0 {
				ages[o.Sum] += time.Duration(w.Now - c.At)
			}
		}
	}
	return ages
}
