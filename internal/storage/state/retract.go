package state

import (
	"math"
	"slices"
)

//go:generate go tool msgp -file retract.go -o retract_gen.go -io=false -tests=false
//msgp:vartuple Retract

const kindRetract byte = 55

// standbyKey is the Fence.Key of a standby's rounds.
const standbyKey = math.MaxUint64 - 1

// StandbyFence returns the closed fence of a standby's epoch. While the latest says so, the group refuses clients' points.
func StandbyFence(epoch uint64, following bool) Fence {
	f := Fence{Key: standbyKey, Epoch: epoch}
	if following {
		f.Attempt = 1
	}
	return f
}

// OpensRound reports whether the fence lets a standby's round write.
func (e *Fence) OpensRound() bool { return e.Key == standbyKey && e.Open }

func (s *State) following() bool {
	return slices.ContainsFunc(s.restoring, func(r Restoring) bool { return r.Key == standbyKey && r.Attempt != 0 })
}

// Retract erases spans of series for a standby's round.
type Retract struct {
	By      Writer
	Spans   []Replaced
	Checked uint64 // as in Replace
	// Seen is an index from before it was sent. It is stale if a span may have gained points since, so a copy that
	// comes late spares what the round has written there.
	Seen uint64
}

func (*Retract) kind() byte { return kindRetract }

func (e *Retract) apply(s *State, _ []byte) *Result {
	if s.fencedOff(e.By) || s.regroupedSince(e.Checked) || slices.ContainsFunc(e.Spans, func(span Replaced) bool { return s.mayHaveGained(span, e.Seen) }) {
		return &Result{Stale: true}
	}
	s.eraseSpans(e.Spans, 0, false)
	return &Result{}
}
