package influxql

import (
	"math"
	"slices"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// input is a column that formulas draw on. It is a tag, or a field that goes through a pipeline: a reducer of each window, which the
// store applies, then fill(), and then the stages. A raw field has none of those.
type input struct {
	text    string // as it was written
	name    string
	tag     bool
	reducer fold.Reducer
	per     []string // tags of top and bottom: each of their combinations gives one point at most
	untyped []string // those that are not written as tags
	stages  []stage
	// InfluxDB would have integers: from the reducer, and in the end.
	wholeWindows, whole bool
}

// allPoints is the reducer of stages that are applied to a raw field.
var allPoints = fold.Reducer{Op: fold.Earliest, Arg: math.MaxInt32}

// trait is how InfluxDB treats a reducer.
type trait struct {
	selects  bool // its value is a point, whose time it shows if it stands alone with no windows
	unfilled bool
	floats   bool // whatever its field's type
	alone    bool // it has several rows for a window, so no other function may stand beside it
	argument string
}

var reducers = map[fold.Op]trait{
	"count": {}, "sum": {}, fold.Spread: {}, fold.Mode: {}, fold.CountDistinct: {},
	"mean": {floats: true}, fold.Stddev: {floats: true}, fold.Median: {floats: true},
	"min": {selects: true}, "max": {selects: true}, "first": {selects: true}, "last": {selects: true},
	fold.Percentile: {selects: true, argument: ", and a percentage"},
	fold.Integral:   {unfilled: true, floats: true, argument: ", and optionally a unit such as 1h"},
	fold.Distinct:   {unfilled: true, alone: true},
	fold.Top:        {unfilled: true, alone: true, argument: ", any tags, and a number of points"},
	fold.Bottom:     {unfilled: true, alone: true, argument: ", any tags, and a number of points"},
}

func (in *input) counts() bool {
	return in.reducer.Op == "count" || in.reducer.Op == fold.CountDistinct
}

// hasOwnType reports whether InfluxDB knows the input's type even if it knows no such field.
func (in *input) hasOwnType() bool {
	return in.counts() || reducers[in.reducer.Op].floats || slices.ContainsFunc(in.stages, func(s stage) bool { return !s.keepsWhole })
}

// selectList is a SELECT list as formulas of its inputs.
type selectList struct {
	inputs    []input
	formulas  []formula.Formula
	functions int // how many inputs have one
	interval  interval
	integers  map[string]bool // among a subquery's columns
	whole     []bool          // of each formula
}

// isRaw reports whether a statement has no functions but mathematical ones.
func isRaw(st *ql.SelectStatement) bool {
	raw := true
	ql.WalkFunc(st.Fields, func(n ql.Node) {
		if c, ok := n.(*ql.Call); ok && !isMath(c) {
			raw = false
		}
	})
	return raw
}

func parseSelectList(st *ql.SelectStatement, windows interval, integers map[string]bool) (*selectList, error) {
	l, raw := &selectList{interval: windows, integers: integers}, isRaw(st)
	for _, f := range st.Fields {
		t, err := compile(f.Expr, func(e ql.Expr) (term, error) { return l.leaf(e, raw) })
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(t.Formula, func(s formula.Step) bool { return s.Op == formula.Input }) {
			return nil, refuse("SELECT %.200s names no field", f.Expr.String())
		}
		l.formulas, l.whole = append(l.formulas, t.Formula), append(l.whole, t.whole)
		if _, bare := f.Expr.(*ql.Call); bare && len(t.Formula) == 1 {
			for _, tag := range l.inputs[int(t.Formula[0].Number)].per {
				l.formulas = append(l.formulas, l.add(input{text: tag + "::tag", name: tag, tag: true}).Formula)
				l.whole = append(l.whole, false)
			}
		}
	}
	for _, in := range l.inputs {
		if reducers[in.reducer.Op].alone && l.functions > 1 {
			return nil, refuse("%s() gives several rows for a window, so it cannot stand beside another function", in.reducer.Op)
		}
	}
	if len(st.ColumnNames()) != 1+len(l.formulas) {
		return nil, refuse("top() and bottom() with tags cannot be inside another function")
	}
	return l, nil
}

func (l *selectList) leaf(e ql.Expr, raw bool) (term, error) {
	switch e := e.(type) {
	case *ql.VarRef:
		if !raw {
			return term{}, refuse("%s has no function, so it cannot stand beside one that has; a tag belongs in GROUP BY", e)
		}
		if e.Type == ql.Float || e.Type == ql.Tag {
			return l.add(input{text: e.String(), name: e.Val, tag: e.Type == ql.Tag, whole: l.integers[e.Val]}), nil
		}
	case *ql.Call:
		in, err := l.parseCall(e)
		if err != nil {
			return term{}, err
		}
		in.text = e.String()
		return l.add(in), nil
	}
	return term{}, refuse("SELECT %.200s is not supported", e.String())
}

func (l *selectList) add(in input) term {
	at := slices.IndexFunc(l.inputs, func(other input) bool { return other.text == in.text })
	if at < 0 {
		at, l.inputs = len(l.inputs), append(l.inputs, in)
		if in.reducer.Op != "" {
			l.functions++
		}
	}
	return inputTerm(at, in.whole)
}

func fieldOf(args []ql.Expr) (name string, ok bool) {
	if len(args) > 0 {
		if ref, isRef := args[0].(*ql.VarRef); isRef && ref.Type == ql.Float {
			return ref.Val, true
		}
	}
	return "", false
}

func (l *selectList) parseCall(c *ql.Call) (in input, err error) {
	if _, isStage := transforms[c.Name]; !isStage {
		return l.parseReducer(c)
	}
	name, ofField := fieldOf(c.Args)
	var inner *ql.Call
	if len(c.Args) > 0 {
		inner, _ = c.Args[0].(*ql.Call)
	}
	switch {
	case ofField && (l.interval.every == 0 || l.interval.inherited):
		in = input{name: name, reducer: allPoints, whole: l.integers[name]}
	case inner != nil && !isMath(inner) && l.interval.every > 0:
		if in, err = l.parseCall(inner); err != nil {
			return in, err
		}
	default:
		return in, refuse(`%.200s is not supported: %s takes a field, or with GROUP BY time() an aggregate such as mean("field")`, c.String(), c.Name)
	}
	next, err := parseStage(c, l.interval.every)
	in.stages, in.whole = append(in.stages, next), c.Name == "elapsed" || in.whole && next.keepsWhole
	return in, err
}

func (l *selectList) parseReducer(c *ql.Call) (input, error) {
	op, args := fold.Op(c.Name), c.Args
	how, known := reducers[op]
	if !known || op == fold.CountDistinct {
		return input{}, refuse("%.64s() is not supported here; for a sample, %s, with no aggregate beside it", c.Name, usage)
	}
	if op == "count" && len(args) == 1 {
		if inner, ok := args[0].(*ql.Call); ok && inner.Name == string(fold.Distinct) {
			op, args = fold.CountDistinct, inner.Args
		}
	}
	in := input{reducer: fold.Reducer{Op: op}}
	var ok bool
	if in.name, ok = fieldOf(args); ok {
		ok = in.takeArguments(args[1:])
	}
	if !ok {
		return in, refuse("%.200s is not supported: %s takes the name of one field%s", c.String(), c.Name, how.argument)
	}
	in.whole = in.counts() || l.integers[in.name] && !how.floats
	in.wholeWindows = in.whole
	return in, nil
}

// takeArguments reports whether those after the field suit the reducer.
func (in *input) takeArguments(args []ql.Expr) bool {
	var last ql.Expr
	if len(args) > 0 {
		last = args[len(args)-1]
	}
	switch r := &in.reducer; r.Op {
	case fold.Integral:
		unit, ok := unitOf(args, time.Second)
		r.Arg = float64(unit)
		return ok && r.Arg < math.MaxInt64
	case fold.Percentile:
		switch percent := last.(type) {
		case *ql.IntegerLiteral:
			r.Arg = float64(percent.Val)
		case *ql.NumberLiteral:
			r.Arg = percent.Val
		default:
			return false
		}
		return len(args) == 1
	case fold.Top, fold.Bottom:
		n, ok := last.(*ql.IntegerLiteral)
		for i := 0; ok && i < len(args)-1; i++ {
			var tag *ql.VarRef
			if tag, ok = args[i].(*ql.VarRef); ok {
				in.per = append(in.per, tag.Val)
			}
			if ok && tag.Type != ql.Tag {
				in.untyped = append(in.untyped, tag.Val)
			}
		}
		if ok {
			r.Arg = float64(min(n.Val, math.MaxInt32))
		}
		return r.Arg >= 1
	}
	return len(args) == 0
}

// unitOf reads arguments that are nothing, or one positive duration.
func unitOf(args []ql.Expr, usual time.Duration) (time.Duration, bool) {
	if len(args) == 0 {
		return usual, true
	}
	unit, ok := args[0].(*ql.DurationLiteral)
	if !ok {
		return 0, false
	}
	return unit.Val, len(args) == 1 && unit.Val > 0
}

// evaluate returns the list's columns, given those of its inputs.
func (l *selectList) evaluate(inputs []cells, rows int) []cells {
	columns := make([]cells, len(l.formulas))
	for i, f := range l.formulas {
		columns[i] = evaluate(f, inputs, rows)
	}
	return columns
}
