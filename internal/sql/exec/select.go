package exec

import (
	"math"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// plainSelector returns a loop without calls for the commonest conditions: that a column is not null,
// or how a number or a time compares with a constant. For any other it returns nil.
func plainSelector(e tree.Expr) selector {
	c, ok := e.(*tree.Call)
	if !ok || len(c.Args) == 0 {
		return nil
	}
	column, isColumn := c.Args[0].(*tree.Column)
	if isColumn && c.Func.Name == tree.IsNotNull {
		return func(batch []row) ([]row, error) {
			return selectBy(batch, column.Index, value.Value.Int, 0, [3]bool{true, true, true}), nil
		}
	}
	outcomes, ok := function.Outcomes(c.Func)
	if !ok {
		return nil
	}
	bound, isConst := c.Args[1].(*tree.Const)
	if !isColumn || !isConst || bound.Value.IsNull() {
		return nil
	}
	switch column.Of {
	case value.Int2, value.Int4, value.Int8, value.Timestamp, value.Timestamptz:
		return func(batch []row) ([]row, error) {
			return selectBy(batch, column.Index, value.Value.Int, bound.Value.Int(), outcomes), nil
		}
	case value.Float8:
		if !math.IsNaN(bound.Value.Float()) {
			return func(batch []row) ([]row, error) {
				return selectBy(batch, column.Index, value.Value.Float, bound.Value.Float(), outcomes), nil
			}
		}
	}
	return nil
}

func selectBy[T int64 | float64](batch []row, column int, read func(value.Value) T, bound T, outcomes [3]bool) []row {
	kept := 0
	for _, in := range batch {
		x := read(in[column])
		batch[kept] = in
		kept += count(outcomes[2-count(x <= bound)-count(x < bound)]) & count(!in[column].IsNull()) // NaN is above all else
	}
	return batch[:kept]
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
