// Package derived draws questions about derived series, held values and bins, and judges their answers by the raw points of the
// same snapshot. The gateway's tests, the simulation and the history check all use it.
package derived

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

// Kind is what a Question asks for.
type Kind string

// The kinds.
const (
	Chart     Kind = "derived charts"
	Aggregate Kind = "derived aggregates"
	Held      Kind = "held aggregates"
	Bins      Kind = "bins"
	States    Kind = "states"
	Durations Kind = "durations"
	Export    Kind = "derived exports"
	Energy    Kind = "derived energies"
	Increase  Kind = "derived increases"
)

// Kinds lists them all.
var Kinds = []Kind{Chart, Aggregate, Held, Bins, States, Durations, Export, Energy, Increase}

// recipe is a formula of the inputs a, b and c and of a number k, as text and as plain Go. An input that holds no value is NaN.
type recipe struct {
	inputs, named int // those that Expr names come first
	expr, where   string
	value         func(a, b, c, k float64) float64
	holds         func(a, b, c, k float64) bool
}

var recipes = []recipe{
	{1, 1, "$a", "", func(a, _, _, _ float64) float64 { return a }, nil},
	{1, 1, "$a > $k", "", func(a, _, _, k float64) float64 { return truth(a > k) }, nil},
	{1, 1, "$a", "$a < $k", func(a, _, _, _ float64) float64 { return a }, func(a, _, _, k float64) bool { return a < k }},
	{1, 1, "$a & 6", "", func(a, _, _, _ float64) float64 { return twoBits(a) }, nil},
	{2, 2, "$a - $b", "", func(a, b, _, _ float64) float64 { return a - b }, nil},
	{2, 2, "$a / $b", "", func(a, b, _, _ float64) float64 { return a / b }, nil},
	{2, 1, "$a", "$b >= $k", func(a, _, _, _ float64) float64 { return a }, func(_, b, _, k float64) bool { return b >= k }},
	{2, 1, "sqrt($a)", "$b != $k", func(a, _, _, _ float64) float64 { return math.Sqrt(a) }, func(_, b, _, k float64) bool { return b < k || b > k }},
	{3, 3, "$a * $b + $c", "", func(a, b, c, _ float64) float64 { return float64(a*b) + c }, nil},
	{
		3, 2, "$a + $b", "$c <= $k OR $a > $b AND $c > 0",
		func(a, b, _, _ float64) float64 { return a + b }, func(a, b, c, k float64) bool { return c <= k || a > b && c > 0 },
	},
	{2, 2, "$a > $k OR $b > $k", "", func(a, b, _, k float64) float64 { return decided(1, a > k || b > k, a, b) }, nil},
	{2, 2, "$a >= $k AND $b >= $k", "", func(a, b, _, k float64) float64 { return decided(0, a < k || b < k, a, b) }, nil},
	{3, 1, "$a", "$b > $k OR $c <= $k", func(a, _, _, _ float64) float64 { return a }, func(_, b, c, k float64) bool { return b > k || c <= k }},
	{2, 1, "$a", "$b >= $k AND $a <= $b", func(a, _, _, _ float64) float64 { return a }, func(a, b, _, k float64) bool { return b >= k && a <= b }},
	{1, 1, "$a = 'RUN'", "", func(a, _, _, _ float64) float64 { return a }, nil},
	{2, 1, "$a", "$b = 'RUN'", func(a, _, _, _ float64) float64 { return a }, func(_, b, _, _ float64) bool { return b == 1 }},
	{2, 2, "$a > $k OR $b = 'RUN'", "", func(a, b, _, k float64) float64 { return decided(1, a > k || b == 1, a, b) }, nil},
}

// numberRecipes is how many come before those whose last input is text.
const numberRecipes = 14

// decided returns the result of an AND or an OR of tests of a and b: that which one side can give by itself, if one does.
func decided(result float64, byOneSide bool, a, b float64) float64 {
	switch {
	case byOneSide:
		return result
	case math.IsNaN(a) || math.IsNaN(b):
		return math.NaN()
	}
	return 1 - result
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

// twoBits returns x & 6.
func twoBits(x float64) float64 {
	if x != math.Floor(x) {
		return math.NaN()
	}
	return 2 * math.Floor(math.Mod(math.Mod(x, 8)+8, 8)/2)
}

// Question is one request.
type Question struct {
	Kind       Kind
	Start, End int64

	// The series are Fields[0] as it is stored, or else a recipe of the Fields.
	Stored    bool
	Kinds     series.Kinds // of those that are stored
	Metadata  *cluster.Metadata
	Devices   string // a selector that matches all of the raw points
	Recipe    int
	Fields    [3]string
	With      series.Series // if not zero, it is the recipe's last input
	K         float64
	InputHold int64
	OwnHolds  map[string]int64 // for some of Names, in place of InputHold

	Method           chart.Method
	Points           int
	Grid, Neighbours bool
	Gaps             int64

	Every, Hold, MinLength int64
	Width                  float64 // of the bins of Fields[2]
	// A question of the kind Held may also ask for the Coverage, or for only that of all its devices Merged.
	Coverage, Merged bool

	Spared map[series.Series][]chart.Point // see LearnSpared
	stops  map[series.Series][]int64

	BeforeVersion8 bool // see GoesBy
}

const derivedName = "made"

// New makes up a question that has something to do with some raw points. It reports false if there are none.
func New(rng *rand.Rand, devices string, raw []chart.Line) (*Question, bool) {
	raw = slices.DeleteFunc(slices.Clone(raw), func(l chart.Line) bool { return len(l.T) == 0 })
	if len(raw) == 0 {
		return nil, false
	}
	line := oneOf(rng, raw...)
	req := awkward.Request(rng, line.T)
	q := &Question{
		Kind: oneOf(rng, oneOf(rng, Kinds...), oneOf(rng, Kinds...), Chart), Start: req.Start, End: req.End, Devices: devices,
		Recipe: rng.IntN(numberRecipes), Method: req.Method, Points: min(req.Points, 1<<16), Gaps: req.GapNanos, Neighbours: rng.IntN(3) == 0,
	}
	q.Grid = q.Method != chart.LTTB && q.Points > 4 && rng.IntN(2) == 0
	q.Stored = !slices.Contains([]Kind{Chart, Aggregate, Export, Energy, Increase}, q.Kind) && rng.IntN(3) == 0
	length := func() int64 { // about that between some points
		i := rng.IntN(len(line.T))
		return max(1, line.T[min(i+1+rng.IntN(3), len(line.T)-1)]-line.T[i]+rng.Int64N(3)-1)
	}
	q.InputHold, q.Hold, q.MinLength = oneOf(rng, 0, length()), oneOf(rng, 0, length()), oneOf(rng, 0, length())
	inputs := [3]chart.Line{line, oneOf(rng, raw...), oneOf(rng, raw...)}
	for i, in := range inputs {
		q.Fields[i] = in.Series.Name
	}
	last := inputs[recipes[q.Recipe].inputs-1]
	if q.K = oneOf(rng, last.V...); rng.IntN(3) == 0 {
		q.With = last.Series
	}
	if windows := uint64(2 + rng.IntN(40)); q.Kind == Durations || rng.IntN(3) > 0 {
		q.Every = int64(uint64(q.End-q.Start)/windows) | 1
	}
	q.Width = oneOf(rng, 0.5, 3, 0.001)
	for _, l := range raw { // no bin may pass int64
		q.Width = max(q.Width, slices.Max(l.V)*0x1p-60, slices.Min(l.V)*-0x1p-60)
	}
	return q, true
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// Names returns what the formulas call each of the recipe's inputs.
func (q *Question) Names() []string {
	names := slices.Clone(q.Fields[:recipes[q.Recipe].inputs])
	if len(q.with()) > 0 {
		names[len(names)-1] = "other"
	}
	return names
}

// text spells one of the recipe's formulas.
func (q *Question) text(formula string) string {
	var names []string
	for i, name := range q.Names() {
		names = append(names, "$"+"abc"[i:i+1], strconv.Quote(name))
	}
	k := strconv.FormatFloat(q.K, 'f', -1, 64)
	if !strings.Contains(k, ".") {
		k += ".0"
	}
	return strings.NewReplacer(append(names, "$k", k)...).Replace(formula)
}

func (q *Question) with() map[string]string {
	if q.With.Name == "" {
		return nil
	}
	return map[string]string{"other": q.With.String()}
}

func (q *Question) selector() string {
	text, _ := selector.Fields(q.Devices, q.Fields[:1])
	return text
}

func (q *Question) functions() chart.Functions {
	functions := chart.AllFunctions
	switch {
	case q.Merged:
		return chart.SetOf(chart.Coverage)
	case q.Kind == Energy:
		return chart.SetOf(chart.Energy)
	case q.Kind == Increase:
		return chart.SetOf(chart.Count, chart.Max, chart.Increase)
	case q.Kinds != series.OnlyNumbers:
		functions = chart.SetOf(chart.Count, chart.First, chart.Last)
	case q.Kind == Held:
		functions |= chart.SetOf(chart.TimeWeightedMean)
	}
	if q.Coverage {
		functions |= chart.SetOf(chart.Coverage)
	}
	return functions
}
