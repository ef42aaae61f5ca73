// Package exec runs a tree, within a budget of memory.
//
// Each node becomes a source, which pushes batches of rows to the node above it. Filters, projections and limits stream.
package exec

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

type row = []value.Value

// sink takes a batch, on the terms of tree.Rows.Next. An error ends its source.
type sink func([]row) error

// source makes all the rows of a node. It may run many times, but not twice at once.
type source func(sink) error

// Run starts a statement. It reads nothing before the first call of Next, and ends when ctx does, or the context of such a call.
func Run(ctx context.Context, root tree.Node, settings *value.Settings, budget *Budget) (tree.Rows, error) {
	r := &run{statement: ctx, call: ctx, slots: map[int]*value.Value{}, readsAhead: map[*tree.Scan]bool{}, budget: budget}
	r.lasting = r.newAccount()
	own := *settings
	own.Memory, own.Interrupt, r.settings = r.lasting, r.stopped, &own
	return &result{r, r.watch(ctx), pull(r.node(root))}, nil
}

// run is what the nodes of one statement share.
type run struct {
	statement, call context.Context
	settings        *value.Settings
	slots           map[int]*value.Value
	with            []source
	readsAhead      map[*tree.Scan]bool

	budget  *Budget
	spare   int      // taken from the budget, and in no account
	lasting *account // for what is kept until the statement ends

	// repeated is set while the nodes that are compiled will run once for each row of an enclosing query.
	repeated bool
	ended    atomic.Bool // one of the contexts has
}

func (r *run) cancelled() error {
	if r.statement.Err() != nil {
		return context.Cause(r.statement)
	}
	if r.call.Err() != nil {
		return context.Cause(r.call)
	}
	return nil
}

// stopped is cancelled for each small step. It costs next to nothing, but may be a moment late.
func (r *run) stopped() error {
	if !r.ended.Load() {
		return nil
	}
	return r.cancelled()
}

// watch has the end of a context reach stopped.
func (r *run) watch(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { r.ended.Store(true) })
}

func (r *run) slot(number int) *value.Value {
	if r.slots[number] == nil {
		r.slots[number] = new(value.Value)
	}
	return r.slots[number]
}

func (r *run) node(n tree.Node) source {
	if err := r.cancelled(); err != nil {
		return func(sink) error { return err }
	}
	if r.repeated && len(tree.FreeSlots(n)) == 0 {
		return r.replay(r.once(n))
	}
	switch n := n.(type) {
	case *tree.Scan:
		if r.readsAhead[n] {
			delete(r.readsAhead, n) // another part of the tree may share the node
			return func(emit sink) error { return r.scanAhead(n, emit) }
		}
		return func(emit sink) error {
			if err := r.lasting.take(streamBytes); err != nil {
				return err
			}
			defer r.lasting.Give(streamBytes)
			rows, err := n.Table.Scan(r.statement, n.Columns)
			if err != nil {
				return err
			}
			return r.drain(rows, emit)
		}
	case *tree.Values:
		return r.values(n)
	case *tree.Filter:
		return r.filter(n)
	case *tree.Project:
		return r.project(n.Input, n.Exprs)
	case *tree.Expand:
		return r.expand(n)
	case *tree.Aggregate:
		return r.aggregate(n)
	case *tree.Window:
		return r.window(n)
	case *tree.Join:
		return r.join(n)
	case *tree.Sort:
		return r.sort(n, nil)
	case *tree.Limit:
		return r.limit(n)
	case *tree.Distinct:
		if sort, ok := n.Input.(*tree.Sort); ok {
			return r.firstOfEach(sort, n.On)
		}
		return r.distinct(r.node(n.Input), n.On)
	case *tree.SetOp:
		return r.setOp(n)
	case *tree.With:
		for _, q := range n.Queries {
			r.with = append(r.with, r.replay(r.once(q)))
		}
		return r.node(n.Input)
	}
	return r.with[n.(*tree.WithScan).Index]
}

// compiledAs compiles a node that will, or will not, run many times.
func (r *run) compiledAs(repeated bool, n tree.Node) source {
	before := r.repeated
	defer func() { r.repeated = before }()
	r.repeated = repeated
	return r.node(n)
}

// once runs a node when its rows are first needed, and keeps them.
func (r *run) once(n tree.Node) func() ([]row, error) {
	input := r.compiledAs(false, n)
	var kept *store
	return func() ([]row, error) {
		if kept != nil {
			return kept.rows, nil
		}
		s := &store{account: r.lasting}
		if err := input(s.addAll); err != nil {
			return nil, err
		}
		kept = s
		return s.rows, nil
	}
}

func (r *run) replay(kept func() ([]row, error)) source {
	return func(emit sink) error {
		rows, err := kept()
		if err != nil {
			return err
		}
		return r.emitAll(rows, emit)
	}
}

// emitAll emits rows in batches, and leaves their list as it is.
func (r *run) emitAll(rows []row, emit sink) error {
	var batch []row
	for len(rows) > 0 {
		n := min(len(rows), batchRows)
		batch, rows = append(batch[:0], rows[:n]...), rows[n:]
		if err := r.stopped(); err != nil {
			return err
		}
		if err := emit(batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) drain(rows tree.Rows, emit sink) error {
	defer rows.Close()
	for {
		if err := r.cancelled(); err != nil {
			return err
		}
		batch, err := rows.Next(r.call)
		if errors.Is(err, tree.ErrEnd) {
			return nil
		}
		if err == nil {
			err = emit(batch)
		}
		if err != nil {
			return err
		}
	}
}

// until runs a source for as long as take asks for more.
func until(input source, take func([]row) (more bool, _ error)) error {
	enough := errors.New("enough rows")
	err := input(func(batch []row) error {
		more, err := take(batch)
		if err == nil && !more {
			return enough
		}
		return err
	})
	if errors.Is(err, enough) {
		return nil
	}
	return err
}

// puller reads a source batch by batch.
type puller struct {
	resume func() ([]row, bool)
	stop   func()
	err    error
}

func pull(input source) *puller {
	p := &puller{}
	p.resume, p.stop = iter.Pull(func(yield func([]row) bool) {
		p.err = until(input, func(batch []row) (bool, error) { return len(batch) == 0 || yield(batch), nil })
	})
	return p
}

// next returns no rows at the end.
func (p *puller) next() ([]row, error) {
	batch, _ := p.resume()
	return batch, p.err
}

type result struct {
	*run
	unwatch func() bool
	rows    *puller
}

func (r *result) Next(ctx context.Context) ([][]value.Value, error) {
	if r.call = ctx; ctx != r.statement {
		defer r.watch(ctx)()
	}
	if err := r.cancelled(); err != nil {
		return nil, err
	}
	batch, err := r.rows.next()
	if len(batch) == 0 && err == nil {
		return nil, tree.ErrEnd
	}
	return batch, err
}

func (r *result) Close() {
	r.rows.stop()
	r.unwatch()
	r.lasting.close()
	r.budget.Give(r.spare)
	r.spare = 0
}
