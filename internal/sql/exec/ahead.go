package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// readWhole is called for a node that takes all its rows before it gives any, before its input is compiled.
// If they come straight from one table, another goroutine will read it meanwhile. The statement uses no other table until that has ended.
func (r *run) readWhole(reader tree.Node) {
	for n := reader; !r.repeated && !slices.ContainsFunc(tree.Exprs(n), mayUseCatalog); {
		switch n = tree.Inputs(n)[0]; n := n.(type) {
		case *tree.Filter, *tree.Project:
		case *tree.Scan:
			r.readsAhead[n] = true
			return
		default:
			return
		}
	}
}

// mayUseCatalog reports whether computing e may reach the catalog, which is not for two goroutines.
// A stable call on a timestamptz depends only on the zone.
func mayUseCatalog(e tree.Expr) bool {
	switch e := e.(type) {
	case *tree.Subquery:
		return true
	case *tree.Call:
		if e.Func.Stable && (e.Func.TakesNulls || !slices.Contains(e.Func.Params, value.Timestamptz)) {
			return true
		}
	}
	return slices.ContainsFunc(tree.Operands(e), mayUseCatalog)
}

// batchesAhead is how many batches may wait. With fewer, the two goroutines wake each other for every one.
const batchesAhead = 8

type copiedBatch struct {
	values []value.Value
	rows   []row
}

// scanAhead scans a table on another goroutine, which it waits for.
func (r *run) scanAhead(n *tree.Scan, emit sink) error {
	const bytes = batchesAhead * streamBytes
	if err := r.lasting.take(bytes); err != nil {
		return err
	}
	defer r.lasting.Give(bytes)
	ctx, cancel := context.WithCancel(r.statement)
	defer context.AfterFunc(r.call, cancel)()
	full, free := make(chan *copiedBatch, batchesAhead), make(chan *copiedBatch, batchesAhead)
	for range batchesAhead {
		free <- &copiedBatch{}
	}
	var failure error
	go func() {
		defer close(full)
		defer func() {
			if bug := recover(); bug != nil {
				failure = fmt.Errorf("scanning %s: %v\n%s", n.Name, bug, debug.Stack())
			}
		}()
		failure = copyBatches(ctx, n, free, full)
	}()
	defer func() {
		cancel()
		for range full {
		}
	}()
	for b := range full {
		if err := cmp.Or(r.cancelled(), emit(b.rows)); err != nil {
			return err
		}
		free <- b
	}
	return cmp.Or(r.cancelled(), failure)
}

func copyBatches(ctx context.Context, n *tree.Scan, free <-chan *copiedBatch, full chan<- *copiedBatch) error {
	rows, err := n.Table.Scan(ctx, n.Columns)
	if err != nil {
		return err
	}
	defer rows.Close()
	for width := len(n.Columns); ; {
		batch, err := rows.Next(ctx)
		if errors.Is(err, tree.ErrEnd) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case b := <-free:
			clear(b.values[min(len(b.values), len(batch)*width):]) // or the texts of a longer batch would stay in memory
			b.values, b.rows = slices.Grow(b.values[:0], len(batch)*width)[:len(batch)*width], b.rows[:0]
			for i, in := range batch {
				b.rows = append(b.rows, b.values[i*width:(i+1)*width])
				copy(b.rows[i], in)
			}
			full <- b
		}
	}
}
