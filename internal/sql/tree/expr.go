package tree

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/value"
)

// Expr computes a value from a row. It is a pointer to one of the types in this file.
type Expr interface {
	Type() value.Type
}

// Column is the value at a position of the input row.
type Column struct {
	Index int
	Of    value.Type
}

// Const is a value.
type Const struct {
	Value value.Value
	Of    value.Type
}

// Param is $Number. It occurs only in a statement that was bound without values, which cannot run.
type Param struct {
	Number int
	Of     value.Type
}

// Outer is a value of an enclosing query, which a Binding supplies.
type Outer struct {
	Slot int
	Of   value.Type
}

// Binding gives a slot its value, from the current row, before an inner query runs. Slots are numbered across the statement.
type Binding struct {
	Slot int
	Expr Expr
}

// Call applies a scalar function. Its arguments have exactly the types of Func.Params, or any type if that is Unknown.
//
// An operator has its symbol as its name, such as "<=", "<>" or "~~" for LIKE. The other special names are below.
type Call struct {
	Func *Function
	Args []Expr
}

// The names of calls that have their own syntax. And, Or and Coalesce take any number of arguments, and evaluate only those that they need.
const (
	And       = "and"
	Or        = "or"
	Not       = "not"
	IsNull    = "is null"
	IsNotNull = "is not null"
	Coalesce  = "coalesce"
	NullIf    = "nullif"
	Cast      = "cast"
)

// Quantified is `Left Op ANY (Array)`, or with ALL. `IN (list)` is = ANY, and `NOT IN (list)` is <> ALL.
type Quantified struct {
	Op          *Function
	All         bool
	Left, Array Expr
}

// Case gives the result of the first condition that is true, or Else.
type Case struct {
	When, Then []Expr
	Else       Expr
}

// Subquery computes a value from the rows of Query.
type Subquery struct {
	Kind     SubqueryKind
	Query    Node
	Bindings []Binding
	// Left and Op are those of `Left Op ANY (Query)`, or ALL.
	Left Expr
	Op   *Function
	Of   value.Type
}

// SubqueryKind says what becomes of a subquery's rows.
type SubqueryKind uint8

// The kinds of subquery.
const (
	OneValue SubqueryKind = iota
	Exists
	AnyRow
	AllRows
	ArrayOfRows
)

func (e *Column) Type() value.Type   { return e.Of }
func (e *Const) Type() value.Type    { return e.Of }
func (e *Param) Type() value.Type    { return e.Of }
func (e *Outer) Type() value.Type    { return e.Of }
func (e *Call) Type() value.Type     { return e.Func.Result }
func (*Quantified) Type() value.Type { return value.Bool }
func (e *Case) Type() value.Type     { return e.Else.Type() }
func (e *Subquery) Type() value.Type { return e.Of }

// Called returns the arguments of e, if it is a call of that name.
func Called(e Expr, name string) (args []Expr, ok bool) {
	if c, ok := e.(*Call); ok && c.Func.Name == name {
		return c.Args, true
	}
	return nil, false
}

// MapOperands returns e with f applied to each expression directly in it that reads the same row. A subquery's Query reads other rows.
func MapOperands(e Expr, f func(Expr) Expr) Expr {
	switch e := e.(type) {
	case *Call:
		return &Call{e.Func, mapAll(e.Args, f)}
	case *Quantified:
		return &Quantified{e.Op, e.All, f(e.Left), f(e.Array)}
	case *Case:
		return &Case{mapAll(e.When, f), mapAll(e.Then, f), f(e.Else)}
	case *Subquery:
		c := *e
		c.Left, c.Bindings = mapOptional(e.Left, f), mapBindings(e.Bindings, f)
		return &c
	}
	return e
}

// Operands returns the expressions that MapOperands visits.
func Operands(e Expr) []Expr {
	switch e := e.(type) {
	case *Call:
		return e.Args
	case *Quantified:
		return []Expr{e.Left, e.Array}
	case *Case:
		return slices.Concat(e.When, e.Then, []Expr{e.Else})
	case *Subquery:
		var all []Expr
		MapOperands(e, func(o Expr) Expr { all = append(all, o); return o })
		return all
	}
	return nil
}

// Walk calls f for e and all the operands below it.
func Walk(e Expr, f func(Expr)) {
	f(e)
	for _, o := range Operands(e) {
		Walk(o, f)
	}
}

// Has reports whether e or an operand below it is a T.
func Has[T Expr](e Expr) bool {
	_, ok := e.(T)
	return ok || slices.ContainsFunc(Operands(e), Has[T])
}

// MapColumns returns e with each column replaced.
func MapColumns(e Expr, f func(*Column) Expr) Expr {
	if c, ok := e.(*Column); ok {
		return f(c)
	}
	return MapOperands(e, func(o Expr) Expr { return MapColumns(o, f) })
}

// ColumnsOf returns the positions that the expressions read, in order and each once.
func ColumnsOf(exprs ...Expr) []int {
	var read []int
	for _, e := range exprs {
		Walk(e, func(e Expr) {
			if c, ok := e.(*Column); ok {
				read = append(read, c.Index)
			}
		})
	}
	slices.Sort(read)
	return slices.Compact(read)
}

func mapAll(exprs []Expr, f func(Expr) Expr) []Expr {
	out := make([]Expr, len(exprs))
	for i, e := range exprs {
		out[i] = f(e)
	}
	return out
}

func mapOptional(e Expr, f func(Expr) Expr) Expr {
	if e == nil {
		return nil
	}
	return f(e)
}

func mapBindings(bindings []Binding, f func(Expr) Expr) []Binding {
	out := slices.Clone(bindings)
	for i := range out {
		out[i].Expr = f(out[i].Expr)
	}
	return out
}

// Shift returns e for a row that has so many more columns before those that it reads.
func Shift(e Expr, by int) Expr {
	return MapColumns(e, func(c *Column) Expr { return &Column{c.Index + by, c.Of} })
}

// Size counts the parts of some expressions, without the queries in them.
func Size(exprs ...Expr) int {
	n := len(exprs)
	for _, e := range exprs {
		n += Size(Operands(e)...)
	}
	return n
}

// PartBytes is about the size of one part of an expression.
const PartBytes = 64

// MaxGrownSize bounds an expression into which others are copied. Without it, each step of a chain could double the plan.
const MaxGrownSize = 200

// Substitute replaces each column of e with what source gives. It fails if that is nil or has a subquery, or if e grows past MaxGrownSize.
func Substitute(e Expr, source func(column int) Expr) (_ Expr, ok bool) {
	grown := 0
	moved := MapColumns(e, func(c *Column) Expr {
		from := source(c.Index)
		if from == nil || grown > MaxGrownSize || Has[*Subquery](from) {
			grown = MaxGrownSize + 1
			return c
		}
		grown += Size(from) - 1
		return from
	})
	return moved, grown == 0 || grown <= MaxGrownSize && Size(moved) <= MaxGrownSize && !Has[*Subquery](moved)
}
