package plan

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Input is a column that formulas draw on. It is a tag, or a field that goes through a pipeline: a reducer of each window, which the
// store applies, then fill(), and then the stages. A raw field has none of those.
type Input struct {
	Text    string // as it was written
	Name    string
	Tag     bool
	Reducer fold.Reducer
	Per     []string // tags of top and bottom: each of their combinations gives one point at most
	Untyped []string // those that are not written as tags
	Stages  []Stage
	// InfluxDB would have integers: from the reducer, and in the end.
	WholeWindows, Whole bool

	textInput int // if not zero, the place of the same input for the field's text: see Session.AddText
}

// AllPoints is the reducer of stages that are applied to a raw field.
var AllPoints = fold.Reducer{Op: fold.Earliest, Arg: math.MaxInt32}

// Trait is how InfluxDB treats a reducer.
type Trait struct {
	selects  bool // its value is a point, whose time it shows if it stands alone with no windows
	unfilled bool
	Floats   bool // whatever its field's type
	Alone    bool // it has several rows for a window, so no other function may stand beside it
	Argument string
}

// Reducers has those that an Input may have.
var Reducers = map[fold.Op]Trait{
	"count": {}, "sum": {}, fold.Spread: {}, fold.Mode: {}, fold.CountDistinct: {},
	"mean": {Floats: true}, fold.Stddev: {Floats: true}, fold.Median: {Floats: true},
	"min": {selects: true}, "max": {selects: true}, "first": {selects: true}, "last": {selects: true},
	fold.Percentile: {selects: true, Argument: ", and a percentage"},
	fold.Integral:   {unfilled: true, Floats: true, Argument: ", and optionally a unit such as 1h"},
	fold.Distinct:   {unfilled: true, Alone: true},
	fold.Top:        {unfilled: true, Alone: true, Argument: ", any tags, and a number of points"},
	fold.Bottom:     {unfilled: true, Alone: true, Argument: ", any tags, and a number of points"},
}

// Counts reports whether an empty window gives it 0.
func (in *Input) Counts() bool {
	return in.Reducer.Op == "count" || in.Reducer.Op == fold.CountDistinct
}

// hasOwnType reports whether InfluxDB knows the input's type even if it knows no such field.
func (in *Input) hasOwnType() bool {
	return in.Counts() || Reducers[in.Reducer.Op].Floats || slices.ContainsFunc(in.Stages, func(s Stage) bool { return !s.KeepsWhole })
}

// Outputs is a SELECT list as formulas of its inputs.
type Outputs struct {
	Inputs    []Input
	Formulas  []formula.Formula
	Functions int      // how many inputs have one
	Columns   []string // the name of the time, and then of each formula
}

// evaluate returns the list's columns, given those of its inputs.
func (l *Outputs) evaluate(inputs []Cells, rows int) []Cells {
	columns := make([]Cells, len(l.Formulas))
	for i, f := range l.Formulas {
		columns[i] = evaluate(f, inputs, rows)
	}
	return columns
}

// evaluate returns a formula's column. Tags and values beyond float64 count as null.
func evaluate(f formula.Formula, inputs []Cells, rows int) Cells {
	if len(f) == 1 {
		return inputs[int(f[0].Number)]
	}
	columns := make([][]float64, len(inputs))
	for _, step := range f {
		if at := int(step.Number); step.Op == formula.Input && columns[at] == nil {
			columns[at] = inputs[at].V
			for i, v := range columns[at] {
				if math.IsInf(v, 0) {
					columns[at][i] = math.NaN()
				}
			}
			if columns[at] == nil {
				columns[at] = nulls(1)
			}
		}
	}
	return Cells{V: new(formula.Evaluator).Append(make([]float64, 0, rows), f, columns, rows)}
}

func nulls(n int) []float64 { return slices.Repeat([]float64{math.NaN()}, n) }

// GivesText reports whether its values are those of a field's text.
func (in *Input) GivesText() bool {
	return series.IsText(in.Name) && !in.Counts() && len(in.Stages) == 0
}

// GivesText reports whether those of a formula are.
func (l *Outputs) GivesText(column int) bool {
	f := l.Formulas[column]
	return len(f) == 1 && l.Inputs[int(f[0].Number)].GivesText()
}
