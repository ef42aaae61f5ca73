// Package simplify rewrites a tree into one that has the same rows and is cheaper to run, and easier to match:
// constants are computed, conditions stand as far down as they can, and no column is read that nothing needs.
package simplify

import (
	"context"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Tree simplifies a statement's tree, in which each parameter takes its value.
// As in PostgreSQL, an error in computing a constant is the statement's error, even if no row would reach it.
func Tree(ctx context.Context, root tree.Node, settings *value.Settings, params []value.Value) (tree.Node, error) {
	if with, ok := root.(*tree.With); ok {
		root = inline(with)
	}
	own := *settings
	own.Interrupt = ctx.Err
	p := &planner{settings: &own}
	f := folder{planner: p, params: params}
	root = p.pruneAll(p.pushDown(f.node(root), nil))
	f.err = nil // a constant that failed in a column that is now gone does not count
	root = f.node(root)
	f.stable = true
	root = f.node(root)
	if !p.affords(0) {
		return nil, p.stopped
	}
	return root, f.err
}

// planner holds the passes to the statement's limits. Once it has stopped, each leaves the tree as it is.
type planner struct {
	settings *value.Settings
	stopped  error
}

// affords takes so many bytes for the plan, and reports whether to go on.
func (p *planner) affords(bytes int) bool {
	if p.stopped == nil {
		p.stopped = p.settings.Take(bytes)
	}
	return p.stopped == nil
}

// inline puts each query of WITH that is read once in the place where it is read, and drops those that are never read.
func inline(with *tree.With) tree.Node {
	reads := make([]int, len(with.Queries))
	count := func(n tree.Node) tree.Node {
		if scan, ok := n.(*tree.WithScan); ok {
			reads[scan.Index]++
		}
		return nil
	}
	tree.Rewrite(with.Input, count)
	for i := len(reads) - 1; i >= 0; i-- {
		if reads[i] > 0 {
			tree.Rewrite(with.Queries[i], count)
		}
	}
	kept, positions := &tree.With{}, make([]int, len(reads))
	var replace func(tree.Node) tree.Node
	replace = func(n tree.Node) tree.Node {
		scan, ok := n.(*tree.WithScan)
		switch {
		case !ok:
			return nil
		case reads[scan.Index] == 1:
			return tree.Rewrite(with.Queries[scan.Index], replace)
		}
		return &tree.WithScan{Index: positions[scan.Index], Name: scan.Name, Of: scan.Of}
	}
	for i, q := range with.Queries {
		if reads[i] > 1 {
			positions[i], kept.Queries = len(kept.Queries), append(kept.Queries, tree.Rewrite(q, replace))
		}
	}
	if kept.Input = tree.Rewrite(with.Input, replace); len(kept.Queries) == 0 {
		return kept.Input
	}
	return kept
}
