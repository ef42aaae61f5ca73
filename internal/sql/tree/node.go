package tree

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/value"
)

// Query is a bound statement.
type Query struct {
	Root    Node
	Columns []value.Column
	Params  []value.Type
}

// Node makes rows. It is a pointer to one of the types in this file. Its expressions read the rows of its input.
type Node interface {
	Types() []value.Type
}

// Scan reads some columns of a table.
type Scan struct {
	Table   Table
	Name    string
	Columns []int
}

// Values has fixed rows, whose expressions read no column.
type Values struct {
	Rows [][]Expr
	Of   []value.Type
}

// Filter keeps the rows for which every condition is true.
type Filter struct {
	Input Node
	Where []Expr
}

// Project computes a new row from each row.
type Project struct {
	Input Node
	Exprs []Expr
}

// Expand repeats each row for the rows of some set-returning functions, whose columns it appends side by side.
// A function in FROM expands one row of no columns.
type Expand struct {
	Input Node
	Calls []*Call
	// Ordinality appends one more column, which counts from 1.
	Ordinality bool
}

// Aggregate has a row for each group: its Groups, and then its Calls. Without Groups it has exactly one row.
// SELECT DISTINCT is an Aggregate without Calls.
type Aggregate struct {
	Input  Node
	Groups []Expr
	Calls  []AggregateCall
}

// AggregateCall applies an aggregate, or in a Window also a window function. count(*) has no arguments.
type AggregateCall struct {
	Func     *Function
	Args     []Expr
	Distinct bool
	Order    []SortKey
	Filter   Expr // or nil
}

// Window appends a column for each call.
type Window struct {
	Input     Node
	Partition []Expr
	Order     []SortKey
	Calls     []WindowCall
}

// WindowCall is a call with its frame.
type WindowCall struct {
	AggregateCall
	Unit       FrameUnit
	Start, End FrameBound
}

// FrameUnit is what a frame's offsets count.
type FrameUnit uint8

// The units of frames.
const (
	InRange FrameUnit = iota
	InRows
	InGroups
)

// FrameBound is one end of a frame. Its zero value is CURRENT ROW.
type FrameBound struct {
	Unbounded bool
	// Offset reads no column.
	Offset    Expr
	Preceding bool
	// InRange is for an Offset in RANGE. It is PostgreSQL's in_range(key, current key, offset, subtract, less).
	InRange *Function
}

// Join pairs rows, each of which has the columns of Left and then those of Right. So do the rows that On reads.
type Join struct {
	Kind        JoinKind
	Left, Right Node
	On          []Expr
	// Lateral binds values of the left row, for which Right is then run.
	Lateral []Binding
}

// JoinKind says which rows without a partner are kept.
type JoinKind uint8

// The kinds of join.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	RightJoin
	FullJoin
)

// Sort orders rows.
type Sort struct {
	Input Node
	Keys  []SortKey
}

// SortKey is one term of ORDER BY.
type SortKey struct {
	Expr             Expr
	Desc, NullsFirst bool
}

// Limit skips Offset rows and keeps Count. Each is a bigint that reads no column, or nil.
type Limit struct {
	Input         Node
	Count, Offset Expr
}

// Distinct keeps the first row of each value of On.
type Distinct struct {
	Input Node
	On    []Expr
}

// SetOp combines the rows of two nodes of the same types.
type SetOp struct {
	Kind        SetOpKind
	All         bool
	Left, Right Node
}

// SetOpKind names a set operation.
type SetOpKind uint8

// The set operations.
const (
	Union SetOpKind = iota
	Intersect
	Except
)

// With holds the queries that Input reads more than once. Each runs once at most, and may read those before it. Only the root is a With.
type With struct {
	Queries []Node
	Input   Node
}

// WithScan reads one of the root's Queries.
type WithScan struct {
	Index int
	Name  string
	Of    []value.Type
}

func (n *Values) Types() []value.Type   { return n.Of }
func (n *WithScan) Types() []value.Type { return n.Of }
func (n *Project) Types() []value.Type  { return TypesOf(n.Exprs) }
func (n *Filter) Types() []value.Type   { return n.Input.Types() }
func (n *Sort) Types() []value.Type     { return n.Input.Types() }
func (n *Limit) Types() []value.Type    { return n.Input.Types() }
func (n *Distinct) Types() []value.Type { return n.Input.Types() }
func (n *With) Types() []value.Type     { return n.Input.Types() }
func (n *SetOp) Types() []value.Type    { return n.Left.Types() }
func (n *Join) Types() []value.Type     { return slices.Concat(n.Left.Types(), n.Right.Types()) }

func (n *Scan) Types() []value.Type {
	all, types := n.Table.Columns(), make([]value.Type, len(n.Columns))
	for i, c := range n.Columns {
		types[i] = all[c].Type
	}
	return types
}

func (n *Expand) Types() []value.Type {
	types := slices.Clone(n.Input.Types())
	for _, call := range n.Calls {
		for _, c := range call.Func.Results() {
			types = append(types, c.Type)
		}
	}
	if n.Ordinality {
		types = append(types, value.Int8)
	}
	return types
}

func (n *Aggregate) Types() []value.Type {
	types := TypesOf(n.Groups)
	for _, c := range n.Calls {
		types = append(types, c.Func.Result)
	}
	return types
}

func (n *Window) Types() []value.Type {
	types := slices.Clone(n.Input.Types())
	for _, c := range n.Calls {
		types = append(types, c.Func.Result)
	}
	return types
}

// TypesOf returns the type of each expression.
func TypesOf(exprs []Expr) []value.Type {
	types := make([]value.Type, len(exprs))
	for i, e := range exprs {
		types[i] = e.Type()
	}
	return types
}

// Results returns the columns of a set-returning function.
func (f *Function) Results() []value.Column {
	if len(f.Columns) > 0 {
		return f.Columns
	}
	return []value.Column{{Name: f.Name, Type: f.Result}}
}
