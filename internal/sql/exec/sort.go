package exec

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// order compares rows by some of their columns.
type order []orderKey

type orderKey struct {
	column     int
	compare    func(a, b value.Value) int
	sign, null int // the sign of the comparison, and where a null comes
}

func orderKeyOf(column int, key tree.SortKey) orderKey {
	return orderKey{column, value.Comparer(key.Expr.Type()), 1 - 2*count(key.Desc), 1 - 2*count(key.NullsFirst)}
}

func (o order) compare(x, y row) int {
	for i := range o {
		k := &o[i]
		a, b := x[k.column], y[k.column]
		var c int
		if a.IsNull() || b.IsNull() {
			c = k.null * (count(a.IsNull()) - count(b.IsNull()))
		} else {
			c = k.sign * k.compare(a, b)
		}
		if c != 0 {
			return c
		}
	}
	return 0
}

// ordered returns the rows of n, with a further column for each key that is not one already, and their order.
func (r *run) ordered(n tree.Node, keys []tree.SortKey) (source, order) {
	columns := columnsOf(n.Types())
	width := len(columns)
	var o order
	for _, key := range keys {
		if c, ok := key.Expr.(*tree.Column); ok {
			o = append(o, orderKeyOf(c.Index, key))
		} else {
			o, columns = append(o, orderKeyOf(len(columns), key)), append(columns, key.Expr)
		}
	}
	if len(columns) == width {
		return r.node(n), o
	}
	return r.project(n, columns), o
}

// sortRows leaves equal rows in no particular order, as PostgreSQL does.
func (r *run) sortRows(rows []row, o order) (err error) {
	slices.SortFunc(rows, func(x, y row) int {
		if err == nil {
			err = r.worked(1)
		}
		if err != nil {
			return 0
		}
		return o.compare(x, y)
	})
	return err
}

// sort keeps only the first *needed rows, unless that is nil.
func (r *run) sort(n *tree.Sort, needed *int64) source {
	input, o := r.ordered(n.Input, n.Keys)
	width := len(n.Types())
	return func(emit sink) error {
		kept := &store{account: r.newAccount()}
		defer func() { kept.close() }()
		var worst row // of the needed rows so far, once there are enough
		err := input(func(batch []row) error {
			for _, in := range batch {
				if worst != nil && o.compare(in, worst) >= 0 {
					continue
				}
				if err := kept.add(in); err != nil {
					return err
				}
			}
			if needed == nil || int64(len(kept.rows))/2 < *needed {
				return nil
			}
			if err := r.sortRows(kept.rows, o); err != nil {
				return err
			}
			best := kept.rows[:*needed]
			kept.close()
			kept, worst = &store{account: kept.account}, slices.Clone(best[len(best)-1])
			return kept.addAll(best)
		})
		if err == nil {
			err = r.sortRows(kept.rows, o)
		}
		if err != nil {
			return err
		}
		for i, in := range kept.rows {
			kept.rows[i] = in[:width]
		}
		return r.emitAll(kept.rows, emit)
	}
}
