package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
)

const (
	// catchUpTime is how long a replica may take to apply a query's index before another is asked.
	catchUpTime = 200 * time.Millisecond
	// Unsealed points that lie in no run's span travel if they are at most shortHead, to save a second
	// read, or at most loneHead, if that makes their series one piece and so saves three rounds.
	shortHead, loneHead = 128, 1024
)

// serveResolve describes the selected series of groups that have a replica here.
func (w *Worker) serveResolve(ctx context.Context, data []byte) (*wire.Reply, error) {
	var req wire.ResolveRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ResolveMethod, err)
	}
	d := describers.Get().(*describer)
	defer func() { d.release() }()
	var lines drawings
	d.spec, d.req, d.bytes = req.Spec.Stitch(), &req, 0
	d.stored.begin(d.spec, w.cfg.Sides)
	sel := home.Selection{First: d.spec.Start, Last: d.spec.Last(), NamesOnly: req.Names > 0}
	sel.Kinds, sel.Strings, sel.Drawn = (*series.Kinds)(&req.Kinds), req.Strings, req.Draw != 0
	sel.Spared = req.Spared
	if d.spec.Method != "" {
		sel.MaxSeries = wire.MaxSeries
	}
	if of := d.spec.Aggregation; of != nil {
		sel.MaxSeries, sel.OnlyLast = wire.MaxAggregateSeries, of.Single() && of.Functions == chart.SetOf(chart.Last)
	}
	if req.Scan != nil {
		sel.MaxSeries, sel.OnlyLast, sel.Enders = wire.MaxAggregateSeries, req.Scan.OnlyLast, req.Scan.Enders
	}
	var err error
	if sel.Selectors, err = selector.ParseAll(req.Selectors); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ResolveMethod, err)
	}
	if req.All {
		sel.Selectors = slices.Insert(sel.Selectors, 0, selector.Selector{})
	}
	turn := w.turnOf(ctx, req.Ticket)
	turn.prepare(&sel)
	sel.Twins = req.Ticket.Twins
	patience, cancel := w.rt.WithTimeout(ctx, catchUpTime)
	defer cancel()
	results := make([]wire.Result, len(req.Groups))
	for i, ask := range req.Groups {
		if err := w.awaitIndex(patience, wire.GroupAt{Group: ask.Group, Index: ask.Index}); err != nil {
			results[i].Err = cluster.AsError(err)
		}
	}
	width := 1 // plans share a describer; a listing may go through millions of series
	if req.Names > 0 {
		width = w.cfg.Cores
	}
	widest, matching := min(width, len(results)), w.newMatching(turn, sel.Selectors, req.Timeout, width, len(req.Groups), func(i int) wire.GroupAt {
		return wire.GroupAt{Group: req.Groups[i].Group, Index: req.Groups[i].Index}
	})
	err = sched.Each(w.rt, len(req.Groups), width, func(i int) (err error) {
		if results[i].Err != nil {
			return nil
		}
		ask, sel := &req.Groups[i], sel
		sel.Exact, sel.Since, sel.KeepSealed = ask.Exact, ask.Since, req.KeepSealed
		sel.Generation = ask.Generation
		if req.Names > 0 {
			results[i], err = w.list(ctx, matching, &req, ask, &sel)
			return err
		}
		if d.stored.window = 0; d.spec.Method != "" && req.Scan == nil {
			d.stored.widen(&sel, w.cfg.Topology())
		}
		core := core{turn: turn}
		sel.Arena, sel.MaxRuns = &d.arena, runsPerRead
		d.replicas, d.carryLate = w.cfg.Topology().Group(ask.Group).Replicas, ask.CarryLate
		return core.run(ctx, func() error {
			if req.Strings != nil {
				sel.Strings = req.Strings.After(w.rt.Now() - turn.born)
			}
			reading, err := matching.read(ctx, ask, &sel, &core, nil)
			found := groupViews{Reading: reading}
			if errors.Is(err, home.ErrTooManyRuns) {
				found, err = viewsInParts(sel, func(sel *home.Selection) (*home.Reading, error) {
					return w.cfg.Home.ReadOnCore(ctx, ask.Group, ask.Index, sel, core.without)
				})
			}
			switch {
			case req.Strings == nil && tooManyMatches(err):
				results[i].Err = cluster.AsError(wire.TooManySeries(sel.MaxSeries))
			case errors.Is(err, manifest.ErrNoRoom):
				results[i].Data = wire.Encode(&wire.GroupPlan{Bill: wire.Bill{Series: 1}})
			case err != nil:
				results[i].Err = cluster.AsError(err)
			case req.Strings != nil:
				results[i].Data = wire.Encode(&wire.GroupPlan{Strings: reading.Strings, Bill: wire.Bill{Series: int64(min(1, len(reading.Strings)))}})
			default:
				d.describe(&found, ask.Heads)
				if req.Draw == 0 || !found.whole() || ask.Since != 0 || !d.spec.MayDraw() {
					results[i].Data = d.encode()
					break
				}
				drawing := w.newDrawing(turn, d, ask.Group, reading.Views, &results[i])
				core.leave() // the lines take turns of their own
				d = lines.add(ctx, drawing)
			}
			if found.err != nil {
				results[i] = wire.Result{Err: cluster.AsError(found.err)}
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	lines.finish(ctx)
	reply := turn.reply(results, max(widest, lines.widest))
	reply.Buffers = slices.Concat(d.encoded, lines.encoded)
	return reply, nil
}

// awaitIndex waits until the local replica has applied an index, so that no core is held meanwhile.
func (w *Worker) awaitIndex(ctx context.Context, at wire.GroupAt) error {
	if _, err := w.cfg.Home.Read(ctx, at.Group, at.Index, &home.Selection{NamesOnly: true, Layout: at.Layout}); err != nil {
		return fmt.Errorf("read group %d at index %d: %w", at.Group, at.Index, err)
	}
	return nil
}

// describer turns readings into plans.
type describer struct {
	spec    *stitch.Spec
	req     *wire.ResolveRequest
	bytes   int64    // billed for all groups so far
	encoded [][]byte // their plans, from package buffers

	// These are reused from group to group.
	replicas  []cluster.NodeID
	plan      wire.GroupPlan
	files     map[cluster.FileID]uint32
	segments  []wire.Segment
	runs      []uint32
	travel    int
	carryLate bool
	wanted    wantedHeads
	arena     home.Arena
	stored    storedRuns
}

var describers = sync.Pool{New: func() any { return &describer{files: map[cluster.FileID]uint32{}} }}

func (d *describer) heldBytes() int {
	const seriesBytes, segmentBytes = 200, 50
	return d.arena.Bytes() + seriesBytes*cap(d.plan.Series) + segmentBytes*cap(d.segments)
}

// handOver returns a describer that goes on with the call, so that this one can keep its plan.
func (d *describer) handOver() *describer {
	next := describers.Get().(*describer)
	next.spec, next.req, next.bytes, next.encoded = d.spec, d.req, d.bytes, d.encoded
	next.stored.begin(d.spec, d.stored.sides)
	return next
}

func (d *describer) release() {
	if d.heldBytes() <= keptScratchBytes {
		d.req, d.encoded, d.wanted = nil, nil, wantedHeads{}
		clear(d.plan.Series[:cap(d.plan.Series)])
		describers.Put(d)
	}
}

// describe fills in d.plan.
func (d *describer) describe(found *groupViews, heads []wire.HeadSpan) {
	d.plan = wire.GroupPlan{Layout: found.Layout, Files: d.plan.Files[:0], Series: d.plan.Series[:0]}
	clear(d.files)
	d.segments, d.runs, d.travel = d.segments[:0], d.runs[:0], d.req.Travel
	d.wanted = wantedHeads{heads, wantedTravel * d.req.Travel}
	for view := range found.each {
		if view.Expired != nil {
			d.addSpared(view)
		}
		if view.Ends != nil {
			d.addEnds(view)
		}
		if d.add(view); d.bytes > chart.BudgetBytes { // only the bill will be sent
			d.plan.Series, d.plan.Spared, d.segments, d.runs = d.plan.Series[:0], nil, d.segments[:0], d.runs[:0]
		}
	}
	d.plan.KeptSealed = found.KeptSealed
	if d.bytes > chart.BudgetBytes {
		d.plan.Files, d.plan.Series = nil, nil
	}
}

func (d *describer) encode() []byte {
	data := wire.Borrow(&d.plan)
	d.encoded = append(d.encoded, data)
	return data
}

// addSpared lists a series' spared values, and bills them.
func (d *describer) addSpared(view *home.View) {
	for _, value := range view.Expired.Values {
		value.Text = ""
		d.plan.Spared = append(d.plan.Spared, retention.Spared{Series: view.Series, Value: value})
	}
	b := wire.ScanBill(&wire.SeriesPlan{Series: view.Series})
	b.Bytes *= int64(len(view.Expired.Values))
	d.plan.Bill.Add(b)
	d.bytes += b.Bytes
}

// add splits a series into segments, and bills it.
func (d *describer) add(view *home.View) {
	first, last := max(view.First, d.spec.Start), d.spec.Last()
	if first > last {
		return
	}
	firstSegment, firstRun := len(d.segments), len(d.runs)
	var loose []byte
	t, v := view.T, view.V
	// take removes the unsealed points before limit, or up to it, and returns them.
	take := func(limit int64, inclusive bool) ([]int64, []float64) {
		n, found := slices.BinarySearch(t, limit)
		if found && inclusive {
			n++
		}
		times, values := t[:n], v[:n]
		t, v = t[n:], v[n:]
		return times, values
	}
	finish := func(s wire.Segment, times []int64, values []float64, beforeRun bool) {
		if s.Runs == 0 {
			if len(times) == 0 {
				return
			}
			s = wire.Segment{First: times[0], Last: times[len(times)-1], Exact: true}
		}
		s.Count += int64(len(times))
		switch n := len(times); {
		case view.Renumbered: // no later read would find them again
		case n <= d.travel && (s.Runs > 0 || n <= shortHead):
			d.travel -= n
		case d.req.Scan != nil && len(view.T) <= wire.MostShared && slices.Contains(d.req.Scan.Shared, view.Series):
		case beforeRun && n <= wire.StrayPoints:
		case d.wanted.take(view.ID, n, d.spec.Points):
		case len(view.T) <= loneHead && d.sealedApart(view):
		case !d.someReplicaLacks(d.runs[len(d.runs)-int(s.Runs):]):
			s.AtHome = true
		case !d.carryLate:
			s.AtHome, d.plan.Late = true, d.plan.Late+int64(n)
		}
		if !s.AtHome {
			s.Loose, loose = int32(len(times)), stitch.AppendColumns(loose, times, values)
		}
		d.segments = append(d.segments, s)
	}

	take(first, false)
	for runs := view.Runs; len(runs) > 0; {
		s, only := wire.Segment{Exact: true}, &runs[0]
		joined := d.stored.join(view, len(view.Runs)-len(runs))
		for after := len(runs) - max(1, joined.runs); len(runs) > after || len(runs) > 0 && s.Runs > 0 && runs[0].First <= s.Last; runs = runs[1:] {
			run := &runs[0]
			if run.Last < first || run.First > last {
				continue
			}
			if s.Runs == 0 {
				s.First, s.Last, only = max(run.First, first), first, run
			}
			s.Last = max(s.Last, min(run.Last, last))
			s.Count, s.Runs, s.Exact = s.Count+run.Count, s.Runs+1, s.Exact && run.First >= first && run.Last <= last
			s.Exact = s.Exact && view.Hidden.In(run.File.ID) == nil
			inside := (float64(uint64(min(run.Last, last)-max(run.First, first))) + 1) / (float64(uint64(run.Last-run.First)) + 1)
			s.Excess += int64(float64(run.Count) * (1 - inside))
			d.runs = append(d.runs, d.file(run.File))
		}
		if s.Runs > 0 && joined.runs > 0 { // the range may end between two of its runs
			s.First, s.Last, s.Joined = max(joined.first, first), min(joined.last, last), joined.name
			s.Exact = joined.first >= first && joined.last <= last
			s.Stored, s.Expired = true, joined.first < first && first > d.spec.Start
		}
		if s.Runs > 0 {
			times, values := take(s.First, false)
			finish(wire.Segment{}, times, values, true)
			times, values = take(s.Last, true)
			if !s.Stored && s.Runs == 1 && len(times) == 0 && view.Hidden.In(only.File.ID) == nil && d.stored.has(only) {
				s.Stored, s.Expired = true, only.First < first && first > d.spec.Start
			}
			finish(s, times, values, false)
		}
	}
	times, values := take(last, true)
	finish(wire.Segment{}, times, values, false)
	if o := view.Outline; o.Count > 0 {
		d.segments = append(d.segments, wire.Segment{First: o.First, Last: o.Last, Count: o.Count, Exact: true, AtHome: true})
	}

	if len(d.segments) == firstSegment {
		return
	}
	p := wire.SeriesPlan{ID: view.ID, Series: view.Series, Segments: d.segments[firstSegment:], Runs: d.runs[firstRun:], Loose: loose, Holes: view.Hidden}
	p.UnchangedBefore, p.Integer = view.UnchangedBefore, view.Type == series.Integer
	if d.spec.Method != "" && d.stored.sides == nil {
		p.JoinSegments(d.plan.Files)
		d.segments = d.segments[:firstSegment+len(p.Segments)]
	}
	b := wire.BillFor(d.spec, &p)
	if d.req.Scan != nil {
		b = wire.ScanBill(&p)
	}
	d.wanted.omit(&p)
	d.plan.Series = append(d.plan.Series, p)
	d.plan.Bill.Add(b)
	d.bytes += b.Bytes
}

// someReplicaLacks reports whether a replica would have to fetch a whole file to read these runs.
func (d *describer) someReplicaLacks(runs []uint32) bool {
	return slices.ContainsFunc(runs, func(run uint32) bool {
		holders := d.plan.Files[run].Holders
		return slices.ContainsFunc(d.replicas, func(id cluster.NodeID) bool { return !slices.Contains(holders, id) })
	})
}

// sealedApart reports whether a series' few runs are all on the same nodes, none of which has its head.
func (d *describer) sealedApart(view *home.View) bool {
	if len(view.Runs) == 0 || len(view.Runs) > 16 || d.spec.Method == chart.M4 {
		return false
	}
	holders := view.Runs[0].File.Holders
	return !slices.ContainsFunc(view.Runs, func(r home.Run) bool { return !slices.Equal(r.File.Holders, holders) }) &&
		!slices.ContainsFunc(holders, func(id cluster.NodeID) bool { return slices.Contains(d.replicas, id) })
}

func (d *describer) file(ref *cluster.FileRef) uint32 {
	i, ok := d.files[ref.ID]
	if !ok {
		i = uint32(len(d.plan.Files))
		d.files[ref.ID], d.plan.Files = i, append(d.plan.Files, *ref)
		bytes := wire.FileBytes(d.spec)
		d.plan.Bill.Add(wire.Bill{Files: 1, Bytes: bytes, FixedBytes: bytes})
		d.bytes += bytes
	}
	return i
}
