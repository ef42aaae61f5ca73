package home

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
	"github.com/shardline/shardline/internal/storage/regroup"
	"github.com/shardline/shardline/internal/storage/state"
)

// A step of copying is repeated every copyRetry for up to copyPatience, as its failure wastes all earlier ones.
const copyRetry, copyPatience = 250 * time.Millisecond, time.Minute

// pageCopy brings a page of changes to the hidden copies. It writes their points as a client would, so those that
// a copy has already are replays.
type pageCopy struct {
	*copies
	page    *regroup.Changes
	last    bool           // its giver has halted
	first   bool           // pass, which brings all of history
	builder *batch.Builder // may have a few points from earlier pages, and keep some for later ones
}

// pageRun is a run, or so many of its points as Count says.
type pageRun struct {
	regroup.ChangedRun
	of    *regroup.Changed
	ranks []int64 // as for holder.Store.Points; nil for a whole run
}

// appendPieces cuts a run into pieces of at most so many points. A whole one may unpack to hundreds of megabytes.
func appendPieces(runs []pageRun, whole pageRun, most int64) []pageRun {
	count := whole.Count
	if count <= most {
		return append(runs, whole)
	}
	for from := int64(0); from < count; from += most {
		piece := whole
		piece.Count = min(most, count-from)
		piece.ranks = []int64{from, from + piece.Count}
		runs = append(runs, piece)
	}
	return runs
}

func (p *pageCopy) run(ctx context.Context) error {
	if err := p.align(ctx, false); err != nil {
		return err
	}
	if err := p.offer(ctx, &state.Bestow{Values: p.page.Spared, Lost: p.page.Lost}); err != nil {
		return err
	}
	var runs []pageRun
	most := int64(p.writePoints())
	if !p.svc.Control.Topology().Has(cluster.Version8) { // an older holder sends only whole runs
		most = math.MaxInt64
	}
	for i := range p.page.Series {
		one := &p.page.Series[i]
		for _, run := range one.Runs {
			runs = appendPieces(runs, pageRun{ChangedRun: run, of: one}, most)
		}
	}
	// A write then has few windows, and so makes few files.
	sliceNanos := p.svc.currentLayout().SliceNanos
	slices.SortStableFunc(runs, func(a, b pageRun) int {
		return cmp.Compare(cluster.WindowOf(a.First, sliceNanos), cluster.WindowOf(b.First, sliceNanos))
	})
	for len(runs) > 0 {
		n := 0
		for points := 0; n < len(runs) && points < p.writePoints(); n++ {
			points += int(runs[n].Count)
		}
		if err := p.copyRuns(ctx, runs[:n]); err != nil {
			return err
		}
		runs = runs[n:]
	}
	for i := range p.page.Series {
		one := &p.page.Series[i]
		if err := p.addHead(ctx, one); err != nil {
			return err
		}
	}
	if !p.last {
		return p.flushMost(ctx)
	}
	if err := p.flush(ctx); err != nil {
		return err
	}
	return p.align(ctx, true)
}

// flushMost lets the points of a first pass wait until they are enough for files. With many givers they would otherwise
// all go through the log and the heads, and into each copy of the state.
func (p *pageCopy) flushMost(ctx context.Context) error {
	if p.first && p.builder.Points() < p.writePoints()/4 {
		return nil
	}
	return p.flush(ctx)
}

func (p *pageCopy) writePoints() int { return 16 * p.svc.Tuning.BulkPoints }

// align logs the erasures, which must come before the points, or else the types and cut-offs.
func (p *pageCopy) align(ctx context.Context, whole bool) error {
	all := make([]state.Aligned, len(p.page.Series))
	for i := range all {
		if all[i] = p.page.Series[i].Aligned; whole {
			all[i].Erased, all[i].Unspared, all[i].Whole = nil, nil, true
		}
	}
	if all = p.state.Unaligned(all, p.first && !whole); len(all) == 0 {
		return nil
	}
	_, err := p.log(ctx, &state.Align{Copy: p.index, Series: all, Era: true})
	return err
}

func (p *pageCopy) copyRuns(ctx context.Context, runs []pageRun) error {
	if p.first {
		if err := p.svc.taking.Acquire(ctx, p.svc.Runtime); err != nil {
			return err
		}
		defer p.svc.taking.Release()
		if err := p.svc.Turns.Yield(ctx); err != nil {
			return err
		}
	}
	began := p.svc.Runtime.Now()
	for some := range slices.Chunk(runs, probesPerCall) {
		points, err := p.read(ctx, some)
		if err != nil {
			return err
		}
		for i, run := range some {
			for first, last := range run.of.Hidden.In(p.page.Files[run.File].ID).Around(run.of.First, math.MaxInt64) {
				from, to := head.Span(points[i].T, first, last)
				if err := p.addRun(ctx, run, points[i].T[from:to], points[i].V[from:to]); err != nil {
					return err
				}
			}
		}
	}
	if err := p.flushMost(ctx); err != nil || !p.first {
		return err
	}
	return p.svc.Background.Spend(ctx, pace.Transfer, pace.Step{Core: p.svc.Runtime.Now() - began})
}

func (p *pageCopy) read(ctx context.Context, runs []pageRun) (points []manifest.Points, _ error) {
	probes := make([]manifest.Probe, len(runs))
	for i, run := range runs {
		probes[i] = manifest.Probe{File: run.File, Series: run.of.ID, Times: run.ranks}
	}
	err := p.persist(ctx, func(ctx context.Context) (err error) {
		points, err = p.svc.Store.Points(ctx, p.page.Files, probes)
		return err
	})
	return points, err
}

func (p *pageCopy) addHead(ctx context.Context, of *regroup.Changed) error {
	if !series.IsText(of.Aligned.Name.Name) {
		return p.add(ctx, of, of.Head.T, of.Head.V)
	}
	all, err := spell.Of(of.Strings).Append(nil, of.Head.V)
	if err != nil {
		return err
	}
	return p.addText(ctx, of.Aligned.Name, of.Head.T, all)
}

func (p *pageCopy) add(ctx context.Context, of *regroup.Changed, t []int64, v []float64) error {
	for len(t) > 0 {
		n := min(len(t), p.writePoints())
		p.builder.AddTyped(of.Aligned.Name, series.Type(of.Aligned.Type), t[:n], v[:n], 0)
		if t, v = t[n:], v[n:]; p.builder.Points() >= p.writePoints() {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pageCopy) flush(ctx context.Context) error {
	if p.builder.Points() == 0 {
		return nil
	}
	if p.first {
		p.hasHistory.Store(true)
	}
	part := p.builder.Split(1)[0]
	defer p.builder.Reset()
	return p.persist(ctx, func(ctx context.Context) error {
		id := state.WriteID{High: p.svc.Runtime.Rand(), Low: p.svc.Runtime.Rand()}
		header := &WriteHeader{Group: p.group, ID: id, Points: part.Points, By: state.CopyWriter(p.index), Generation: math.MaxUint64}
		sparesTooOld := p.keepsLosses() // the write itself then does
		receipt, err := p.svc.writeAsLeader(ctx, header, part.Data)
		if err != nil {
			return err
		}
		if o := receipt.Outcome; len(o.Conflicts)+len(o.NoRoom) > 0 {
			return fmt.Errorf("of the points for group %d, %d found no room in its index, and %d conflict", p.group, len(o.NoRoom), len(o.Conflicts))
		}
		if err := p.checkExpired(ctx, part.Data, receipt.Outcome.TooOld); err != nil || sparesTooOld {
			return err
		}
		refused, err := state.LeftOut(part.Data, receipt.Outcome.TooOld)
		if err != nil {
			return err
		}
		return p.offer(ctx, refused)
	})
}

// checkExpired fails if a giver's clocks would keep any of the points that this group has refused as too old.
func (c *copies) checkExpired(ctx context.Context, part []byte, refused []uint32) error {
	if len(refused) == 0 {
		return nil
	}
	return sched.Each(c.svc.Runtime, len(c.from), haltedWidth, func(i int) error {
		groups := c.svc.Control.Topology().Groups
		if int(c.from[i]) >= len(groups) { // so it has given nothing yet
			return nil
		}
		now, err := c.svc.askClocksOf(ctx, groups[c.from[i]].Replicas)
		if err == nil && c.state.WithinRetention(part, refused, now.earliest) {
			return cluster.Errorf(cluster.Overloaded, "the clocks of group %d are ahead of those of group %d, and would expire its points: set them right", c.group, c.from[i])
		}
		return err
	})
}

func (p *pageCopy) persist(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := p.svc.Runtime.WithTimeout(ctx, copyPatience)
	defer cancel()
	for {
		err := step(ctx)
		if !cluster.Is(err, cluster.Overloaded) && !cluster.Is(err, cluster.Unavailable) || sched.Sleep(ctx, p.svc.Runtime, copyRetry) != nil {
			return err
		}
	}
}
