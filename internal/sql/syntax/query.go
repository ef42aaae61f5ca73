package syntax

// Select is a query. Its body is a *Block, *Values or *SetOp.
type Select struct {
	With          []Named
	Body          any
	Order         []SortKey
	Limit, Offset Expr
}

// Named is a query of WITH.
type Named struct {
	Alias
	Query        *Select
	Materialized bool
}

// Alias names a table, and perhaps its first columns.
type Alias struct {
	Name    string
	Columns []string
}

// Block is SELECT and its clauses up to WINDOW.
type Block struct {
	Distinct      bool
	DistinctOn    []Expr
	Targets       []Target
	From          From // or nil. A list is a chain of cross joins.
	Where, Having Expr
	GroupBy       []Expr
	Windows       []NamedWindow
}

// Target is an item of the select list.
type Target struct {
	Expr  Expr
	Alias string
}

// Values is VALUES.
type Values struct{ Rows [][]Expr }

// SetOp is "union", "intersect" or "except".
type SetOp struct {
	Kind        string
	All         bool
	Left, Right *Select
}

// SortKey is an item of ORDER BY.
type SortKey struct {
	Expr             Expr
	Desc, NullsFirst bool
}

// From is a *Table, *Derived, *TableFunction or *Join.
type From any

// Table names a table.
type Table struct {
	Schema, Name string
	Alias        Alias
	Position     int
}

// Derived is a subquery in FROM.
type Derived struct {
	Query   *Select
	Lateral bool
	Alias   Alias
}

// TableFunction is a call in FROM.
type TableFunction struct {
	Call       *Call
	Ordinality bool
	Alias      Alias
}

// Join is of the kind "inner", "left", "right" or "full".
type Join struct {
	Kind        string
	Left, Right From
	On          Expr
	Using       []string
	Natural     bool
}

// NamedWindow is an item of WINDOW.
type NamedWindow struct {
	Name   string
	Window *Window
}

// Window is what follows OVER.
type Window struct {
	Base      string
	Bare      bool // it is only the name Base, without parentheses
	Partition []Expr
	Order     []SortKey
	Frame     *Frame
}

// Frame counts in "rows", "range" or "groups".
type Frame struct {
	Unit       string
	Start, End Bound
}

// Bound is one end of a frame. Its zero value is CURRENT ROW.
type Bound struct {
	Unbounded, Preceding bool
	Offset               Expr
}

// Expr is a pointer to one of the types below. A position counts characters from 1.
type Expr any

// Literal is a constant.
type Literal struct {
	Kind     LiteralKind
	Text     string
	Position int
}

// LiteralKind tells literals apart.
type LiteralKind uint8

// The kinds of literal.
const (
	Null LiteralKind = iota
	Boolean
	Number
	String
)

// Param is $Number.
type Param struct{ Number int }

// Column is a column's name, or with no name a star.
type Column struct {
	Schema, Table, Name string
	Position            int
}

// Call is a call of a function, or an operator with one or two operands.
type Call struct {
	Schema, Name string
	Args         []Expr
	IsOperator   bool
	Position     int

	Star, Distinct, WithinGroup bool
	Order                       []SortKey
	Filter                      Expr
	Over                        *Window
}

// Cast converts to a type, which is named as in pg_type.
type Cast struct {
	Arg       Expr
	Type      string
	Modifiers []int64
	IsArray   bool
}

// Form is a construct that has its own keywords and rules of types.
type Form struct {
	Kind FormKind
	Args []Expr
}

// FormKind names a Form.
type FormKind string

// The forms. Those with NOT inside, such as NOT BETWEEN, are the negations of these.
const (
	And         FormKind = "and"
	Or          FormKind = "or"
	Not         FormKind = "not"
	IsNull      FormKind = "is null"
	IsTrue      FormKind = "is true"
	IsFalse     FormKind = "is false"
	IsUnknown   FormKind = "is unknown"
	IsDistinct  FormKind = "is distinct from"
	In          FormKind = "in" // the value, and then the list
	Coalesce    FormKind = "coalesce"
	NullIf      FormKind = "nullif"
	Greatest    FormKind = "greatest"
	Least       FormKind = "least"
	Array       FormKind = "array"
	Row         FormKind = "row" // of two or more values
	Subscript   FormKind = "subscript"
	CollateInC  FormKind = "collate"
	CurrentDate FormKind = "current_date"
	CurrentTime FormKind = "current_timestamp"
	LocalTime   FormKind = "localtimestamp"
)

// Field is (Arg).Name.
type Field struct {
	Arg  Expr
	Name string
}

// Case is CASE, with or without a Subject and an Else.
type Case struct {
	Subject, Else Expr
	When, Then    []Expr
}

// Quantified is `Left Op ANY (Right)`, or ALL. Right is an array, or a *Select.
type Quantified struct {
	Op          string
	All         bool
	Left, Right Expr
}

// Subquery is a query in an expression. Its keyword is "exists", "array" or none.
type Subquery struct {
	Keyword string
	Query   *Select
}
