package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// foldCall is one wire.FoldRequest at a worker.
type foldCall struct {
	wire.FoldRequest
	plan      *fold.Plan
	spec      stitch.Spec // asks for what the plan needs of stored summaries
	turn      *turn
	selectors []selector.Selector
	matching  *matching
	bytes     atomic.Int64 // of its finished sheets, or of its quotes
}

// serveFold answers each home group or batch by itself, on as many cores as are free.
func (w *Worker) serveFold(ctx context.Context, data []byte) (*wire.Reply, error) {
	call := new(foldCall)
	_, err := call.UnmarshalMsg(data)
	if err == nil {
		call.plan, err = call.Spec.Plan()
	}
	if err == nil {
		call.selectors, err = selector.ParseAll(call.Selectors)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.FoldMethod, err)
	}
	if !call.Spec.ByLabels && call.plan.Merges() && slices.Contains(call.plan.Reducers, fold.Reducer{Op: "time_weighted_mean"}) {
		return nil, cluster.Errorf(cluster.Unavailable, "a node of release 0.6.1 cannot merge the means over time of an upgraded one: ask an upgraded node")
	}
	call.turn = w.turnOf(ctx, call.Ticket)
	call.spec = stitch.Spec{Start: call.Start, End: call.End, Aggregation: &chart.Aggregation{Windows: call.plan.Windows, Functions: call.plan.Functions}}
	results := make([]wire.Result, len(call.Homes)+len(call.Batches))
	width := w.widthFor(len(results), slices.ContainsFunc(call.Batches, func(b wire.Batch) bool { return cluster.AnyOffloaded(b.Files) }))
	call.matching = w.newMatching(call.turn, call.selectors, call.Timeout, min(width, w.cfg.Cores), len(call.Homes), func(i int) wire.GroupAt {
		return wire.GroupAt{Group: call.Homes[i].Group, Index: call.Homes[i].Index}
	})
	call.matching.scans = 2
	_ = sched.Each(w.rt, len(results), width, func(i int) (err error) { // each fails alone
		task := &foldTask{foldCall: call, longTask: w.newLongTask(ctx, call.turn, i)}
		if i < len(call.Homes) {
			results[i].Data, err = task.answerHome(&call.Homes[i])
		} else {
			results[i].Data, err = task.answerBatch(&call.Batches[i-len(call.Homes)])
		}
		if err != nil {
			results[i] = wire.Result{Err: cluster.AsError(err)}
		}
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return call.turn.reply(results, width), nil
}

// foldTask is the work on one home group or batch.
type foldTask struct {
	*foldCall
	*foldScratch
	longTask
	out wire.Folded
	dry bool // it only prices
}

type foldScratch struct {
	scratch
	folder   fold.Folder
	operands [fold.MaxOperands]*operand
	enders   []*ender
}

// operand is another field of the stretch's device.
type operand struct {
	sample.Part
	present bool
	t       []int64
	v       []float64
	column  []float64
}

var foldScratchPool = sync.Pool{New: func() any { return new(foldScratch) }}

// run is onCore with scratch memory.
func (t *foldTask) run(f func() error) error {
	return t.onCore(func() (err error) {
		s := foldScratchPool.Get().(*foldScratch)
		t.foldScratch, t.out = s, wire.Folded{}
		s.folder.Reset(t.plan)
		err = f()
		if err == nil && s.ScratchBytes()+s.arena.Bytes()+s.sides.Bytes()+s.folder.ScratchBytes() <= keptScratchBytes {
			s.Part.Reset(nil, nil, nil, 0, 0)
			clear(s.operands[:])
			s.enders = nil
			foldScratchPool.Put(s)
		}
		return err
	})
}

// pause lets other queries have the core, since a fold may take long, and ends a fold that has grown too large.
func (t *foldTask) pause() error {
	if !t.Quote && t.bytes.Load()+t.folder.Bytes() > t.Allowance {
		return wire.TooManyValues(t.Allowance)
	}
	return t.giveWay()
}

// closeGroup adds the folder's sheet to the answer.
func (t *foldTask) closeGroup(group uint32) {
	if sheet := t.folder.Sheet(); len(sheet) > 0 {
		t.out.Sheets = append(t.out.Sheets, wire.Sheet{Group: group, Data: sheet})
		t.bytes.Add(int64(len(sheet)))
	}
}

func (t *foldTask) answerBatch(b *wire.Batch) ([]byte, error) {
	t.worker.cfg.Endpoint.Backlog.Add(b.Work)
	defer t.worker.cfg.Endpoint.Backlog.Add(-b.Work)
	err := t.readBatch(b, func(files []batchFile, r *rehearser) error {
		return t.run(func() (err error) {
			if r != nil {
				err = t.rehearse(r, b, files)
			}
			var p wire.Patch
			for rest := b.Patches; len(rest) > 0 && err == nil; {
				before := p.Group
				if rest, err = p.UnmarshalMsg(rest); err != nil {
					return err
				}
				if p.Group != before {
					t.closeGroup(before)
				}
				err = t.foldPatch(b, files, &p)
			}
			t.closeGroup(p.Group)
			sched.Spend(t.worker.rt, wire.WorkTime(b.Work))
			return err
		})
	})
	return wire.Encode(&t.out), err
}

func partsOf(b *wire.Batch, p *wire.Patch) []wire.PatchPart {
	if len(p.Parts) > 0 {
		return p.Parts
	}
	return []wire.PatchPart{{ID: p.ID, First: b.First, Runs: []uint32{p.File}}}
}

// foldPatch adds a stretch to the folder's group.
func (t *foldTask) foldPatch(b *wire.Batch, files []batchFile, p *wire.Patch) error {
	parts := partsOf(b, p)
	err := t.load(&t.Part, b, files, &parts[0])
	t.folder.Begin(b.Lone)
	t.folder.LimitLines(b.Hold)
	if b.Own >= 0 && b.Own < len(t.plan.Operands) {
		t.folder.Counter(t.plan.Operands[b.Own].Field)
	}
	if err == nil && !t.beginTally() && t.plan.Stored() {
		t.EachWindow(&t.spec, t.folder.Window)
	} else if err == nil {
		err = t.scan(b, files, parts[1:])
	}
	if err = errors.Join(err, t.Part.Err()); err != nil {
		return err
	}
	for _, ends := range t.folder.End() {
		t.bytes.Add(fold.EndsBytes)
		t.out.Ends = append(t.out.Ends, wire.StretchEndsOf(p.Group, p.ID, ends))
	}
	return t.pause()
}

// tallied returns the times of the first and last point of Part, if the plan Tallies it.
func (t *foldTask) tallied() (first, last int64, ok bool) {
	n := t.Part.Len()
	if n == 0 || t.plan.Apart || t.plan.Single() { // which spares looking at the points
		return 0, 0, false
	}
	first, last = t.Part.At(0).T, t.Part.At(n-1).T
	return first, last, t.Part.Err() == nil && t.plan.Tallies(first, last, int64(n))
}

func (t *foldTask) beginTally() bool {
	first, last, ok := t.tallied()
	if ok {
		t.folder.Tally(first, last)
	}
	return ok
}

func (t *foldTask) load(into *sample.Part, b *wire.Batch, files []batchFile, p *wire.PatchPart) error {
	t.runs = t.runs[:0]
	var holes []manifest.Holes
	for _, file := range p.Runs {
		run, err := files[file].run(p.ID)
		if err != nil {
			return err
		}
		t.runs = append(t.runs, run)
		if len(p.Holes) > 0 {
			holes = append(holes, p.Holes.In(b.Files[file].ID))
		}
	}
	into.ResetCut(t.runs, holes, p.T, p.V, max(b.First, p.First), b.Last)
	return into.Err()
}

// scan gives the folder the raw points of Part.
func (t *foldTask) scan(b *wire.Batch, files []batchFile, others []wire.PatchPart) (err error) {
	for i := range t.plan.Operands {
		if t.operands[i] != nil {
			t.operands[i].present = false
		}
	}
	t.enders = t.enders[:0]
	for k := 0; k < len(others) && err == nil; k++ {
		i := others[k].Operand
		if i == wire.Ender {
			t.enders = append(t.enders, new(ender))
			err = t.load(&t.enders[len(t.enders)-1].Part, b, files, &others[k])
			continue
		}
		if t.operands[i] == nil {
			t.operands[i] = new(operand)
		}
		o := t.operands[i]
		o.present = true
		err = t.load(&o.Part, b, files, &others[k])
	}
	column := func(i int, at []int64) []float64 {
		o := t.operands[i]
		switch {
		case i == b.Own:
			return t.values[slice.Search(t.times, at[0]):][:len(at)]
		case o == nil || !o.present:
			return fold.Align(nil, at[:1], nil, nil)
		}
		o.align(at)
		err = errors.Join(err, o.Err())
		return o.column
	}
	for from, n := 0, t.Part.Len(); from < n && err == nil; from += fold.BlockPoints {
		t.times, t.values = t.Part.AppendPoints(t.times[:0], t.values[:0], from, min(from+fold.BlockPoints, n))
		if err = t.Part.Err(); err == nil {
			t.foldBetweenEnds(b.Tests, column)
		}
		if err == nil {
			err = t.pause()
		}
	}
	if at, found := t.nextEnd(); found && err == nil {
		t.folder.Cut(at)
	}
	for _, e := range t.enders {
		err = errors.Join(err, e.Err())
	}
	return err
}

// align sets column to the operand's values at some times.
func (o *operand) align(at []int64) {
	o.column = o.column[:0]
	for len(at) > 0 && o.Err() == nil {
		from := o.AppendRanks(nil, at[:1])[0]
		to := min(from+fold.BlockPoints, o.Len())
		o.t, o.v = o.AppendPoints(o.t[:0], o.v[:0], from, to)
		n := len(at)
		if to < o.Len() && len(o.t) > 0 {
			n = max(1, slice.Search(at, o.t[len(o.t)-1]+1))
		}
		o.column, at = fold.Align(o.column, at[:n], o.t, o.v), at[n:]
	}
	if len(o.column) == 0 {
		o.column = fold.Align(o.column, at[:1], nil, nil)
	}
}
