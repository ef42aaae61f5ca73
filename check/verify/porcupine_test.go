package verify

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/shardline/shardline/check/history"
)

// store is two devices of three times each. Zero is an empty cell.
type store [2][3]float64

type step struct {
	write    points // nil for a read
	unknown  bool   // the write got no answer
	refused  []int  // its lines that lost
	snapshot store
}

func (s store) apply(write points) (next store, refused []int) {
	for i, p := range write {
		if s[p.S][p.T] != 0 {
			refused = append(refused, i+1)
		} else {
			s[p.S][p.T] = p.V
		}
	}
	return s, refused
}

var model = porcupine.Model{
	Init: func() any { return store{} },
	Step: func(state, input, _ any) (bool, any) {
		s, in := state.(store), input.(step)
		if in.write == nil {
			return s == in.snapshot, s
		}
		next, refused := s.apply(in.write)
		return in.unknown || slices.Equal(refused, in.refused), next
	},
}

func (s store) points() (ps points) {
	for device, values := range s {
		for t, v := range values {
			if v != 0 {
				ps = append(ps, p(device, int64(t), v))
			}
		}
	}
	return ps
}

// The graph must give the verdict of Porcupine's exhaustive search. Each history is a serial run whose
// requests were then moved in time, which may or may not leave an order that explains it.
func TestVerdictsMatchPorcupine(t *testing.T) {
	const histories = 5000
	passed := 0
	for seed := range uint64(histories) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s script
		var state store
		var ops []porcupine.Operation
		for i := range int64(8) {
			call := i + random.Int64N(6)
			op := porcupine.Operation{Call: 2 * call, Return: 2*(call+random.Int64N(5)) + 1}
			in := step{snapshot: state}
			if random.IntN(2) == 0 {
				s.read(op.Call, op.Return, state.points()...)
			} else {
				device := random.IntN(2)
				for _, t := range random.Perm(3)[:1+random.IntN(2)] {
					in.write = append(in.write, p(device, int64(t), float64(i+1)))
				}
				state, in.refused = state.apply(in.write)
				answer := s.write(op.Call, op.Return, in.write...)
				for _, line := range in.refused {
					lost := in.write[line-1]
					answer.Status, answer.Code, answer.RefusedCount = 400, "refused_points", len(in.refused)
					answer.Refused = append(answer.Refused, history.Refusal{Line: line, Reason: "conflict", S: lost.S, T: lost.T})
				}
				in.unknown = random.IntN(4) == 0
				if in.unknown {
					unavailable(answer)
					op.Return = math.MaxInt64
				}
			}
			op.Input = in
			ops = append(ops, op)
		}
		s.final(state.points()...)
		ops = append(ops, porcupine.Operation{Call: 1000, Return: 1001, Input: step{snapshot: state}})
		report := History(&s.History, false)
		if want := porcupine.CheckOperations(model, ops); report.Passed() != want {
			t.Fatalf("seed %d: Porcupine says %v, but:\n%v", seed, want, report)
		} else if want {
			passed++
		}
	}
	t.Logf("%d of %d histories have an order", passed, histories)
	if passed < histories/5 || passed > histories*4/5 {
		t.Error("the histories are too one-sided to tell much")
	}
}
