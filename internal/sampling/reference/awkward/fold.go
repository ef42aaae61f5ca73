package awkward

import (
	"errors"
	"math"
	"math/big"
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

// FoldRange folds a range of whole series in one place. As in a cluster, their other points may settle a fold.Doubt.
// That rule is written anew here, group by group, but without its limit of a million points.
func FoldRange(spec fold.Spec, all []fold.Series, start, end int64) ([]fold.Row, error) {
	rows, err := FoldClipped(spec, all, start, end)
	if !isDoubt(err) {
		return rows, err
	}
	groupOf, sharingLabels := groupsOf(spec), map[string][]fold.Series{}
	var groups []series.Series
	for _, s := range all {
		group := groupOf(s.Series)
		sharingLabels[group.Device] = append(sharingLabels[group.Device], s)
		if len(spec.Fields) == 0 || slices.Contains(spec.Fields, s.Name) {
			groups = append(groups, group)
		}
	}
	slices.SortFunc(groups, series.Compare)
	for _, group := range slices.Compact(groups) {
		one := spec
		one.Fields = []string{group.Name}
		if err := judgeGroup(one, sharingLabels[group.Device], start, end); err != nil {
			return nil, err
		}
	}
	spec.Separate = true
	return FoldClipped(spec, all, start, end)
}

// judgeGroup returns the doubt of a range, unless one of three around it has none. Each is 33 times as long as the last.
func judgeGroup(spec fold.Spec, all []fold.Series, start, end int64) error {
	spec.Windows = chart.Windows{}
	_, doubt := FoldClipped(spec, all, start, end)
	if !isDoubt(doubt) {
		return doubt
	}
	from, to := big.NewInt(start), big.NewInt(end)
	for range 3 {
		more := new(big.Int).Sub(to, from)
		more.Mul(more, big.NewInt(16))
		if _, err := FoldClipped(spec, all, nearestTime(from.Sub(from, more)), nearestTime(to.Add(to, more))); !isDoubt(err) {
			return err
		}
	}
	return doubt
}

func nearestTime(t *big.Int) int64 {
	switch {
	case t.IsInt64():
		return t.Int64()
	case t.Sign() < 0:
		return math.MinInt64
	}
	return math.MaxInt64
}

// FoldClipped folds the points of a range, and looks at no others.
func FoldClipped(spec fold.Spec, all []fold.Series, start, end int64) ([]fold.Row, error) {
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

func isDoubt(err error) bool {
	_, is := errors.AsType[*fold.Doubt](err)
	return is
}

func groupsOf(spec fold.Spec) func(series.Series) series.Series {
	return chart.Reduction{Keep: spec.By, Others: chart.DropOthers}.Reducer()
}

// MayRefuse reports whether a fold of a range may be refused because its series could take turns. It owes nothing to the
// code that decides that: the fold must draw lines, and without a condition two series of a group must differ in their times.
func MayRefuse(spec fold.Spec, all []fold.Series, start, end int64) bool {
	if spec.Apart || !slices.ContainsFunc(spec.Reducers, func(r fold.Reducer) bool { return r.Op == fold.Integral || r.Op == "time_weighted_mean" }) {
		return false
	}
	groupOf, first := groupsOf(spec), map[series.Series][]int64{}
	for _, s := range all {
		t, _ := reference.Clip(s.T, s.V, start, end)
		if group := groupOf(s.Series); len(first[group]) == 0 {
			first[group] = t
		} else if len(t) > 0 && (len(spec.Where) > 0 || !slices.Equal(first[group], t)) {
			return true
		}
	}
	return false
}
