// Package tree holds a bound SQL statement as plain data, and the interfaces through which it reaches tables and functions.
//
// A tree is never changed in place. A rewrite makes new nodes, and may share the old ones.
package tree

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/sql/value"
)

// Catalog is what a statement can name, beyond the built-in functions.
type Catalog interface {
	// Tables returns the names in the schema public.
	Tables(ctx context.Context) ([]string, error)
	// Table returns nil if there is no such table. The schema is empty if the statement gives none.
	Table(ctx context.Context, schema, name string) (Table, error)
	// Functions returns further signatures of that name. A cast is named "cast".
	Functions(name string) []*Function
}

// Table is a source of rows. A statement may scan it many times, and must get the same rows.
type Table interface {
	Columns() []value.Column
	// Scan returns rows that have just the given columns, in that order. There may be no column.
	Scan(ctx context.Context, columns []int) (Rows, error)
	// Explain describes the request that a scan sends.
	Explain() string
}

// ErrEnd follows the last row of a whole stream. It is not io.EOF, which any broken connection can give.
var ErrEnd = errors.New("the rows have ended")

// Rows is a stream of rows.
type Rows interface {
	// Next returns some rows, or ErrEnd and none. The caller may reorder and overwrite the outer slice, but not the rows.
	// Both last until the next call. The values in them, with their text, last for good.
	Next(ctx context.Context) ([][]value.Value, error)
	Close()
}

// Function is one signature of an operator, a cast, a function, an aggregate or a table function.
// One that has no body binds, and is refused if a row reaches it.
type Function struct {
	Name   string
	Kind   Kind
	Params []value.Type
	Result value.Type
	// Variadic says that the last parameter may be repeated.
	Variadic bool
	// TakesNulls says that the body is called with nulls too. Otherwise a null argument gives null, or adds nothing.
	TakesNulls bool
	// Stable says that the result also depends on the settings or the catalog.
	Stable bool
	// DrawsLines says that an aggregate joins rows from one window to the next. A window then depends on others' rows, and may have none.
	DrawsLines bool

	// Eval is the body of a Scalar.
	Eval Body
	// NewEval is set in place of Eval by a body that remembers something, such as a compiled pattern. Each use makes its own.
	NewEval func() Body
	// Inspects says that the body makes no text, and needs no room however large its arguments are.
	Inspects bool

	// NewState starts one group of an Aggregating function.
	NewState func() State
	// StateBytes is about the size of that state.
	StateBytes int

	// Columns are those of a SetReturning function. If there are none, it has one, of the type Result.
	Columns []value.Column
	// Open is its body.
	Open func(ctx context.Context, settings *value.Settings, args []value.Value) (Rows, error)
	// Explain, if set, describes the request that Open sends.
	Explain string
}

// Kind says how a function is called.
type Kind uint8

// The kinds of function.
const (
	Scalar Kind = iota
	Aggregating
	Windowing // only with OVER, and run by the executor, which knows it by name
	SetReturning
)

// Body computes a scalar function. It must not keep args.
type Body func(settings *value.Settings, args []value.Value) (value.Value, error)

// State is an aggregate of the rows so far.
type State interface {
	// Add takes one row's arguments, and returns by how many bytes the state grew. It must not keep args.
	Add(args []value.Value) (grown int, err error)
	// Result may be called between additions.
	Result(*value.Settings) (value.Value, error)
}

// Reversible is a State from which rows can leave, as a window's frame moves.
type Reversible interface {
	State
	// Remove undoes the Add of those arguments, exactly. If it cannot, it returns false, and the state is of no more use.
	Remove(args []value.Value) bool
}

// Refusal is the error for a row that reaches a function with no body.
func (f *Function) Refusal() error {
	if f.Kind == Aggregating {
		return &value.Error{
			Code: value.FeatureNotSupported, Message: f.Name + " is supported only where the cluster can compute all of a SELECT's aggregates",
			Hint: "Give each aggregate a plain field, as in count(power) for count(*). Group only by labels and a window of time, and compare fields only with constants.",
		}
	}
	return value.Unsupported("%s of %v, as it is used here,", f.Name, f.Params)
}
