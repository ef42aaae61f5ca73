package pushdown

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/sql/exec"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// A chart of a fleet's top 20 joins its table to a ranking, or looks its labels up in one. The ranking is run first, so that the
// table is read for just those devices.
const mostRanked = 1000

// isRanking reports whether a node has few rows, and can run by itself.
func isRanking(n tree.Node) bool {
	top := n
	for p, ok := top.(*tree.Project); ok; p, ok = top.(*tree.Project) {
		top = p.Input
	}
	limit, ok := top.(*tree.Limit)
	if !ok {
		return false
	}
	count, ok := constant(limit.Count, value.Int8)
	readsWith := false
	tree.Rewrite(n, func(below tree.Node) tree.Node {
		_, is := below.(*tree.WithScan)
		readsWith = readsWith || is
		return nil
	})
	return ok && count.Int() <= mostRanked && !readsWith && len(tree.FreeSlots(n)) == 0
}

// run returns a node's rows as constants, which the statement holds until it ends.
func (r *rewriter) run(n tree.Node) *tree.Values {
	all := &tree.Values{Of: n.Types()}
	if n = r.rewrite(n); r.err != nil {
		return all
	}
	rows, err := exec.Run(r.ctx, n, r.settings, r.budget)
	if r.err = err; err != nil {
		return all
	}
	defer rows.Close()
	for {
		batch, err := rows.Next(r.ctx)
		if err != nil {
			if !errors.Is(err, tree.ErrEnd) {
				r.err = err
			}
			return all
		}
		for _, row := range batch {
			exprs := make([]tree.Expr, len(row))
			for i, v := range row {
				if r.err = r.settings.Take(tree.PartBytes + v.Bytes()); r.err != nil {
					return all
				}
				exprs[i] = &tree.Const{Value: v, Of: all.Of[i]}
			}
			all.Rows = append(all.Rows, exprs)
		}
	}
}

// among returns the condition that a label equals a column of some rows, and whether it can equal that of two.
func among(label tree.Expr, equals *tree.Function, rows *tree.Values, column int) (_ tree.Expr, repeats bool) {
	var texts []value.Value
	seen := map[string]bool{}
	for _, row := range rows.Rows {
		if text, ok := constant(row[column], value.Text); ok {
			repeats = repeats || seen[text.Text()]
			seen[text.Text()], texts = true, append(texts, text)
		}
	}
	if len(texts) == 0 { // a list that is pushed down, and that no label is in
		texts = append(texts, value.NewText(""))
	}
	return &tree.Quantified{Op: equals, Left: label, Array: &tree.Const{Value: value.NewArray(texts), Of: value.TextArray}}, repeats
}

// listRanked replaces each condition `label IN (ranking)` of a filter with a list.
func (r *rewriter) listRanked(n tree.Node) tree.Node {
	f, ok := n.(*tree.Filter)
	s := selectionOf(n)
	if !ok || s == nil {
		return n
	}
	listed := &tree.Filter{Input: f.Input, Where: conjuncts(f.Where)}
	for i, c := range listed.Where {
		q, ok := c.(*tree.Subquery)
		if !ok || q.Kind != tree.AnyRow || q.Op.Name != "=" || !slices.Equal(q.Query.Types(), []value.Type{value.Text}) || !isRanking(q.Query) {
			continue
		}
		if _, ok := s.column(q.Left, source.Label); ok {
			listed.Where[i], _ = among(q.Left, q.Op, r.run(q.Query), 0)
		}
	}
	return listed
}

// joinRanked narrows the left side of an inner join, on one label, to a ranking. If onlyPicks is set, no column of the ranking is
// read, and the join goes where it would repeat no row.
func (r *rewriter) joinRanked(n tree.Node, onlyPicks bool) tree.Node {
	j, ok := n.(*tree.Join)
	if !ok || j.Kind != tree.InnerJoin || len(j.On) != 1 || len(j.Lateral) > 0 || !isRanking(j.Right) {
		return n
	}
	sides, ok := tree.Called(j.On[0], "=")
	s, read, width := selectionOf(j.Left), tree.ColumnsOf(j.On[0]), len(j.Left.Types())
	if !ok || s == nil || len(read) != 2 || read[0] >= width || read[1] < width ||
		slices.ContainsFunc(sides, func(e tree.Expr) bool { _, plain := e.(*tree.Column); return !plain || e.Type() != value.Text }) {
		return n
	}
	label := &tree.Column{Index: read[0], Of: value.Text}
	if _, ok := s.column(label, source.Label); !ok {
		return n
	}
	ranking := r.run(j.Right)
	condition, repeats := among(label, j.On[0].(*tree.Call).Func, ranking, read[1]-width)
	left := &tree.Filter{Input: j.Left, Where: []tree.Expr{condition}}
	if onlyPicks && !repeats {
		return left
	}
	return &tree.Join{Left: left, Right: ranking, On: j.On}
}

// withRankings runs those that stand just below an aggregate.
func (r *rewriter) withRankings(a *tree.Aggregate) *tree.Aggregate {
	narrowed := *a
	if j, ok := a.Input.(*tree.Join); ok {
		read := tree.ColumnsOf(tree.Exprs(a)...)
		narrowed.Input = r.joinRanked(j, len(read) == 0 || read[len(read)-1] < len(j.Left.Types()))
	}
	narrowed.Input = r.listRanked(narrowed.Input)
	return &narrowed
}
