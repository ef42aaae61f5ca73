package rename

import (
	"math/rand/v2"
	"testing"
)

// The model goes point by point: a move is refused if the new name drops a point, unless the old one's rule is at least as strict.
func TestAMoveIsRefusedOrDueAsItsPointsAre(t *testing.T) {
	const reached = 100
	rng := rand.New(rand.NewPCG(1, 2))
	drops := func(keep, at int64) bool { return keep != 0 && at < reached-keep }
	for range 10_000 {
		old, next, m := 10*rng.Int64N(4), 10*rng.Int64N(4), &Move{First: 60 + rng.Int64N(40)}
		m.Last = m.First + rng.Int64N(20)
		isStricter, loses, due := next != 0 && (old == 0 || next < old), false, true
		for at := m.First; at <= m.Last; at++ {
			loses, due = loses || drops(next, at), due && drops(old, at) && next >= old
		}
		err := m.noteRetention(reached, old, next)
		if (err != nil) != (isStricter && loses) || err == nil && m.due != due {
			t.Fatalf("%+v from a rule of %d to one of %d: %v", m, old, next, err)
		}
	}
}
