package influxql

import (
	"cmp"
	"math"
	"slices"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/plan"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// selectList is a SELECT list that is being compiled.
type selectList struct {
	plan.Outputs
	interval plan.Interval
	integers map[string]bool // among a subquery's columns
	whole    []bool          // of each formula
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

func parseSelectList(st *ql.SelectStatement, windows plan.Interval, integers map[string]bool) (*selectList, error) {
	l, raw := &selectList{interval: windows, integers: integers}, isRaw(st)
	for _, f := range st.Fields {
		t, err := compile(f.Expr, func(e ql.Expr) (term, error) { return l.leaf(e, raw) })
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(t.Formula, func(s formula.Step) bool { return s.Op == formula.Input }) {
			return nil, refuse("SELECT %.200s names no field", f.Expr.String())
		}
		if len(t.Formula) > 1 && slices.ContainsFunc(t.Formula, func(s formula.Step) bool { return s.Op == formula.Input && l.Inputs[int(s.Number)].GivesText() }) {
			return nil, refuse("SELECT %.200s is not supported: text has no arithmetic", f.Expr.String())
		}
		l.Formulas, l.whole = append(l.Formulas, t.Formula), append(l.whole, t.whole)
		if _, bare := f.Expr.(*ql.Call); bare && len(t.Formula) == 1 {
			for _, tag := range l.Inputs[int(t.Formula[0].Number)].Per {
				l.Formulas = append(l.Formulas, l.add(plan.Input{Text: tag + "::tag", Name: tag, Tag: true}).Formula)
				l.whole = append(l.whole, false)
			}
		}
	}
	for _, in := range l.Inputs {
		if plan.Reducers[in.Reducer.Op].Alone && l.Functions > 1 {
			return nil, refuse("%s() gives several rows for a window, so it cannot stand beside another function", in.Reducer.Op)
		}
	}
	if l.Columns = st.ColumnNames(); len(l.Columns) != 1+len(l.Formulas) {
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
		if e.Type == ql.String {
			return l.add(plan.Input{Text: e.String(), Name: e.Val + series.TextMark}), nil
		}
		if e.Type == ql.Float || e.Type == ql.Tag {
			return l.add(plan.Input{Text: e.String(), Name: e.Val, Tag: e.Type == ql.Tag, Whole: l.integers[e.Val]}), nil
		}
	case *ql.Call:
		in, err := l.parseCall(e)
		if err != nil {
			return term{}, err
		}
		if series.IsText(in.Name) && !suitsText(e) {
			return term{}, refuse("%.200s is not supported: text has only count, first, last, mode, distinct and elapsed", e.String())
		}
		in.Text = e.String()
		return l.add(in), nil
	}
	return term{}, refuse("SELECT %.200s is not supported", e.String())
}

func (l *selectList) add(in plan.Input) term {
	at := slices.IndexFunc(l.Inputs, func(other plan.Input) bool { return other.Text == in.Text })
	if at < 0 {
		at, l.Inputs = len(l.Inputs), append(l.Inputs, in)
		if in.Reducer.Op != "" {
			l.Functions++
		}
	}
	return inputTerm(at, in.Whole)
}

func fieldOf(args []ql.Expr) (name string, ok bool) {
	if len(args) > 0 {
		if ref, isRef := args[0].(*ql.VarRef); isRef && ref.Type == ql.Float {
			return ref.Val, true
		} else if isRef && ref.Type == ql.String {
			return ref.Val + series.TextMark, true
		}
	}
	return "", false
}

func (l *selectList) parseCall(c *ql.Call) (in plan.Input, err error) {
	if _, isStage := plan.Transforms[c.Name]; !isStage {
		return l.parseReducer(c)
	}
	name, ofField := fieldOf(c.Args)
	var inner *ql.Call
	if len(c.Args) > 0 {
		inner, _ = c.Args[0].(*ql.Call)
	}
	switch {
	case ofField && (l.interval.Every == 0 || l.interval.Inherited):
		in = plan.Input{Name: name, Reducer: plan.AllPoints, Whole: l.integers[name]}
	case inner != nil && !isMath(inner) && l.interval.Every > 0:
		if in, err = l.parseCall(inner); err != nil {
			return in, err
		}
	default:
		return in, refuse(`%.200s is not supported: %s takes a field, or with GROUP BY time() an aggregate such as mean("field")`, c.String(), c.Name)
	}
	next, err := parseStage(c, l.interval.Every)
	in.Stages, in.Whole = append(in.Stages, next), c.Name == "elapsed" || in.Whole && next.KeepsWhole
	return in, err
}

func (l *selectList) parseReducer(c *ql.Call) (plan.Input, error) {
	op, args := fold.Op(c.Name), c.Args
	how, known := plan.Reducers[op]
	if !known || op == fold.CountDistinct {
		return plan.Input{}, refuse("%.64s() is not supported here; for a sample, %s, with no aggregate beside it", c.Name, plan.Usage)
	}
	if op == "count" && len(args) == 1 {
		if inner, ok := args[0].(*ql.Call); ok && inner.Name == string(fold.Distinct) {
			op, args = fold.CountDistinct, inner.Args
		}
	}
	in := plan.Input{Reducer: fold.Reducer{Op: op}}
	var ok bool
	if in.Name, ok = fieldOf(args); ok {
		ok = takeArguments(&in, args[1:])
	}
	if !ok {
		return in, refuse("%.200s is not supported: %s takes the name of one field%s", c.String(), c.Name, how.Argument)
	}
	in.Whole = in.Counts() || l.integers[in.Name] && !how.Floats
	in.WholeWindows = in.Whole
	return in, nil
}

// takeArguments reports whether those after the field suit the reducer.
func takeArguments(in *plan.Input, args []ql.Expr) bool {
	var last ql.Expr
	if len(args) > 0 {
		last = args[len(args)-1]
	}
	switch r := &in.Reducer; r.Op {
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
				in.Per = append(in.Per, tag.Val)
			}
			if ok && tag.Type != ql.Tag {
				in.Untyped = append(in.Untyped, tag.Val)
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

func parseStage(c *ql.Call, every time.Duration) (plan.Stage, error) {
	s, args := plan.Stage{Transform: plan.Transforms[c.Name]}, c.Args[1:]
	ok, want := len(args) == 0, "no second argument"
	switch s.Takes {
	case plan.PerWindow, plan.PerNano:
		unit := time.Nanosecond
		if s.Takes == plan.PerWindow {
			unit = cmp.Or(every, time.Second)
		}
		unit, ok = unitOf(args, unit)
		s.Argument, want = int64(unit), "a unit such as 1s for its second argument, or none"
	case plan.SomeValues:
		if len(args) == 1 {
			if n, isNumber := args[0].(*ql.IntegerLiteral); isNumber {
				s.Argument = n.Val
			}
		}
		ok, want = s.Argument > 1, "a number of values, of at least 2, for its second argument"
	}
	if !ok {
		return s, refuse("%.200s is not supported: %s takes %s", c.String(), c.Name, want)
	}
	return s, nil
}
