package formula

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func someFormula(rng *rand.Rand, ops []string, depth int) (f Formula) {
	if depth == 0 {
		return OfInput(rng.IntN(3))
	}
	op := Strict([]string{"AND", "OR", ops[rng.IntN(len(ops))]}[rng.IntN(3)])
	for range Arity(op) {
		f = append(f, someFormula(rng, ops, rng.IntN(depth))...)
	}
	return append(f, Step{Op: op})
}

func TestWhatAFormulaNeedsItCannotDoWithout(t *testing.T) {
	rng, values := rand.New(rand.NewPCG(1, 2)), []float64{null, 0, 1, -2, 0.5}
	ops := slices.DeleteFunc(slices.Sorted(maps.Keys(operators)), func(op string) bool { return op == WholeRemainder })
	inputs := [][]float64{{null}, nil, nil}
	for _, b := range values {
		for _, c := range values {
			inputs[1], inputs[2] = append(inputs[1], b), append(inputs[2], c)
		}
	}
	var needed int
	for range 20_000 {
		f := someFormula(rng, ops, 4)
		isNull, isUntrue := f.Needs(0)
		for _, v := range new(Evaluator).Append(nil, f, inputs, len(inputs[1])) {
			if !math.IsNaN(v) && (isNull || isUntrue && v != 0) {
				t.Fatalf("%v gives %v without its first input, but Needs says %v and %v", f, v, isNull, isUntrue)
			}
		}
		if isNull {
			needed++
		}
	}
	if needed < 2000 {
		t.Errorf("only %d formulas need their first input", needed)
	}
}
