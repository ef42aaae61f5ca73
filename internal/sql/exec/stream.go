package exec

import (
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// This file has the nodes that hold no rows.

func (r *run) values(n *tree.Values) source {
	rows := make([]*tuple, len(n.Rows))
	for i, exprs := range n.Rows {
		rows[i] = r.tuple(exprs)
	}
	return func(emit sink) error {
		for _, t := range rows {
			if err := t.compute(nil); err != nil {
				return err
			}
			if err := emit([]row{t.values}); err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *run) filter(n *tree.Filter) source {
	input, where := r.lookedUp(n)
	if input == nil {
		input = r.node(n.Input)
	}
	var beforehand []evaluator
	var selectors []selector
	for _, e := range where {
		if tree.Has[*tree.Column](e) {
			selectors = append(selectors, r.selector(e))
		} else {
			beforehand = append(beforehand, r.expr(e))
		}
	}
	return func(emit sink) error {
		if ok, err := passes(beforehand, nil); !ok {
			return err
		}
		return input(func(batch []row) error {
			var failure error
			for _, keep := range selectors {
				var err error
				if batch, err = keep(batch); err != nil {
					failure = err // of an earlier row than the last failure
				}
			}
			if err := emit(batch); err != nil {
				return err
			}
			return failure
		})
	}
}

// selector moves the rows that pass a condition to the front, and returns them. With an error, they are those before the row that failed.
type selector func([]row) ([]row, error)

func (r *run) selector(e tree.Expr) selector {
	if fast := plainSelector(e); fast != nil {
		return fast
	}
	test := withPlainComparison(e, r.expr(e))
	return func(batch []row) ([]row, error) {
		kept := batch[:0]
		for _, in := range batch {
			v, err := test(in)
			if err == nil {
				err = r.stopped()
			}
			if err != nil {
				return kept, err
			} else if v.Bool() {
				kept = append(kept, in)
			}
		}
		return kept, nil
	}
}

func (r *run) project(from tree.Node, exprs []tree.Expr) source {
	input, t, out := r.node(from), r.tuple(exprs), &output{run: r, width: len(exprs)}
	for _, c := range t.computed {
		out.computes(c.place, exprs[c.place].Type())
	}
	return func(emit sink) error {
		return input(func(batch []row) error {
			return out.fill(emit, func() (err error) {
				for i := 0; i < len(batch) && err == nil; i++ {
					if err = t.compute(batch[i]); err == nil {
						copy(out.next(), t.values)
						err = out.keep()
					}
				}
				return err
			})
		})
	}
}

// Codes for a negative LIMIT and OFFSET.
const (
	invalidLimit  value.Code = "2201W"
	invalidOffset value.Code = "2201X"
)

func (r *run) rowCount(e tree.Expr, otherwise int64, clause string, code value.Code) func() (int64, error) {
	if e == nil {
		e = &tree.Const{Of: value.Int8}
	}
	eval := r.expr(e)
	return func() (int64, error) {
		v, err := eval(nil)
		switch {
		case err != nil || v.IsNull():
			return otherwise, err
		case v.Int() < 0:
			return 0, value.Errorf(code, "%s must not be negative", clause)
		}
		return v.Int(), nil
	}
}

func (r *run) limit(n *tree.Limit) source {
	offsetOf, countOf := r.rowCount(n.Offset, 0, "OFFSET", invalidOffset), r.rowCount(n.Count, math.MaxInt64, "LIMIT", invalidLimit)
	var input source
	var needed int64
	if sort, ok := n.Input.(*tree.Sort); ok {
		input = r.sort(sort, &needed)
	} else {
		input = r.node(n.Input)
	}
	return func(emit sink) error {
		skip, err := offsetOf()
		if err != nil {
			return err
		}
		left, err := countOf()
		if err != nil || left == 0 {
			return err
		}
		needed = min(skip, math.MaxInt64-left) + left
		return until(input, func(batch []row) (bool, error) {
			skipped := min(skip, int64(len(batch)))
			taken := min(left, int64(len(batch))-skipped)
			skip, left = skip-skipped, left-taken
			return left > 0, emit(batch[skipped : skipped+taken])
		})
	}
}

func (r *run) expand(n *tree.Expand) source {
	input, out := r.node(n.Input), r.newOutput(n.Types())
	calls := make([]*expansion, len(n.Calls))
	for i, c := range n.Calls {
		calls[i] = &expansion{run: r, function: c.Func, args: r.tuple(c.Args), nulls: make(row, len(c.Func.Results()))}
	}
	expandRow := func(in row) error {
		for _, c := range calls {
			if err := c.open(in); err != nil {
				return err
			}
			defer c.close()
		}
		for ordinal := int64(1); ; ordinal++ {
			made, more := append(out.next()[:0], in...), false
			for _, c := range calls {
				values, ok, err := c.next()
				if err != nil {
					return err
				}
				made, more = append(made, values...), more || ok
			}
			if !more {
				return nil
			}
			if n.Ordinality {
				out.next()[len(made)] = value.NewInt(ordinal)
			}
			if err := out.keep(); err != nil {
				return err
			}
		}
	}
	return func(emit sink) error { return out.fill(emit, func() error { return eachRow(input, expandRow) }) }
}

func eachRow(input source, f func(row) error) error {
	return input(func(batch []row) error {
		for _, in := range batch {
			if err := f(in); err != nil {
				return err
			}
		}
		return nil
	})
}

// expansion reads one set-returning function row by row. After its last row, it has nulls.
type expansion struct {
	*run
	function *tree.Function
	args     *tuple
	nulls    row
	rows     tree.Rows
	batch    []row
}

func (e *expansion) open(in row) error {
	if err := e.args.compute(in); err != nil || !e.function.TakesNulls && hasNull(e.args.values) {
		return err
	}
	if e.function.Open == nil {
		return e.function.Refusal()
	}
	rows, err := e.function.Open(e.statement, e.settings, slices.Clone(e.args.values))
	if err != nil {
		return err
	}
	if err := e.lasting.take(streamBytes); err != nil {
		rows.Close()
		return err
	}
	e.rows = rows
	return nil
}

func (e *expansion) next() (_ row, ok bool, err error) {
	for len(e.batch) == 0 {
		if err = e.cancelled(); err != nil || e.rows == nil {
			return e.nulls, false, err
		}
		if e.batch, err = e.rows.Next(e.call); errors.Is(err, tree.ErrEnd) {
			e.close()
		} else if err != nil {
			return nil, false, err
		}
	}
	values := e.batch[0]
	e.batch = e.batch[1:]
	return values, true, nil
}

func (e *expansion) close() {
	if e.rows != nil {
		e.rows.Close()
		e.lasting.Give(streamBytes)
	}
	e.rows, e.batch = nil, nil
}
