package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/sides"
)

const (
	// threadWork is the least that is worth waking another core for.
	threadWork = 4 * wire.ChunkWork
	// TaskBytes is about the scratch memory of an open task.
	TaskBytes = 512 << 10
	// keptScratchBytes is the most scratch memory that is worth reusing.
	keptScratchBytes = 1 << 20
	keptScratchFor   = 2 * time.Second
	keptTasks        = 2048
	// A run of over longestCopy bytes is much of its file, which takes no memory to fetch.
	longestCopy = 2 << 20
)

// workCall is one request at a worker.
type workCall struct {
	wire.WorkRequest
	worker  *Worker
	spec    *stitch.Spec
	turn    *turn
	crew    crew
	preload preload
	runsAt  []int // where each task's runs begin, and where the last one's end
	results []wire.Result
	drawing *drawing // that it is part of, if any
	lends   bool     // its tasks ask for their runs
}

// chunk is the tasks [from, to), which are of one group.
type chunk struct {
	from, to int
	work     int64
	out      [][]byte // holds its results' data
}

// sources is where a chunk's runs are.
type sources struct {
	refs  []cluster.FileRef
	index []uint32      // in the request of each ref, ascending
	files []*slice.File // of each ref
	kept  []*cache.Copy // for each of the chunk's runs; nil if it is read from its file
}

// scratch is large, so only an open task has one.
type scratch struct {
	stitch.Worker
	runs   []slice.Run
	holes  []manifest.Holes // of each run, if any has some
	arena  home.Arena
	ids    []uint32
	times  []int64
	values []float64
	refs   []*cluster.FileRef
	sides  sides.Reader

	segments []stitch.Segment
}

var (
	sourcesPool = sync.Pool{New: func() any { return new(sources) }}
	tasksPool   = sync.Pool{New: func() any { return new([]wire.WorkTask) }}
	// The scratch memory that was used last is the likeliest to be in a cache of the processor. There is room for
	// that of all open tasks, whose number Config.Tasks bounds.
	scratchPool = buffers.NewPool[*scratch](1, 2*mostReadersPerCore*runtime.GOMAXPROCS(0)*TaskBytes, keptScratchFor)
)

// serveWork answers steps, on as many cores as are free.
func (w *Worker) serveWork(ctx context.Context, data []byte) (*wire.Reply, error) {
	return w.serve(ctx, &workCall{worker: w}, data)
}

func (w *Worker) serveLend(ctx context.Context, data []byte) (*wire.Reply, error) {
	return w.serve(ctx, &workCall{worker: w, lends: true}, data)
}

func (w *Worker) serve(ctx context.Context, call *workCall, data []byte) (*wire.Reply, error) {
	tasks := tasksPool.Get().(*[]wire.WorkTask)
	call.Tasks = *tasks
	defer func() {
		if cap(call.Tasks) <= keptTasks {
			clear(call.Tasks)
			*tasks = call.Tasks[:0]
			tasksPool.Put(tasks)
		}
	}()
	if _, err := call.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.WorkMethod, err)
	}
	call.spec, call.turn = call.Spec.Stitch(), w.turnOf(ctx, call.Ticket)
	order := sortByFile(&call.WorkRequest)
	buffers := call.run(ctx)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r := call.turn.reply(asAsked(call.results, order), call.crew.widest)
	r.Buffers = buffers
	return r, nil
}

// run fills in the results, and returns the buffers that they lie in.
func (call *workCall) run(ctx context.Context) (buffers [][]byte) {
	w, used := call.worker, call.turn.used.Load()
	call.runsAt, call.results = make([]int, len(call.Tasks)+1), make([]wire.Result, len(call.Tasks))
	var chunks []*chunk
	var total int64
	for i := range call.Tasks {
		t := &call.Tasks[i]
		if n := len(chunks); n == 0 || chunks[n-1].work >= wire.ChunkWork || call.Tasks[i-1].Group != t.Group {
			chunks = append(chunks, &chunk{from: i})
		}
		c := chunks[len(chunks)-1]
		c.to, c.work, total = i+1, c.work+int64(t.Work), total+int64(t.Work)
		call.runsAt[i+1] = call.runsAt[i] + t.Runs
	}
	defer call.startPreload(ctx)()
	w.cfg.Endpoint.Backlog.Add(total)
	call.crew.call, call.crew.chunks = call, chunks
	call.crew.run(ctx, max(1, min(w.cfg.Cores, len(chunks), int(total/threadWork)+1)))
	if ctx.Err() == nil {
		w.cfg.Endpoint.Worked(total, time.Duration(call.turn.used.Load()-used))
	}
	for _, c := range call.crew.chunks {
		buffers = append(buffers, c.out...)
	}
	return buffers
}

// runChunk fills in a chunk's results. One bad file fails only the tasks that need it.
func (call *workCall) runChunk(ctx context.Context, c *chunk) {
	if call.preload.await(ctx, call.Runs[call.runsAt[c.from]:call.runsAt[c.to]]); ctx.Err() != nil {
		return
	}
	var err error
	if call.drawing == nil && slices.ContainsFunc(call.Tasks[c.from:c.to], func(t wire.WorkTask) bool { return t.AtHome }) {
		patience, cancel := call.worker.rt.WithTimeout(ctx, catchUpTime)
		err = call.worker.awaitIndex(patience, call.Groups[call.Tasks[c.from].Group])
		cancel()
	}
	behind := err
	if err == nil {
		err = call.answer(ctx, c)
		if err == nil {
			return
		}
	}
	for i := c.from; i < c.to && ctx.Err() == nil; i++ {
		if behind != nil && call.Tasks[i].AtHome {
			err = behind
		} else if c.to-c.from > 1 {
			one := chunk{from: i, to: i + 1}
			err = call.answer(ctx, &one)
			c.out = append(c.out, one.out...)
		}
		if err != nil {
			call.results[i] = wire.Result{Err: cluster.AsError(err)}
		}
	}
}

func (call *workCall) answer(ctx context.Context, c *chunk) error {
	src := sourcesPool.Get().(*sources)
	defer sourcesPool.Put(src)
	call.findSources(ctx, c, src)
	sh := &shift{call: call, ctx: ctx, chunk: c, task: c.from, next: c.from, core: core{turn: call.turn, late: time.Duration(call.crew.shifts.Add(1))}}
	sh.far = slices.ContainsFunc(src.refs, func(ref cluster.FileRef) bool { return ref.Offloaded() })
	sh.batch.Begin(ctx, sh)
	defer sh.batch.End()
	// Files are opened before a core is taken, as they may have to be fetched.
	err := call.worker.cfg.Store.ReadFor(ctx, sh, src.refs, func(files []*slice.File) error {
		src.files = files
		return sh.run(len(files) > 0 || call.drawing != nil || slices.ContainsFunc(call.Tasks[c.from:c.to], isStored), func() error { return call.answerTasks(ctx, sh, src) })
	})
	if errors.Is(err, slice.ErrDamaged) {
		call.worker.cfg.Caches.Runs.Drop(src.kept)
	}
	clear(src.kept)
	src.files = nil
	return err
}

func (call *workCall) findSources(ctx context.Context, c *chunk, src *sources) {
	src.index, src.kept, src.refs = src.index[:0], src.kept[:0], src.refs[:0]
	short := call.copyShortRuns(ctx, c)
	for i := c.from; i < c.to; i++ {
		for n, file := range call.Runs[call.runsAt[i]:call.runsAt[i+1]] {
			if call.Tasks[i].Stored {
				src.kept = append(src.kept, nil)
				continue
			}
			var kept *cache.Copy
			if call.drawing != nil {
				kept = call.drawing.copies[call.runsAt[i]+n]
			} else if ref := &call.Files[file]; ref.Offloaded() { // any node can read it
				kept = call.worker.cfg.Caches.Runs.Find(ref, call.Tasks[i].ID)
			} else if kept = short[file][call.Tasks[i].ID]; kept == nil {
				kept = call.worker.copyOf(ctx, ref, call.Tasks[i].ID, longestCopyOf(ref))
			}
			src.kept = append(src.kept, kept)
			if kept == nil {
				src.index = append(src.index, file)
			}
		}
	}
	slices.Sort(src.index)
	src.index = slices.Compact(src.index)
	for _, i := range src.index {
		src.refs = append(src.refs, call.Files[i])
	}
}

// longestCopyOf returns the size of run from which a task fetches the whole file. A large one would take most of the budget.
func longestCopyOf(ref *cluster.FileRef) int {
	if ref.Size > mostBorrowedBytes {
		return mostBorrowedBytes
	}
	return longestCopy
}

func (call *workCall) answerTasks(ctx context.Context, sh *shift, src *sources) (err error) {
	s, c := takeScratch(), sh.chunk
	heads, err := call.readHeads(ctx, sh, s)
	if err != nil {
		return err
	}
	defer call.worker.contain(&err)
	err = sh.each(func() error {
		if s == nil {
			s = takeScratch()
		}
		kept := src.kept[call.runsAt[sh.task]-call.runsAt[c.from]:]
		return call.answerTask(sh, s, func() error { return call.load(sh.task, s, src, kept, heads) })
	}, func() {
		if len(heads) == 0 { // else they lie in it
			s.release()
			s = nil
		}
	})
	if err == nil && s != nil {
		s.release()
	}
	return err
}

func takeScratch() *scratch {
	if s := scratchPool.Take(0); s != nil {
		return s
	}
	return new(scratch)
}

func (s *scratch) release() {
	if s.ScratchBytes()+s.arena.Bytes()+s.sides.Bytes() <= keptScratchBytes {
		s.Part.OnlyCounted = false
		s.Part.Reset(nil, nil, nil, 0, 0)
		scratchPool.Keep(0, s, TaskBytes)
	}
}

// answerTask writes a task's result at the end of the chunk's buffers.
func (call *workCall) answerTask(sh *shift, s *scratch, load func() error) (err error) {
	i, c := sh.task, sh.chunk
	t := &call.Tasks[i]
	if n := len(c.out); n == 0 || cap(c.out[n-1])-len(c.out[n-1]) < t.Bytes+8 {
		size := 0
		for k := i; k < c.to; k++ {
			size += call.Tasks[k].Bytes + 8
		}
		c.out = append(c.out, buffers.Get(size)[:0])
	}
	out := &c.out[len(c.out)-1]
	from := wire.Aligned(len(*out), t.Bytes)
	data := (*out)[from:from]
	switch {
	case call.drawing != nil:
		data, err = call.drawing.answer(data, sh, s, load)
	case call.lends:
		data, err = lend(data, t, s, load)
	case t.Stored:
		data, err = call.answerStored(data, sh, s)
	default:
		if err = load(); err == nil {
			data, err = s.Answer(data, call.spec, t.Question)
		}
	}
	call.results[i].Data = data
	if from+len(data) <= cap(*out) { // else the answer has moved to new memory
		*out = (*out)[:from+len(data)]
	}
	return err
}

// readHeads returns the unsealed points that a chunk needs from this node's replica.
func (call *workCall) readHeads(ctx context.Context, sh *shift, s *scratch) ([]home.View, error) {
	if call.drawing != nil {
		return call.drawing.views, nil
	}
	if call.lends {
		return nil, nil
	}
	c := sh.chunk
	at := call.Groups[call.Tasks[c.from].Group]
	sel := home.Selection{IDs: s.ids[:0], First: call.spec.Last(), Last: call.spec.Start, Layout: at.Layout, KeepSealed: at.KeepSealed, Arena: &s.arena}
	for i := c.from; i < c.to; i++ {
		if t := &call.Tasks[i]; t.AtHome {
			sel.IDs, sel.First, sel.Last = append(sel.IDs, t.ID), min(sel.First, t.First), max(sel.Last, t.Last)
		}
	}
	if len(sel.IDs) == 0 {
		return nil, nil
	}
	slices.Sort(sel.IDs)
	sel.IDs = slices.Compact(sel.IDs)
	s.ids = sel.IDs
	call.turn.prepare(&sel)
	reading, err := call.worker.cfg.Home.ReadOnCore(ctx, at.Group, at.Index, &sel, sh.core.without)
	if err != nil {
		return nil, err
	}
	return reading.Views, nil
}

// load points the worker at task i's piece.
func (call *workCall) load(i int, s *scratch, src *sources, kept []*cache.Copy, heads []home.View) error {
	t := &call.Tasks[i]
	s.runs, s.holes = s.runs[:0], s.holes[:0]
	for n, file := range call.Runs[call.runsAt[i]:call.runsAt[i+1]] {
		if len(t.Holes) > 0 {
			s.holes = append(s.holes, t.Holes.In(call.Files[file].ID))
		}
		if kept[n] != nil {
			s.runs = append(s.runs, kept[n].Run)
			continue
		}
		k, _ := slices.BinarySearch(src.index, file)
		run, err := src.files[k].Run(t.ID)
		if err != nil {
			return fmt.Errorf("file %v: %w", src.refs[k].ID, err)
		}
		s.runs = append(s.runs, run)
	}
	if call.lends {
		return nil
	}
	s.Part.OnlyCounted = call.spec.OnlyCounts(t.Question)
	if !t.AtHome {
		s.times, s.values = stitch.Points(t.Loose).AppendTo(s.times[:0], s.values[:0])
		if t.First > t.Last {
			t.First, t.Last = math.MinInt64, math.MaxInt64
		}
		s.Part.ResetCut(s.runs, s.holes, s.times, s.values, t.First, t.Last)
		return nil
	}
	k := sort.Search(len(heads), func(i int) bool { return heads[i].ID >= t.ID })
	if k == len(heads) || heads[k].ID != t.ID {
		return fmt.Errorf("group %d has no series %d", call.Groups[t.Group].Group, t.ID)
	}
	s.Part.ResetCut(s.runs, s.holes, heads[k].T, heads[k].V, t.First, t.Last)
	return nil
}
