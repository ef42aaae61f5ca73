package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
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
	q           *query
	plan        *fold.Plan
	selectors   []string // narrowed
	homes       []*foldHome
	scan        *scanFold // nil if the homes have all
	collector   *fold.Collector
	keepSealed  bool  // see wire.FoldRequest
	windowBytes int64 // in the answer, if that is a table
	series      int64
	price       fold.Price
	cost        admission.Cost
	allowance   int64
	received    int64 // bytes of sheets and ends
}

// foldHome is a home group's part.
type foldHome struct {
	ask      wire.FoldAsk
	replicas *scatter.Sites
	quote    wire.Quote
	folded   *wire.Folded // until it is collected
	names    []series.Series
	groups   []fold.Group // of each name
	batches  []wire.Batch
	plan     groupPlan // with the files of those, as far as they are known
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
	req := &wire.FoldRequest{Ticket: q.ticket(), Spec: wire.FoldSpecOf(r.plan.Spec), Start: q.spec.Start, End: q.spec.End, Allowance: r.allowance, Lean: true}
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

// run fails with what missing says of the tasks.
func (r *foldRound) run(tasks []scatter.Task, missing func(task int) []cluster.Gap) error {
	if len(tasks) == 0 {
		return nil
	}
	err := r.q.runRound(r.ctx, r, tasks)
	if !isTimeout(err) {
		return err
	}
	var gaps []cluster.Gap
	for i := range tasks {
		gaps = append(gaps, missing(i)...)
	}
	return unavailable(r.q.explain(err), gaps)
}

func (f *folding) homeRound(ctx context.Context, homes []*foldHome, quote bool, take func(h *foldHome, data []byte) error) ([]scatter.Task, error) {
	tasks := make([]scatter.Task, len(homes))
	for i, h := range homes {
		tasks[i] = scatter.Task{Sites: h.replicas, Work: quoteWork + wire.WorkTime(h.quote.Work)}
	}
	r := &foldRound{folding: f, ctx: ctx}
	r.ask = func(req *wire.FoldRequest, task int32) {
		req.Quote, req.Selectors, req.Homes = quote, f.selectors, append(req.Homes, homes[task].ask)
	}
	r.take = func(task int32, data []byte) error { return take(homes[task], data) }
	return tasks, r.run(tasks, func(i int) []cluster.Gap { return f.missingOf(homes[i]) })
}

// askQuotes leaves the homes that have something to fold.
func (f *folding) askQuotes(ctx context.Context, sum *quotes) (err error) {
	q := f.q
	exact := q.byHome(q.scope.Exact)
	if f.selectors, err = q.narrow(ctx, q.scope.Selectors); err != nil {
		return err
	}
	choices, stale := q.selectGroups(ctx, f.selectors)
	var asks []wire.GroupAsk
	for g := range exact {
		if choices[g] != nil || len(exact[g]) > 0 {
			ask := wire.FoldAsk{Group: cluster.GroupID(g), Index: q.cut[g], Exact: exact[g], Generation: q.generation}
			replicas := replicaSites(q.topo.Groups[g])
			replicas.Key = uint64(g)<<32 | 1 // where levels exceed the caches, one replica keeps them
			f.homes, asks = append(f.homes, &foldHome{ask: ask, replicas: replicas}), append(asks, wire.GroupAsk{Group: ask.Group})
		}
	}
	tasks, err := f.homeRound(ctx, f.homes, true, func(h *foldHome, data []byte) error {
		if _, err := h.quote.UnmarshalMsg(data); err != nil {
			return err
		}
		h.ask.Layout, h.plan.at.Group, h.plan.Files = h.quote.Layout, h.ask.Group, h.quote.Offloaded
		if h.hasSeries() {
			q.resolved = append(q.resolved, &h.plan)
		}
		if early := h.quote.Folded; len(early) > 0 {
			if err := h.take(early); err != nil {
				return err
			}
		}
		if sum.bytes+sum.apart.Bytes > chart.BudgetBytes { // it will be refused
			f.dropResults()
		}
		return sum.add(&h.quote)
	})
	if err == nil && stale {
		q.refreshFrom(asks, tasks)
	}
	f.homes = slices.DeleteFunc(slices.Clone(f.homes), func(h *foldHome) bool { return !h.hasSeries() })
	return err
}

func (h *foldHome) hasSeries() bool { return len(h.quote.Groups) > 0 || h.quote.Apart.Groups > 0 }

// take reads the home's own result.
func (h *foldHome) take(data []byte) error {
	folded := new(wire.Folded)
	if _, err := folded.UnmarshalMsg(data); err != nil {
		return err
	}
	h.folded, h.names, h.batches, h.quote.Folded, h.plan.Files = folded, folded.Groups, folded.Batches, nil, nil
	for i := 1; i < len(h.names); i++ {
		if h.names[i].Device == wire.SameDevice {
			h.names[i].Device = h.names[i-1].Device
		}
	}
	for _, b := range h.batches {
		h.plan.Files = append(h.plan.Files, b.Files...)
	}
	return nil
}

// dropResults forgets those that came with the quotes, so that a long queue takes no memory.
func (f *folding) dropResults() {
	for _, h := range f.homes {
		h.folded, h.names, h.batches = nil, nil, nil
	}
	if f.scan == nil { // whose plans lie in the replies
		f.q.replies = nil
	}
}

// pass gives the collector all sheets and ends.
func (f *folding) pass(ctx context.Context) error {
	if err := f.askHomes(ctx); err != nil {
		return err
	}
	err := f.askHolders(ctx)
	switch {
	case f.scan == nil:
		f.q.itemized = f.q.itemized || err != nil // every batch was asked for
		return err
	case err != nil:
		return alsoNaming(err, f.q.wholeScope)
	}
	return f.scanPass(ctx)
}

func (f *folding) askHomes(ctx context.Context) error {
	left := slices.DeleteFunc(slices.Clone(f.homes), func(h *foldHome) bool { return h.folded != nil })
	collect := func(h *foldHome) error {
		folded := h.folded
		h.folded, h.groups = nil, make([]fold.Group, len(h.names))
		for i, name := range h.names {
			h.groups[i] = f.collector.Group(name)
		}
		return f.collect(h, folded)
	}
	for _, h := range f.homes {
		if h.folded == nil {
			h.names = nil
		} else if err := collect(h); err != nil {
			return err
		}
	}
	_, err := f.homeRound(ctx, left, false, func(h *foldHome, data []byte) error {
		if err := h.take(data); err != nil {
			return err
		}
		return collect(h)
	})
	return err
}

func (f *folding) askHolders(ctx context.Context) error {
	var tasks []scatter.Task
	var batches []*wire.Batch
	var homes []*foldHome
	for _, h := range f.homes {
		next := uint32(0)
		for i := range h.batches {
			b := &h.batches[i]
			runs := make([]uint32, len(b.Files))
			for k := range runs {
				runs[k], next = next, next+1
			}
			sites := h.plan.sitesOf(&wire.Segment{}, runs)
			tasks, batches, homes = append(tasks, scatter.Task{Sites: &sites, Work: wire.WorkTime(b.Work)}), append(batches, b), append(homes, h)
		}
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
	return r.run(tasks, func(i int) []cluster.Gap {
		if tasks[i].Done() {
			return nil
		}
		return f.gapsOf(homes[i], batches[i])
	})
}

func (f *folding) collect(h *foldHome, folded *wire.Folded) error {
	for _, sheet := range folded.Sheets {
		f.addSheet(h.groups[sheet.Group], sheet.Data)
	}
	for i := range folded.Ends {
		e := &folded.Ends[i]
		f.addEnds(h.groups[e.Group], h.number(e.ID), f.plan.Holds[h.names[e.Group].Name], e)
	}
	return f.checkAllowance()
}

func (f *folding) addSheet(group fold.Group, sheet []byte) {
	f.collector.Add(group, sheet)
	f.received += int64(len(sheet))
}

func (f *folding) addEnds(group fold.Group, number uint64, hold int64, e *wire.StretchEnds) {
	f.collector.AddEnds(group, number, hold, e.Fold())
	f.received += fold.EndsBytes
}

func (f *folding) checkAllowance() error {
	if f.received > f.allowance {
		return wire.TooManyValues(f.allowance)
	}
	return nil
}
