package bind

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// scope has the names that an expression can see. Those of its parents belong to enclosing queries.
type scope struct {
	parent *scope
	namespace
	with []*namedQuery
	// bindings collects what the inner query that is being bound reads of this scope's row.
	bindings []tree.Binding

	clause  string // where the expression stands, for errors
	allowed allowance
	block   *block // takes the aggregates and window functions
}

// allowance says which calls, beside those of scalar functions, may stand somewhere.
type allowance uint8

const (
	aggregates allowance = 1 << iota
	windows
	setReturning
)

// in runs f with other rules for what may be called.
func (s *scope) in(clause string, allowed allowance, f func()) {
	outerClause, outerAllowed := s.clause, s.allowed
	s.clause, s.allowed = clause, allowed
	f()
	s.clause, s.allowed = outerClause, outerAllowed
}

// namespace has what a FROM clause offers.
type namespace struct {
	tables  []relation
	columns []column // those that need no table's name, in the order of *
}

type relation struct {
	schema, name string // the schema is empty unless it is a table without an alias
	columns      []column
}

type column struct {
	name   string
	expr   tree.Expr
	fields []value.Column // of a record
}

// shifted returns the names for a row that has so many more columns before these.
func (n namespace) shifted(by int) namespace {
	shift := func(columns []column) []column {
		columns = slices.Clone(columns)
		for i := range columns {
			columns[i].expr = tree.Shift(columns[i].expr, by)
		}
		return columns
	}
	moved := namespace{slices.Clone(n.tables), shift(n.columns)}
	for i := range moved.tables {
		moved.tables[i].columns = shift(moved.tables[i].columns)
	}
	return moved
}

// named returns the one column of that name, or nil.
func named(columns []column, name string, position int) (found *column) {
	for i := range columns {
		if columns[i].name != name {
			continue
		}
		if found != nil {
			failAt(position, value.AmbiguousColumn, "column reference %q is ambiguous", name)
		}
		found = &columns[i]
	}
	return found
}

// table finds the table that qualifies a column, and the scope that has it.
func (s *scope) table(ref *syntax.Column) (*relation, *scope) {
	for at := s; at != nil; at = at.parent {
		var found *relation
		for i, t := range at.tables {
			if t.name != ref.Table || ref.Schema != "" && ref.Schema != t.schema {
				continue
			}
			if found != nil {
				failAt(ref.Position, ambiguousAlias, "table reference %q is ambiguous", ref.Table)
			}
			found = &at.tables[i]
		}
		if found != nil {
			return found, at
		}
	}
	failAt(ref.Position, value.UndefinedTable, "missing FROM-clause entry for table %q", ref.Table)
	return nil, nil
}

func (b *binder) column(ref *syntax.Column, s *scope) column {
	if ref.Name == "" {
		refuse("a whole row as one value")
	}
	if ref.Table != "" {
		t, at := s.table(ref)
		if c := named(t.columns, ref.Name, ref.Position); c != nil {
			return b.seenFrom(s, at, *c)
		}
		refuseSystemColumn(ref.Name)
		failAt(ref.Position, value.UndefinedColumn, "column %s.%s does not exist", ref.Table, ref.Name)
	}
	isTable := false
	for at := s; at != nil; at = at.parent {
		if c := named(at.columns, ref.Name, ref.Position); c != nil {
			return b.seenFrom(s, at, *c)
		}
		isTable = isTable || slices.ContainsFunc(at.tables, func(t relation) bool { return t.name == ref.Name })
	}
	if isTable {
		refuse("a whole row as one value")
	}
	refuseSystemColumn(ref.Name)
	failAt(ref.Position, value.UndefinedColumn, "column %q does not exist", ref.Name)
	return column{}
}

func refuseSystemColumn(name string) {
	if slices.Contains([]string{"ctid", "tableoid", "xmin", "xmax", "cmin", "cmax"}, name) {
		refuse("the system column %s", name)
	}
}

// seenFrom returns a column of the scope at, as an expression in the scope s.
func (b *binder) seenFrom(s, at *scope, c column) column {
	if s == at {
		return c
	}
	i := slices.IndexFunc(at.bindings, func(binding tree.Binding) bool { return equal(binding.Expr, c.expr) })
	if i < 0 {
		i, at.bindings = len(at.bindings), append(at.bindings, tree.Binding{Slot: b.slots, Expr: c.expr})
		b.slots++
	}
	c.expr = &tree.Outer{Slot: at.bindings[i].Slot, Of: c.expr.Type()}
	return c
}

// star returns the columns that * or table.* stands for.
func (b *binder) star(ref *syntax.Column, s *scope) []column {
	if ref.Table == "" {
		if len(s.tables) == 0 {
			failAt(ref.Position, value.SyntaxError, "SELECT * with no tables specified is not valid")
		}
		return s.columns
	}
	t, at := s.table(ref)
	columns := slices.Clone(t.columns)
	for i, c := range columns {
		columns[i] = b.seenFrom(s, at, c)
	}
	return columns
}
