// Package pushdown hands the cluster those parts of a statement that it can work out where the points lie: time ranges, labels,
// conditions on fields, windows and aggregates. A part is handed over only if that cannot change the answer.
package pushdown

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Rewrite returns a tree with the same rows, whose scans do more. It reads from the cluster to run a ranking that picks devices, and
// to close a range whose windows follow a zone's clocks.
func Rewrite(ctx context.Context, root tree.Node, settings *value.Settings, budget *exec.Budget) (tree.Node, error) {
	r := &rewriter{ctx: ctx, settings: settings, budget: budget}
	root = r.rewrite(root)
	return root, r.err
}

type rewriter struct {
	ctx      context.Context
	settings *value.Settings
	budget   *exec.Budget
	err      error
}

func (r *rewriter) rewrite(n tree.Node) tree.Node {
	if r.err = cmp.Or(r.err, r.ctx.Err()); r.err != nil {
		return n
	}
	if a, ok := n.(*tree.Aggregate); ok {
		a = r.withRankings(r.withoutProjects(a))
		if s := selectionOf(a.Input); s != nil && r.err == nil {
			var pushed tree.Node
			if pushed, r.err = pushAggregate(r.ctx, a, s, r.settings); pushed != nil {
				return pushed
			}
		}
		n = a
	}
	n = r.listRanked(r.joinRanked(n, false))
	if s := selectionOf(n); s != nil {
		return tree.MapSubqueries(s.node(), r.rewrite)
	}
	return tree.MapBelow(n, r.rewrite)
}

// withoutProjects has an aggregate of a subquery's columns work those out itself, as far as its expressions stay small.
func (r *rewriter) withoutProjects(a *tree.Aggregate) *tree.Aggregate {
	for r.ctx.Err() == nil {
		p, small := a.Input.(*tree.Project)
		if !small || slices.ContainsFunc(p.Exprs, tree.Has[*tree.Subquery]) {
			break
		}
		bytes := 0
		inlined := tree.MapExprs(a, func(e tree.Expr) tree.Expr {
			moved, ok := tree.Substitute(e, func(i int) tree.Expr { return p.Exprs[i] })
			if small = small && ok; small {
				bytes += (tree.Size(moved) - tree.Size(e)) * tree.PartBytes
			}
			return moved
		}).(*tree.Aggregate)
		if !small || r.settings.Take(bytes) != nil {
			break
		}
		a, inlined.Input = inlined, p.Input
	}
	return a
}

// selection is a scan of one of the cluster's tables, and the conditions on its rows.
type selection struct {
	scan  *tree.Scan
	table *source.Table // the scan's, narrowed by the conditions on time and labels
	rest  []tree.Expr   // the other conditions
}

// selectionOf returns nil unless a node is such a scan, or a filter of one.
func selectionOf(n tree.Node) *selection {
	var conditions []tree.Expr
	for f, ok := n.(*tree.Filter); ok; f, ok = n.(*tree.Filter) {
		conditions, n = append(conjuncts(f.Where), conditions...), f.Input
	}
	scan, ok := n.(*tree.Scan)
	if !ok {
		return nil
	}
	table, ok := scan.Table.(*source.Table)
	if !ok {
		return nil
	}
	s := &selection{scan: scan, table: table}
	for _, c := range conditions {
		if !s.narrowTime(c) && !s.narrowLabels(c) {
			s.table, s.rest = s.table.Between(s.rangeOf(testOf(c, false))), append(s.rest, c)
		}
	}
	return s
}

func conjuncts(conditions []tree.Expr) (all []tree.Expr) {
	for _, c := range conditions {
		if args, ok := tree.Called(c, tree.And); ok {
			all = append(all, conjuncts(args)...)
		} else {
			all = append(all, c)
		}
	}
	return all
}

// node returns the selection's rows.
func (s *selection) node() tree.Node {
	scan := *s.scan
	if scan.Table = s.table; len(s.rest) == 0 {
		return &scan
	}
	if required := s.requiredByAll(s.rest); required != nil {
		scan.Table = s.table.Requiring(required...)
	}
	return &tree.Filter{Input: &scan, Where: s.rest}
}

// column returns the place in the table of an expression that is a column with one of some roles.
func (s *selection) column(e tree.Expr, roles ...source.Role) (place int, ok bool) {
	c, ok := e.(*tree.Column)
	if !ok {
		return 0, false
	}
	place = s.scan.Columns[c.Index]
	for _, role := range roles {
		if s.table.Members[place].Role == role {
			return place, true
		}
	}
	return 0, false
}

// readsOnly reports whether an expression depends on no more than the columns of one role.
func (s *selection) readsOnly(e tree.Expr, role source.Role) bool {
	for _, i := range tree.ColumnsOf(e) {
		if s.table.Members[s.scan.Columns[i]].Role != role {
			return false
		}
	}
	return !tree.Has[*tree.Subquery](e) && !tree.Has[*tree.Outer](e)
}
