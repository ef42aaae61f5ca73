package exec

import (
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Explain describes a tree, with a line for each node, and its inputs indented below it. It is cut short if the statement must stop.
func Explain(root tree.Node, settings *value.Settings) []string {
	var lines []string
	(&explainer{settings: settings, lines: &lines}).node(root, 0)
	return lines
}

type explainer struct {
	settings *value.Settings
	lines    *[]string
	with     [][]string // the names of the columns of each WITH query
	// While a node's expressions are described, these are its depth and the names of its input's columns.
	depth int
	names []string
}

const (
	// maxDescribedBytes cuts the description of one expression.
	maxDescribedBytes = 200
	// maxIndented is the depth from which all lines are indented alike.
	maxIndented = 100
)

// begin adds a line, whose text is still to come, and returns its place.
func (x *explainer) begin(depth int) int {
	*x.lines = append(*x.lines, strings.Repeat("  ", min(depth, maxIndented)))
	return len(*x.lines) - 1
}

// node adds the lines for n, and returns names for its columns.
func (x *explainer) node(n tree.Node, depth int) (names []string) {
	at := x.begin(depth)
	for _, in := range tree.Inputs(n) {
		inNames := x.node(in, depth+1)
		if _, isWith := n.(*tree.With); isWith {
			x.with, names = append(x.with, inNames), nil
		}
		names = append(names, inNames...)
	}
	if x.settings.Stopped() != nil {
		return nil
	}
	if e, ok := n.(*tree.Expand); ok && len(e.Input.Types()) == 0 && len(*x.lines) == at+2 && strings.TrimSpace((*x.lines)[at+1]) == "One row" {
		*x.lines = (*x.lines)[:at+1]
	}
	own := explainer{settings: x.settings, lines: x.lines, with: x.with, depth: depth, names: names}
	line, names := own.describe(n)
	(*x.lines)[at] += line
	return names
}

func (x *explainer) describe(n tree.Node) (line string, names []string) {
	names = x.names
	switch n := n.(type) {
	case *tree.Scan:
		for _, c := range n.Columns {
			names = append(names, n.Table.Columns()[c].Name)
		}
		return strings.TrimSuffix(fmt.Sprintf("Scan %s (%s): %s", n.Name, listed(names), n.Table.Explain()), ": "), names
	case *tree.Values:
		for i := range n.Of {
			names = append(names, fmt.Sprint("column", i+1))
		}
		if len(n.Rows) == 1 {
			return "One row", names
		}
		return fmt.Sprintf("Values: %d rows", len(n.Rows)), names
	case *tree.Filter:
		return "Filter: " + strings.Join(x.exprs(n.Where), " AND "), names
	case *tree.Project:
		names = x.exprs(n.Exprs)
		return "Project: " + listed(names), names
	case *tree.Expand:
		var calls []string
		for _, c := range n.Calls {
			calls = append(calls, strings.TrimSuffix(x.expr(c)+": "+c.Func.Explain, ": "))
			for _, column := range c.Func.Results() {
				names = append(names, column.Name)
			}
		}
		if n.Ordinality {
			names = append(names, "ordinality")
		}
		return "Call " + listed(calls), names
	case *tree.Aggregate:
		groups, calls := x.exprs(n.Groups), []string{}
		for _, c := range n.Calls {
			calls = append(calls, x.call(c))
		}
		return "Aggregate" + clause(":", calls) + clause(" by", groups), append(groups, calls...)
	case *tree.Window:
		var calls []string
		for _, c := range n.Calls {
			calls = append(calls, x.call(c.AggregateCall))
		}
		return "Window: " + listed(calls) + clause(" by", x.exprs(n.Partition)) + clause(" in order of", x.keys(n.Order)), append(names, calls...)
	case *tree.Join:
		return [...]string{"Join", "Left join", "Right join", "Full join"}[n.Kind] + clause(" on", x.exprs(n.On)) + x.bindings(n.Lateral), names
	case *tree.Sort:
		return "Sort: " + listed(x.keys(n.Keys)), names
	case *tree.Limit:
		return "Limit" + clause(":", x.optional(n.Count)) + clause(" after", x.optional(n.Offset)), names
	case *tree.Distinct:
		return "Distinct: " + listed(x.exprs(n.On)), names
	case *tree.SetOp:
		return [...]string{"Union", "Intersect", "Except"}[n.Kind] + strings.Repeat(" all", count(n.All)), names[:len(names)/2]
	case *tree.WithScan:
		return "Read " + n.Name, x.with[n.Index]
	}
	return "With", names
}

func listed(items []string) string { return strings.Join(items, ", ") }

func clause(word string, items []string) string {
	if len(items) == 0 {
		return ""
	}
	return word + " " + listed(items)
}

func (x *explainer) exprs(exprs []tree.Expr) (described []string) {
	for _, e := range exprs {
		described = append(described, x.expr(e))
	}
	return described
}

func (x *explainer) optional(e tree.Expr) []string {
	if e == nil {
		return nil
	}
	return []string{x.expr(e)}
}

func (x *explainer) keys(keys []tree.SortKey) (described []string) {
	for _, key := range keys {
		described = append(described, x.expr(key.Expr)+strings.Repeat(" DESC", count(key.Desc)))
	}
	return described
}

func (x *explainer) bindings(bindings []tree.Binding) string {
	var described []string
	for _, b := range bindings {
		described = append(described, fmt.Sprintf("outer%d = %s", b.Slot, x.expr(b.Expr)))
	}
	return clause(" for each", described)
}

func (x *explainer) call(c tree.AggregateCall) string {
	args := listed(x.exprs(c.Args))
	if args == "" && c.Func.Kind == tree.Aggregating {
		args = "*"
	}
	return c.Func.Name + "(" + strings.Repeat("DISTINCT ", count(c.Distinct)) + args + ")" + clause(" where", x.optional(c.Filter))
}

func (x *explainer) expr(e tree.Expr) string {
	if x.settings.Stopped() != nil {
		return ""
	}
	text := x.wholeExpr(e)
	if len(text) > maxDescribedBytes {
		return strings.ToValidUTF8(text[:maxDescribedBytes], "") + "..."
	}
	return text
}

func (x *explainer) wholeExpr(e tree.Expr) string {
	switch e := e.(type) {
	case *tree.Column:
		return x.names[e.Index]
	case *tree.Param:
		return fmt.Sprint("$", e.Number)
	case *tree.Outer:
		return fmt.Sprint("outer", e.Slot)
	case *tree.Const:
		if e.Value.IsNull() {
			return "NULL"
		}
		if e.Of.Category() == value.Numbers {
			return value.Format(e.Of, e.Value, x.settings)
		}
		return "'" + value.Format(e.Of, e.Value, x.settings) + "'"
	case *tree.Quantified:
		return fmt.Sprintf("(%s %s %s (%s))", x.expr(e.Left), e.Op.Name, [...]string{"ANY", "ALL"}[count(e.All)], x.expr(e.Array))
	case *tree.Case:
		words := []string{"CASE"}
		for i, when := range e.When {
			words = append(words, "WHEN", x.expr(when), "THEN", x.expr(e.Then[i]))
		}
		return strings.Join(append(words, "ELSE", x.expr(e.Else), "END"), " ")
	case *tree.Subquery:
		line := "Subquery" + x.bindings(e.Bindings)
		at := x.begin(x.depth + 1)
		(*x.lines)[at] += line
		x.node(e.Query, x.depth+2)
		if e.Op != nil {
			return fmt.Sprintf("(%s %s %s (subquery))", x.expr(e.Left), e.Op.Name, [...]string{"ANY", "ALL"}[count(e.Kind == tree.AllRows)])
		}
		return "(subquery)"
	}
	c := e.(*tree.Call)
	args, name := x.exprs(c.Args), c.Func.Name
	switch {
	case name == tree.Cast:
		return args[0] + "::" + c.Type().String()
	case name == tree.And || name == tree.Or || len(args) == 2 && (name[0] < '_' || name[0] > 'z'):
		return "(" + strings.Join(args, " "+strings.ToUpper(name)+" ") + ")"
	case strings.HasPrefix(name, "is "):
		return "(" + args[0] + " " + strings.ToUpper(name) + clause("", args[1:]) + ")"
	}
	return name + "(" + listed(args) + ")"
}
