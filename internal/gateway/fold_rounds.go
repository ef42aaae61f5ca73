package gateway

import (
	"context"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// quoteWork is for one home group, whose number of series is not known yet.
const quoteWork = 50 * resolveWork

// folding is the three rounds of a fold, which wire.FoldMethod describes.
type folding struct {
	q          *query
	plan       *fold.Plan
	selectors  []string // narrowed
	homes      []*foldHome
	scan       *scanFold // nil if the homes have all
	collector  *fold.Collector
	keepSealed bool // see wire.FoldRequest
	series     int64
	allowance  int64
	received   int64 // bytes of sheets and ends
}

// foldHome is a home group's part.
type foldHome struct {
	ask      wire.FoldAsk
	replicas *scatter.Sites
	quote    wire.Quote
	groups   []series.Series
	batches  []wire.Batch
}

// number is how the collector knows a series.
func (h *foldHome) number(id uint32) uint64 { return uint64(h.ask.Group)<<32 | uint64(id) }

// foldRound is the exchange of any of the rounds.
type foldRound struct {
	*folding
	ctx  context.Context
	ask  func(req *wire.FoldRequest, task int32)
	take func(task int32, data []byte) error
}

func (r *foldRound) request(tasks []int32) (string, []byte) {
	q := r.q
	req := &wire.FoldRequest{Ticket: q.ticket(), Spec: wire.FoldSpecOf(r.plan.Spec), Start: q.spec.Start, End: q.spec.End, Allowance: r.allowance}
	req.Timeout, req.KeepSealed, req.Kinds = q.timeout(), r.keepSealed, uint8(q.scope.Kinds)
	for _, task := range tasks {
		r.ask(req, task)
	}
	return wire.FoldMethod, wire.Encode(req)
}

func (r *foldRound) accept(task int32, data []byte) error { return r.take(task, data) }

func (r *foldRound) withdraw(int32) bool {
	r.q.askHolders(r.ctx)
	return false
}

// run names by the request's own selectors what it could not reach, as the gateway never learns their matches.
func (r *foldRound) run(tasks []scatter.Task, span func(task int) (start, end int64)) error {
	if len(tasks) == 0 {
		return nil
	}
	err := r.q.runRound(r.ctx, r, tasks)
	if !isTimeout(err) {
		return err
	}
	var gaps []cluster.Gap
	missing, named := *r.q.scope, map[[2]int64]bool{}
	for i := range tasks {
		missing.Start, missing.End = span(i)
		if key := [2]int64{missing.Start, missing.End}; !tasks[i].Done() && !named[key] {
			gaps, named[key] = append(gaps, missing.Whole()...), true
		}
	}
	return unavailable(r.q.explain(err), gaps)
}

func (f *folding) homeRound(ctx context.Context, quote bool, take func(h *foldHome, data []byte) error) ([]scatter.Task, error) {
	tasks := make([]scatter.Task, len(f.homes))
	for i, h := range f.homes {
		tasks[i] = scatter.Task{Sites: h.replicas, Work: quoteWork + wire.WorkTime(h.quote.Work)}
	}
	r := &foldRound{folding: f, ctx: ctx}
	r.ask = func(req *wire.FoldRequest, task int32) {
		req.Quote, req.Selectors, req.Homes = quote, f.selectors, append(req.Homes, f.homes[task].ask)
	}
	r.take = func(task int32, data []byte) error { return take(f.homes[task], data) }
	return tasks, r.run(tasks, func(int) (int64, int64) { return f.q.scope.Start, f.q.scope.End })
}

// askQuotes leaves the homes that have something to fold.
func (f *folding) askQuotes(ctx context.Context, sum *quotes) (err error) {
	q := f.q
	exact := q.byHome(q.scope.Exact)
	if f.selectors, err = q.narrow(q.scope.Selectors); err != nil {
		return err
	}
	choices, stale := q.selectGroups(ctx, f.selectors)
	var asks []wire.GroupAsk
	for g := range exact {
		if choices[g] != nil || len(exact[g]) > 0 {
			ask := wire.FoldAsk{Group: cluster.GroupID(g), Index: q.cut[g], Exact: exact[g], Generation: q.generation}
			replicas := scatter.AnyOf(q.topo.Groups[g].Members())
			replicas.Key = uint64(g)<<32 | 1 // where levels exceed the caches, one replica keeps them
			f.homes, asks = append(f.homes, &foldHome{ask: ask, replicas: replicas}), append(asks, wire.GroupAsk{Group: ask.Group})
		}
	}
	tasks, err := f.homeRound(ctx, true, func(h *foldHome, data []byte) error {
		if _, err := h.quote.UnmarshalMsg(data); err != nil {
			return err
		}
		h.ask.Layout = h.quote.Layout
		return sum.add(&h.quote)
	})
	if err == nil && stale {
		q.refreshFrom(asks, tasks)
	}
	all := f.homes
	f.homes = nil
	for _, h := range all {
		if len(h.quote.Groups) > 0 {
			f.homes = append(f.homes, h)
		}
	}
	return err
}

// pass gives the collector all sheets and ends.
func (f *folding) pass(ctx context.Context) error {
	f.received = 0
	if err := f.askHomes(ctx); err != nil {
		return err
	}
	if err := f.askHolders(ctx); err != nil || f.scan == nil {
		return err
	}
	return f.scanPass(ctx)
}

// tellPauses prepares a second pass.
func (f *folding) tellPauses(pauses map[uint64]fold.Pause) {
	byHome := map[cluster.GroupID][]wire.Pause{}
	for _, number := range slices.Sorted(maps.Keys(pauses)) {
		group := cluster.GroupID(number >> 32)
		byHome[group] = append(byHome[group], wire.Pause{ID: uint32(number), Steps: wire.PauseSteps(pauses[number])})
	}
	for _, h := range f.homes {
		h.ask.Again, h.ask.Pauses = true, byHome[h.ask.Group]
	}
}

func (f *folding) askHomes(ctx context.Context) error {
	_, err := f.homeRound(ctx, false, func(h *foldHome, data []byte) error {
		var folded wire.Folded
		if _, err := folded.UnmarshalMsg(data); err != nil {
			return err
		}
		h.groups, h.batches = folded.Groups, folded.Batches
		return f.collect(h, &folded)
	})
	return err
}

func (f *folding) askHolders(ctx context.Context) error {
	var tasks []scatter.Task
	var batches []*wire.Batch
	var homes []*foldHome
	for _, h := range f.homes {
		g := &groupPlan{at: wire.GroupAt{Group: h.ask.Group}}
		for i := range h.batches {
			b := &h.batches[i]
			var runs []uint32
			for _, file := range b.Files {
				runs, g.Files = append(runs, uint32(len(g.Files))), append(g.Files, file)
			}
			sites := g.sitesOf(&wire.Segment{}, runs)
			tasks, batches, homes = append(tasks, scatter.Task{Sites: &sites, Work: wire.WorkTime(b.Work)}), append(batches, b), append(homes, h)
		}
		f.q.resolved = append(f.q.resolved, g)
	}
	r := &foldRound{folding: f, ctx: ctx}
	r.ask = func(req *wire.FoldRequest, task int32) { req.Batches = append(req.Batches, *batches[task]) }
	r.take = func(task int32, data []byte) error {
		var folded wire.Folded
		if _, err := folded.UnmarshalMsg(data); err != nil {
			return err
		}
		return f.collect(homes[task], &folded)
	}
	return r.run(tasks, func(i int) (int64, int64) { return batches[i].From, max(batches[i].To, batches[i].To+1) })
}

func (f *folding) collect(h *foldHome, folded *wire.Folded) error {
	for _, sheet := range folded.Sheets {
		f.addSheet(h.groups[sheet.Group], sheet.Data)
	}
	for i := range folded.Ends {
		e := &folded.Ends[i]
		f.addEnds(h.groups[e.Group], h.number(e.ID), e)
	}
	for _, m := range folded.Members {
		f.collector.AddDevice(h.number(m.ID), m.Device)
		f.received += int64(len(m.Device))
	}
	return f.checkAllowance()
}

func (f *folding) addSheet(group series.Series, sheet []byte) {
	f.collector.Add(group, sheet)
	f.received += int64(len(sheet))
}

func (f *folding) addEnds(group series.Series, number uint64, e *wire.StretchEnds) {
	f.collector.AddEnds(group, number, e.Fold())
	f.received += fold.EndsBytes + int64(len(e.Steps))
}

func (f *folding) checkAllowance() error {
	if f.received > f.allowance {
		return wire.TooManyValues(f.allowance)
	}
	return nil
}
