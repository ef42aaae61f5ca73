package influxql

import (
	"math"
	"slices"
	"strconv"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/chart"
)

// spread is the one function that the store lacks.
const spread = "spread"

// input is a column that formulas draw on: a function of a field, or with no function the field's points or a tag.
type input struct {
	function, name string
	tag            bool
}

// needs returns what the store must work out for the input.
func (in input) needs() chart.Functions {
	f, ok := chart.ParseFunction(in.function)
	switch {
	case !ok:
		return chart.SetOf(chart.Min, chart.Max)
	case f == chart.Mean:
		return chart.SetOf(chart.Sum, chart.Count)
	}
	return chart.SetOf(f)
}

// selectList is a SELECT list as formulas, whose variables are named by their place in inputs.
type selectList struct {
	inputs   []input
	formulas []ql.Expr
}

func parseSelectList(st *ql.SelectStatement) (*selectList, error) {
	l := new(selectList)
	for _, f := range st.Fields {
		formula, err := l.add(f.Expr, st.IsRawQuery)
		if err != nil {
			return nil, err
		}
		if len(ql.ExprNames(formula)) == 0 {
			return nil, refuse("SELECT %.200s names no field", f.Expr.String())
		}
		l.formulas = append(l.formulas, formula)
	}
	return l, nil
}

func (l *selectList) add(e ql.Expr, raw bool) (ql.Expr, error) {
	switch e := e.(type) {
	case *ql.NumberLiteral, *ql.IntegerLiteral:
		return e, nil
	case *ql.ParenExpr:
		return l.add(e.Expr, raw)
	case *ql.BinaryExpr:
		if !slices.Contains([]ql.Token{ql.ADD, ql.SUB, ql.MUL, ql.DIV, ql.MOD}, e.Op) {
			return nil, refuse("the operator %s is not supported in SELECT: use +, -, *, / or %%", e.Op)
		}
		left, err := l.add(e.LHS, raw)
		if err != nil {
			return nil, err
		}
		right, err := l.add(e.RHS, raw)
		return &ql.BinaryExpr{Op: e.Op, LHS: left, RHS: right}, err
	case *ql.VarRef:
		if !raw {
			return nil, refuse("%s has no function, so it cannot stand beside one that has; a tag belongs in GROUP BY", e)
		}
		if e.Type == ql.Float || e.Type == ql.Tag {
			return l.variable(input{name: e.Val, tag: e.Type == ql.Tag}), nil
		}
	case *ql.Call:
		if _, ok := chart.ParseFunction(e.Name); !ok && e.Name != spread {
			return nil, refuse("%s() is not supported here: the aggregates are count, sum, mean, min, max, first, last and spread; "+
				"for a sample, %s, with no arithmetic or aggregate beside it", e.Name, usage)
		}
		if len(e.Args) == 1 {
			if ref, ok := e.Args[0].(*ql.VarRef); ok && ref.Type == ql.Float {
				return l.variable(input{function: e.Name, name: ref.Val}), nil
			}
		}
		return nil, refuse("%.200s is not supported: %s takes the name of one field", e.String(), e.Name)
	}
	return nil, refuse("SELECT %.200s is not supported", e.String())
}

func (l *selectList) variable(in input) ql.Expr {
	at := slices.Index(l.inputs, in)
	if at < 0 {
		at, l.inputs = len(l.inputs), append(l.inputs, in)
	}
	return &ql.VarRef{Val: strconv.Itoa(at)}
}

// evaluate returns the list's columns, given those of its inputs.
func (l *selectList) evaluate(inputs []cells, rows int) []cells {
	columns := make([]cells, len(l.formulas))
	values := &rowValues{list: l, inputs: inputs}
	eval := ql.ValuerEval{Valuer: values, IntegerFloatDivision: true}
	for i, formula := range l.formulas {
		if ref, ok := formula.(*ql.VarRef); ok {
			at, _ := strconv.Atoi(ref.Val)
			columns[i] = inputs[at]
			continue
		}
		columns[i].v = nulls(rows)
		for values.row = 0; values.row < rows; values.row++ {
			switch v := eval.Eval(formula).(type) {
			case float64:
				columns[i].v[values.row] = v
			case int64:
				columns[i].v[values.row] = float64(v)
			}
		}
	}
	return columns
}

// rowValues gives the library's evaluator the inputs of one row, typed as InfluxDB has them.
type rowValues struct {
	list   *selectList
	inputs []cells
	row    int
}

func (r *rowValues) Value(variable string) (any, bool) {
	at, _ := strconv.Atoi(variable)
	switch in, v := r.list.inputs[at], r.inputs[at].v; {
	case in.tag || math.IsNaN(v[r.row]):
		return nil, true
	case in.function == chart.Count.String() && math.Abs(v[r.row]) < 1<<63: // fill() can pass that, where processors convert differently
		return int64(v[r.row]), true
	default:
		return v[r.row], true
	}
}

func nulls(n int) []float64 { return slices.Repeat([]float64{math.NaN()}, n) }
