package awkward

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Fold returns reducers that go together, a grouping by some of the labels, and perhaps a condition that compares some of the
// fields with a value.
func Fold(rng *rand.Rand, windows chart.Windows, labels, fields []string, value float64) fold.Spec {
	spec := fold.Spec{Windows: windows, By: labels[:rng.IntN(len(labels)+1)], Apart: rng.IntN(4) == 0}
	spec.Reducers = fold.ReducersOf(Aggregation(rng, []int64{0}).Functions)
	if rng.IntN(3) == 0 {
		return spec
	}
	n := float64(1 + rng.IntN(5))
	spec.Reducers = append(spec.Reducers[:rng.IntN(2)], oneOf(rng,
		[]fold.Reducer{{Op: fold.Spread}},
		[]fold.Reducer{{Op: fold.Stddev}},
		[]fold.Reducer{{Op: fold.Integral, Arg: 1e9}, {Op: fold.Integral, Arg: 7}},
		fold.ReducersOf(chart.SetOf(chart.TimeWeightedMean)),
		[]fold.Reducer{{Op: fold.Median}, {Op: fold.Percentile, Arg: 100 * rng.Float64()}},
		[]fold.Reducer{{Op: fold.Mode}, {Op: fold.CountDistinct}},
		[]fold.Reducer{{Op: fold.Distinct}},
		[]fold.Reducer{{Op: fold.Rises}, {Op: "p10"}},
		[]fold.Reducer{{Op: oneOf(rng, fold.Top, fold.Bottom), Arg: n}},
		[]fold.Reducer{{Op: oneOf(rng, fold.Earliest, fold.Latest), Arg: oneOf(rng, n, 1e6)}},
	)...)
	spec.Untimed = n > 2
	if rng.IntN(2) == 0 {
		spec.Fields = fields[rng.IntN(len(fields)):]
		spec.Operands = []fold.Operand{{Field: oneOf(rng, fields...)}, {Selector: `{` + labels[0] + `=~".*[13]"}`}}
		spec.Where = formula.Formula{
			{Op: formula.Input}, {Op: formula.Number, Number: value}, {Op: oneOf(rng, "<", ">=", "!=")}, {Op: formula.Input, Number: 1}, {Op: "OR"},
		}
	}
	return spec
}

// SameRows reports whether two folds are equal bit for bit.
func SameRows(a, b []fold.Row) bool {
	return slices.EqualFunc(a, b, func(a, b fold.Row) bool {
		return a.Series == b.Series && slices.EqualFunc(a.Columns, b.Columns, func(a, b []fold.Value) bool {
			return slices.EqualFunc(a, b, func(a, b fold.Value) bool {
				return a.Window == b.Window && a.T == b.T && math.Float64bits(a.V) == math.Float64bits(b.V)
			})
		})
	})
}

// FoldRange folds the points of a range in one place.
func FoldRange(spec fold.Spec, all []fold.Series, start, end int64) ([]fold.Row, error) {
	plan, err := fold.NewPlan(&spec)
	if err != nil {
		return nil, err
	}
	clipped := slices.Clone(all)
	for i, s := range all {
		clipped[i].T, clipped[i].V = reference.Clip(s.T, s.V, start, end)
	}
	return fold.Local(plan, clipped)
}

// WithinBudget replaces an integral with a mean of the same lines, if those pass through very many windows.
func WithinBudget(spec fold.Spec, all []fold.Series, start, end int64) fold.Spec {
	const mostWindows = 20_000
	first, last := end, start
	for _, s := range all {
		if len(s.T) > 0 {
			first, last = min(first, s.T[0]), max(last, s.T[len(s.T)-1])
		}
	}
	if first, last = max(first, start), min(last, end); first >= last || spec.Touched(first, last, mostWindows) < mostWindows {
		return spec
	}
	spec.Reducers = slices.Clone(spec.Reducers)
	for i, r := range spec.Reducers {
		if r.Op == fold.Integral {
			spec.Reducers[i] = fold.Reducer{Op: "time_weighted_mean"}
		}
	}
	return spec
}

// IsMergedTotal reports whether a fold adds up series in a way that needs them to be separate devices.
func IsMergedTotal(spec fold.Spec) bool {
	return !spec.Apart && slices.ContainsFunc(spec.Reducers, func(r fold.Reducer) bool {
		return r.Op == fold.Integral || r.Op == fold.Increase || r.Op == "time_weighted_mean"
	})
}

// IsRefused reports whether the labels that name devices forbid a fold of a range. all has every series of its names.
func IsRefused(spec fold.Spec, labels []string, all []fold.Series, start, end int64) bool {
	if !IsMergedTotal(spec) {
		return false
	}
	groupOf := chart.Reduction{Keep: spec.By, Others: chart.DropOthers}.Reducer()
	var seen []series.Series
	for _, s := range all {
		if t, _ := reference.Clip(s.T, s.V, start, end); len(t) == 0 || len(spec.Fields) > 0 && !slices.Contains(spec.Fields, s.Name) {
			continue
		}
		for _, other := range seen {
			if reference.Twins(labels, s.Series, other) || groupOf(s.Series) == groupOf(other) && !reference.SeparateDevices(labels, s.Series, other) {
				return true
			}
		}
		seen = append(seen, s.Series)
	}
	return false
}
