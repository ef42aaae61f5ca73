package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

// scanCall is one wire.ScanRequest at a worker.
type scanCall struct {
	wire.ScanRequest
	worker   *Worker
	turn     *turn
	programs []*derive.Program
	tests    []map[int]*derive.TextTest // of each program, by input
	spec     *stitch.Spec
	plan     *fold.Plan
	borrowed borrowedRuns
	bytes    atomic.Int64 // of its sheets or states so far
}

// serveScan answers each task by itself, on as many cores as are free.
func (w *Worker) serveScan(ctx context.Context, data []byte) (*wire.Reply, error) {
	call := &scanCall{worker: w}
	if err := call.decode(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ScanMethod, err)
	}
	call.turn = w.turnOf(ctx, call.Ticket)
	call.borrowed.expect(call)
	results, order := make([]wire.Result, len(call.Tasks)), make([]int, len(call.Tasks))
	for i := range order {
		order[i] = i
		w.cfg.Endpoint.Backlog.Add(call.Tasks[i].Work)
	}
	// Tasks of one time share what they borrow, and can then let it go.
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(call.Tasks[a].First, call.Tasks[b].First) })
	width := w.widthFor(len(results), cluster.AnyOffloaded(call.Files))
	// The plan has paid for the runs. Which of them move depends on the nodes that are up or idle, and must not decide a refusal.
	priced := rpc.AsUpkeep(ctx)
	_ = sched.Each(w.rt, len(results), width, func(k int) error { // each fails alone
		i := order[k]
		task := &scanTask{longTask: w.newLongTask(priced, call.turn, k), ScanTask: &call.Tasks[i], call: call, onTab: ctx}
		defer w.cfg.Endpoint.Backlog.Add(-task.Work)
		if err := task.answer(); err != nil {
			results[i].Err = cluster.AsError(err)
		} else {
			results[i].Data = task.encoded
		}
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return call.turn.reply(results, width), nil
}

func (call *scanCall) decode(data []byte) (err error) {
	if _, err := call.UnmarshalMsg(data); err != nil {
		return err
	}
	searches := selector.Searches{}
	for i := range call.Programs {
		if call.programs = append(call.programs, call.Programs[i].Derive()); !call.programs[i].Valid() {
			return errors.New("malformed formula")
		}
		call.tests = append(call.tests, call.Programs[i].TextTests(searches))
	}
	if call.spec = call.Spec.Stitch(); call.Op == wire.ScanFold {
		call.plan, err = call.Fold.Plan()
		for i := 0; i < len(call.programs) && err == nil; i++ {
			call.programs[i].Cuts = call.plan.CutsLines()
		}
	}
	return err
}

// scanTask is the work on one span.
type scanTask struct {
	longTask
	*wire.ScanTask
	*scanScratch
	call    *scanCall
	onTab   context.Context // for a seal's points, which no plan foresees
	runs    map[runAt]slice.Run
	err     error // that has ended a stream
	out     wire.Scanned
	encoded []byte
}

type scanScratch struct {
	streams      [2]pointStream
	streamer     stitch.Streamer
	folder, held fold.Folder
	binner       fold.Binner
	heads        []home.View
	arena        home.Arena
	data         []byte
}

var scanScratchPool = sync.Pool{New: func() any { return new(scanScratch) }}

func (t *scanTask) answer() error {
	return t.withRuns(func() error {
		return t.onCore(func() error {
			s := scanScratchPool.Get().(*scanScratch)
			t.scanScratch, t.err, t.out = s, nil, wire.Scanned{}
			err := t.readHeads()
			if err == nil {
				err = t.do()
			}
			if err = cmp.Or(t.err, err); err != nil {
				return err
			}
			t.encoded = wire.Encode(&t.out)
			sched.Spend(t.worker.rt, wire.WorkTime(t.Work))
			if s.streamer.ScratchBytes()+s.arena.Bytes()+s.folder.ScratchBytes()+s.held.ScratchBytes()+cap(s.data) <= keptScratchBytes {
				s.streams[0].release()
				s.streams[1].release()
				scanScratchPool.Put(s)
			}
			return nil
		})
	})
}

func (t *scanTask) do() (err error) {
	switch t.call.Op {
	case wire.ScanLast:
		t.findLast()
	case wire.ScanEnds:
		t.findEnds()
	case wire.ScanChart:
		piece := stitch.Flowing{Open: func(which int) stitch.Stream { return t.open(which) }, Count: int(t.Count), Last: t.LastPoint}
		t.data, err = t.streamer.Answer(t.data[:0], t.call.spec, piece, t.Question)
		t.out.Data = t.data
	case wire.ScanFold:
		return t.fold()
	case wire.ScanStates:
		return t.findStates()
	case wire.ScanPage:
		t.page()
	default:
		return fmt.Errorf("there is no scan of kind %d", t.call.Op)
	}
	return err
}

func (t *scanTask) findLast() {
	f := t.streams[0].feed(t, 0)
	t.out.Carried = make([]wire.ScanCarry, 1)
	if f.load() {
		last := f.part.At(f.part.Len() - 1)
		t.out.Carried[0], t.err = wire.ScanCarry{T: last.T, V: last.V, Has: true}, f.part.Err()
	}
}

func (t *scanTask) findEnds() {
	s, ends := t.open(0), make([]wire.ScanCarry, 2)
	for times, values := s.Next(); len(times) > 0; times, values = s.Next() {
		if !ends[0].Has {
			ends[0] = wire.ScanCarry{T: times[0], V: values[0], Has: true}
		}
		ends[1] = wire.ScanCarry{T: times[len(times)-1], V: values[len(values)-1], Has: true}
	}
	t.out.Carried = ends
	t.out.SetTrace(s.Trace())
}

func (t *scanTask) fold() error {
	s, plan := &t.open(0).Stream, t.call.plan
	points := s
	if plan.TakesPoints() && t.hidesPoints() {
		points = &t.openFeeds(1, t.inputs()).Stream
	}
	t.folder.Reset(plan)
	t.folder.Begin(t.Lone)
	if plan.CutsLines() {
		t.folder.LimitLines(t.call.programs[t.Program].LineHold())
	}
	t.held.Reset(plan)
	t.held.Begin(false)
	if err := t.foldStream(s, plan, true, points == s); err != nil {
		return err
	}
	if points != s {
		if err := t.foldStream(points, plan, false, true); err != nil {
			return err
		}
	}
	if plan.Binned() {
		t.binner.Flush(&t.folder)
	}
	for _, f := range []*fold.Folder{&t.folder, &t.held} {
		for _, ends := range f.End() {
			t.out.Ends = append(t.out.Ends, wire.StretchEndsOf(0, 0, ends))
		}
		if sheet := f.Sheet(); len(sheet) > 0 {
			t.out.Sheets = append(t.out.Sheets, wire.Sheet{Data: sheet})
			t.call.bytes.Add(int64(len(sheet)))
		}
	}
	t.out.SetTrace(s.Trace())
	return nil
}

// hidesPoints reports whether the line is stored text, which numbers may end at its own times. Such strings never hold, but are
// points all the same.
func (t *scanTask) hidesPoints() bool {
	return slices.ContainsFunc(t.Feeds[t.inputs():], func(ender wire.ScanFeed) bool {
		return ender.AtSameTime && t.call.tests[t.Program][ender.Ends] == nil
	})
}

// foldStream folds its held values, its points or both. It counts the sheets as they grow, as the tasks on other cores share the allowance.
func (t *scanTask) foldStream(s *derive.Stream, plan *fold.Plan, held, points bool) error {
	var counted int64
	defer func() { t.call.bytes.Add(-counted) }()
	for s.Next() {
		if held {
			t.held.Held(s.Held.First, s.Held.Last, s.Held.V)
		}
		if plan.Binned() {
			if err := t.binner.Add(&t.folder, s.T, s.V, s.Beside); err != nil {
				return err
			}
		} else if t.call.programs[t.Program].CutsRises {
			t.folder.Readings(s.T, s.V, s.Beside)
		} else if points && plan.TakesPoints() {
			t.folder.Points(s.T, s.V, 0, nil)
		}
		growth := t.folder.Bytes() + t.held.Bytes() - counted
		if counted += growth; t.call.bytes.Add(growth) > t.call.Allowance {
			counted = 0 // it stays, so that the call's other tasks end too
			return wire.TooManyValues(t.call.Allowance)
		}
	}
	return nil
}

func (t *scanTask) findStates() error {
	s, found := &t.open(0).Stream, derive.States{MinLength: t.call.MinLength, Open: true}
	for counted := 0; s.Next(); counted = len(found.V) {
		if found.Add(&s.Held); len(found.V) != counted && t.call.bytes.Add(int64(len(found.V)-counted)*wire.StateBytes) > t.call.Allowance {
			return wire.TooManyStates(t.call.Allowance)
		}
	}
	t.out.First, t.out.Last, t.out.V = found.First, found.Last, found.V
	t.out.SetTrace(s.Trace())
	return nil
}

func (t *scanTask) page() {
	var times []int64
	var values []float64
	s := &t.open(0).Stream
	for int64(len(times)) < t.Count && s.Next() {
		times, values = append(times, s.T...), append(values, s.V...)
	}
	var carried []derive.Carry
	t.out.Next, carried, t.out.More = s.Rest()
	for _, c := range carried {
		t.out.Carried = append(t.out.Carried, wire.ScanCarryOf(c))
	}
	t.out.Data = compact.AppendPoints(nil, compact.Origin(t.First), times, values)
}
