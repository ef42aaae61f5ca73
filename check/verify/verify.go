// Package verify judges a history against the promises in docs/reference/guarantees.md. It does no I/O, and knows
// nothing of how a cluster works.
package verify

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/check/history"
)

// cell is a place that holds one value for good.
type cell struct {
	s history.Series
	t int64
}

// board is the part of a history that concerns one board.
type board struct {
	*Report  // its own
	id       int
	batches  []*history.Batch      // in the order they were made
	attempts map[int][]*history.Op // by batch
	reads    []*history.Op         // those that were answered
	wholes   map[string]*history.Op
	rule     *history.Fault // when the retention rule was set, if it was
	stored   map[cell]value
}

// History checks every promise. If faultsKnown is false, the history does not list all faults, and failed
// requests are not held against the cluster.
func History(h *history.History, faultsKnown bool) *Report {
	r := newReport()
	ops := slices.SortedFunc(slices.Values(h.Ops), func(a, b *history.Op) int { return cmp.Compare(a.Call, b.Call) })
	checkErrors(r, ops)
	checkSheets(r, ops)
	checkLong(r, ops)
	checkDerived(r, ops)
	checkAccess(r, ops)
	checkRules(r, ops)
	ops = slices.DeleteFunc(ops, func(op *history.Op) bool { return op.Kind.Ruled() }) // the others have the same kinds of request
	onBoards := slices.DeleteFunc(slices.Clone(ops), func(op *history.Op) bool {
		return op.Sheet != nil || op.Kind.Long() || op.Kind == history.Derived || op.Kind == history.Access
	})
	checkTokens(r, onBoards)
	checkUnreachable(r, ops, h.Faults)
	checkOverloads(r, ops, h.Faults)
	if faultsKnown {
		checkService(r, ops, h.Faults)
	}
	boards := split(h, onBoards)
	if len(boards) == 0 {
		r.fail(Unfinished, "the history has no board")
	}
	var judges errgroup.Group
	judges.SetLimit(runtime.GOMAXPROCS(0))
	for _, b := range boards {
		judges.Go(func() error { b.judge(); return nil })
	}
	_ = judges.Wait() // none fails
	for _, id := range slices.Sorted(maps.Keys(boards)) {
		r.add(boards[id].Report)
	}
	return r
}

func (b *board) judge() {
	b.findStored()
	b.checkCharts()
	b.checkOrder(b.checkWrites())
	b.checkRetention()
	b.stored = nil
}

func split(h *history.History, ops []*history.Op) map[int]*board {
	var rule *history.Fault
	if i := slices.IndexFunc(h.Faults, func(f *history.Fault) bool { return f.Kind == history.Retention }); i >= 0 {
		rule = h.Faults[i]
	}
	boards := map[int]*board{}
	get := func(id int) *board {
		if boards[id] == nil {
			boards[id] = &board{Report: newReport(), id: id, rule: rule, attempts: map[int][]*history.Op{}, wholes: map[string]*history.Op{}}
		}
		return boards[id]
	}
	for _, batch := range slices.SortedFunc(slices.Values(h.Batches), func(a, b *history.Batch) int { return a.ID - b.ID }) {
		b := get(batch.Board)
		b.batches = append(b.batches, batch)
	}
	for _, op := range ops {
		switch {
		case op.Batch != 0:
			b := get(op.Board)
			b.attempts[op.Batch] = append(b.attempts[op.Batch], op)
		case op.Status == 200 && op.Malformed == "":
			b := get(op.Board)
			b.reads = append(b.reads, op)
			if op.Whole() && b.wholes[op.Snapshot] == nil {
				b.wholes[op.Snapshot] = op
			}
		}
	}
	return boards
}

// mayExpire reports whether a point is left to checkRetention.
func (b *board) mayExpire(t int64) bool { return history.Aging(b.id) && t < history.Horizon }

// firstAcknowledged returns when a batch was first acknowledged, or the end of time.
func (b *board) firstAcknowledged(batch *history.Batch) int64 {
	first := int64(math.MaxInt64)
	for _, op := range b.attempts[batch.ID] {
		if op.Acknowledged() {
			first = min(first, op.Return)
		}
	}
	return first
}
