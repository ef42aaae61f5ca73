package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/cache"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

const (
	// threadWork is the least that is worth waking another core for.
	threadWork = 4 * wire.ChunkWork
	// keptScratchBytes is the most scratch memory that is worth reusing.
	keptScratchBytes = 1 << 20
)

// workCall is one request at a worker.
type workCall struct {
	wire.WorkRequest
	worker  *Worker
	spec    *stitch.Spec
	turn    *turn
	runsAt  []int // where each task's runs begin, and where the last one's end
	results []wire.Result
}

// chunk is the tasks [from, to), which are of one group.
type chunk struct {
	from, to int
	work     int64
	out      [][]byte // holds its results' data
}

type scratch struct {
	stitch.Worker
	refs   []cluster.FileRef
	files  []uint32      // the index in the request of each ref, ascending
	kept   []*cache.Copy // for each of the chunk's runs; nil if it is read from its file
	runs   []slice.Run
	holes  []manifest.Holes // of each run, if any has some
	ids    []uint32
	times  []int64
	values []float64
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// serveWork answers steps, on as many cores as are free.
func (w *Worker) serveWork(ctx context.Context, data []byte) (*wire.Reply, error) {
	call := &workCall{worker: w}
	if _, err := call.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.WorkMethod, err)
	}
	call.spec, call.turn = call.Spec.Stitch(), w.turnOf(call.Ticket)
	call.runsAt, call.results = make([]int, len(call.Tasks)+1), make([]wire.Result, len(call.Tasks))
	var chunks []chunk
	var total int64
	for i := range call.Tasks {
		t := &call.Tasks[i]
		if n := len(chunks); n == 0 || chunks[n-1].work >= wire.ChunkWork || call.Tasks[i-1].Group != t.Group {
			chunks = append(chunks, chunk{from: i})
		}
		c := &chunks[len(chunks)-1]
		c.to, c.work, total = i+1, c.work+int64(t.Work), total+int64(t.Work)
		call.runsAt[i+1] = call.runsAt[i] + t.Runs
	}
	w.cfg.Endpoint.Backlog.Add(total)
	width := min(w.cfg.Cores, len(chunks), int(total/threadWork)+1)
	_ = sched.Each(w.rt, len(chunks), width, func(i int) error {
		defer w.cfg.Endpoint.Backlog.Add(-chunks[i].work)
		call.runChunk(ctx, &chunks[i])
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r := call.turn.reply(call.results, width)
	for i := range chunks {
		r.Buffers = append(r.Buffers, chunks[i].out...)
	}
	return r, nil
}

// runChunk fills in a chunk's results. One bad file fails only the tasks that need it.
func (call *workCall) runChunk(ctx context.Context, c *chunk) {
	if ctx.Err() != nil {
		return
	}
	var err error
	if slices.ContainsFunc(call.Tasks[c.from:c.to], func(t wire.WorkTask) bool { return t.AtHome }) {
		patience, cancel := call.worker.rt.WithTimeout(ctx, catchUpTime)
		err = call.worker.awaitIndex(patience, call.Groups[call.Tasks[c.from].Group])
		cancel()
	}
	behind := err
	if err == nil {
		if err = call.answer(ctx, c); err == nil {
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
	s := scratchPool.Get().(*scratch)
	s.files, s.kept = s.files[:0], s.kept[:0]
	for i := c.from; i < c.to; i++ {
		for _, file := range call.Runs[call.runsAt[i]:call.runsAt[i+1]] {
			kept := call.worker.cfg.Caches.Runs.Find(&call.Files[file], call.Tasks[i].ID)
			if s.kept = append(s.kept, kept); kept == nil {
				s.files = append(s.files, file)
			}
		}
	}
	slices.Sort(s.files)
	s.files, s.refs = slices.Compact(s.files), s.refs[:0]
	for _, i := range s.files {
		s.refs = append(s.refs, call.Files[i])
	}
	// Files are opened before a core is taken, as they may have to be fetched.
	err := call.worker.cfg.Store.Read(ctx, s.refs, func(files []*slice.File) error {
		return call.turn.run(ctx, func() error {
			heads, err := call.readHeads(ctx, c, s)
			for i := c.from; i < c.to && err == nil; i++ {
				if err = call.load(i, s, s.kept[call.runsAt[i]-call.runsAt[c.from]:], files, heads); err == nil {
					err = call.answerTask(i, s, c)
				}
			}
			return err
		})
	})
	if errors.Is(err, slice.ErrDamaged) {
		call.worker.cfg.Caches.Runs.Drop(s.kept)
	}
	if err == nil && s.ScratchBytes() <= keptScratchBytes {
		clear(s.kept)
		s.Part.Reset(nil, nil, nil, 0, 0)
		scratchPool.Put(s)
	}
	return err
}

// answerTask writes a task's result at the end of the chunk's buffers.
func (call *workCall) answerTask(i int, s *scratch, c *chunk) error {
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
	data, err := s.Answer((*out)[from:from], call.spec, t.Question)
	if call.results[i].Data = data; from+len(data) <= cap(*out) { // else the answer has moved to new memory
		*out = (*out)[:from+len(data)]
	}
	return err
}

// readHeads returns the unsealed points that a chunk needs from this node's replica.
func (call *workCall) readHeads(ctx context.Context, c *chunk, s *scratch) ([]home.View, error) {
	at := call.Groups[call.Tasks[c.from].Group]
	sel := home.Selection{IDs: s.ids[:0], First: call.spec.Last(), Last: call.spec.Start, Layout: at.Layout}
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
	reading, err := call.worker.cfg.Home.Read(ctx, at.Group, at.Index, &sel)
	if err != nil {
		return nil, err
	}
	return reading.Views, nil
}

// load points the worker at task i's piece.
func (call *workCall) load(i int, s *scratch, kept []*cache.Copy, files []*slice.File, heads []home.View) error {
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
		k, _ := slices.BinarySearch(s.files, file)
		run, err := files[k].Run(t.ID)
		if err != nil {
			return fmt.Errorf("file %v: %w", s.refs[k].ID, err)
		}
		s.runs = append(s.runs, run)
	}
	if !t.AtHome {
		s.times, s.values = stitch.Points(t.Loose).AppendTo(s.times[:0], s.values[:0])
		if t.First > t.Last {
			t.First, t.Last = math.MinInt64, math.MaxInt64
		}
		s.Part.ResetCut(s.runs, s.holes, s.times, s.values, t.First, t.Last)
		return nil
	}
	k := slices.IndexFunc(heads, func(v home.View) bool { return v.ID == t.ID })
	if k < 0 {
		return fmt.Errorf("group %d has no series %d", call.Groups[t.Group].Group, t.ID)
	}
	s.Part.ResetCut(s.runs, s.holes, heads[k].T, heads[k].V, t.First, t.Last)
	return nil
}
