package function

import (
	"cmp"
	"context"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

type opener = func(ctx context.Context, s *value.Settings, args []value.Value) (tree.Rows, error)

func (t table) addSetReturning(name string, result value.Type, open opener, params ...value.Type) {
	t.add(name, result, nil, params...).with(func(f *tree.Function) { f.Kind, f.Open = tree.SetReturning, open })
}

func (t table) addSeries() {
	const name = "generate_series"
	for _, of := range []value.Type{value.Int4, value.Int8} {
		open := series(of, value.NewInt(1), func(step value.Value) int { return cmp.Compare(step.Int(), 0) },
			func(_ *value.Settings, at, step value.Value) (value.Value, error) {
				if next, ok := add64(at.Int(), step.Int()); ok {
					return value.NewInt(next), nil
				}
				return value.Null, nil
			})
		t.addSetReturning(name, of, open, of, of)
		t.addSetReturning(name, of, open, of, of, of)
	}
	open := series(value.Numeric, scaledInteger(1, 0), func(step value.Value) int { return step.Numeric().Sign() },
		func(_ *value.Settings, at, step value.Value) (value.Value, error) {
			return decimalOf(at).plus(decimalOf(step)).value()
		})
	t.addSetReturning(name, value.Numeric, open, value.Numeric, value.Numeric)
	t.addSetReturning(name, value.Numeric, open, value.Numeric, value.Numeric, value.Numeric)
	for _, of := range []value.Type{value.Timestamp, value.Timestamptz} {
		t.addSetReturning(name, of, series(of, value.Null, spanSign, func(s *value.Settings, at, step value.Value) (value.Value, error) {
			return addSpan(at.Int(), step.Interval(), zoneFor(of, s))
		}), of, of, value.Interval)
	}
}

func spanSign(span value.Value) int {
	return value.Compare(value.Interval, span, value.NewInterval(value.Span{}))
}

// series steps from the first argument to the second. An advance to null ends it.
func series(of value.Type, usualStep value.Value, signOf func(step value.Value) int,
	advance func(s *value.Settings, at, step value.Value) (value.Value, error),
) opener {
	compare := value.Comparer(of)
	return func(_ context.Context, s *value.Settings, a []value.Value) (tree.Rows, error) {
		at, last, step := a[0], a[1], usualStep
		if len(a) == 3 {
			step = a[2]
		}
		sign := signOf(step)
		if sign == 0 {
			return nil, value.Errorf(invalidParameter, "step size cannot equal zero")
		}
		return &generated{next: func() (v value.Value, ok bool, err error) {
			if v = at; v.IsNull() || sign*compare(v, last) > 0 {
				return v, false, nil
			}
			at, err = advance(s, at, step)
			return v, true, err
		}}, nil
	}
}

func counted(n int, at func(int) value.Value) tree.Rows {
	i := -1
	return &generated{next: func() (value.Value, bool, error) {
		if i++; i >= n {
			return value.Null, false, nil
		}
		return at(i), true, nil
	}}
}

// generated has rows of one column.
type generated struct {
	next   func() (_ value.Value, ok bool, _ error)
	values []value.Value
	rows   [][]value.Value
}

func (g *generated) Next(context.Context) ([][]value.Value, error) {
	const batchRows = 1024
	g.values, g.rows = g.values[:0], g.rows[:0]
	for len(g.values) < batchRows {
		v, ok, err := g.next()
		if err != nil {
			return nil, err
		}
		if !ok {
			break
		}
		g.values = append(g.values, v)
	}
	if len(g.values) == 0 {
		return nil, tree.ErrEnd
	}
	for i := range g.values {
		g.rows = append(g.rows, g.values[i:i+1])
	}
	return g.rows, nil
}

func (*generated) Close() {}
