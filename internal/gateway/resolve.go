package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/query/labels"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	travelPoints      = 128 << 10             // unsealed points that a query's plans may carry
	leastTravelPoints = 4 << 10               // for one group
	resolveWork       = 10 * time.Microsecond // for one group
	listWork          = 10 * time.Millisecond
)

// resolution is the round that asks each home group about its series.
type resolution struct {
	q       *query
	ctx     context.Context
	req     wire.ResolveRequest // without a ticket, and with all groups
	asked   []string            // its selectors, before a token's scope narrowed them
	groups  []*groupPlan        // nil until answered
	choices []labels.Choice     // by group
}

// asking says which unsealed points a resolution wants beyond the usual ones.
type asking struct {
	heads bool              // those that this gateway keeps
	few   bool              // only those that would cost more if they stayed
	late  []cluster.GroupID // of these groups, those of GroupPlan.Late
	only  []cluster.GroupID // if not nil, no other group is asked
}

func keepsSealed(groups []*groupPlan) bool {
	return slices.ContainsFunc(groups, func(g *groupPlan) bool { return g.KeptSealed })
}

// resolve asks the groups that may have the selected series, and returns the plans of those that have some.
func (q *query) resolve(ctx context.Context, req wire.ResolveRequest, exact []series.Series) ([]*groupPlan, error) {
	req.KeepSealed = !q.fetchSealed
	groups, err := q.askGroups(ctx, req, exact, asking{heads: q.spec.Method != ""})
	var want asking
	// Points that travel are billed, and what a gateway happens to have must not get a query refused.
	if err == nil && slices.ContainsFunc(groups, func(g *groupPlan) bool { return g.headsWanted }) && q.unspent(groups) < 0 {
		groups, err = q.askGroups(ctx, req, exact, asking{})
	}
	// Nor must the unsealed points that travel to save a read.
	if err == nil && q.spec.Method != "" {
		if short := -q.unspent(groups); short > 0 && short <= 2*stitch.PointBytes*int64(max(travelPoints, leastTravelPoints*len(groups))) {
			want.few = true
			groups, err = q.askGroups(ctx, req, exact, want)
		}
	}
	// Nor must a seal after the snapshot, whose runs are billed as slices.
	if err == nil && keepsSealed(groups) && q.unspent(groups) < 0 {
		req.KeepSealed, q.sealsUnfit = false, true
		groups, err = q.askGroups(ctx, req, exact, want)
	}
	if err != nil || want.few {
		return groups, err
	}
	return q.carryLate(ctx, req, exact, groups)
}

// byHome returns, for each group of the query's cut, those of the readable series that may be at home in it.
func (q *query) byHome(names []series.Series) [][]series.Series {
	if q.homes != nil {
		return q.homes
	}
	if q.readable != nil {
		alerts, _ := q.alerts()
		names = slices.DeleteFunc(slices.Clone(names), func(s series.Series) bool { return !q.readable.Reads(s, alerts) })
	}
	lists, homes := make([][]series.Series, len(q.cut)), q.topo.HomesAt(len(q.cut))
	if homes.Generation() != q.generation { // the snapshot's map is gone
		return slices.Repeat([][]series.Series{names}, len(lists))
	}
	for _, s := range names {
		g := homes.Of(s.Device)
		lists[g] = append(lists[g], s)
	}
	return lists
}

// askGroups returns whole plans, unless their bills are over budget. A replica drops plans by the sum of its own bills, but
// some of those may have been replaced by a quicker replica's, which are smaller if the two differ by a seal or a merge.
func (q *query) askGroups(ctx context.Context, req wire.ResolveRequest, exact []series.Series, want asking) ([]*groupPlan, error) {
	for {
		groups, err := q.askOnce(ctx, req, exact, want)
		if err != nil || !slices.ContainsFunc(groups, (*groupPlan).dropped) || sumBills(groups).Bytes > chart.BudgetBytes {
			return groups, err
		}
	}
}

// dropped reports whether the replica sent only the bill, as it took the query for over budget.
func (g *groupPlan) dropped() bool {
	return g.Bill.Series > 0 && len(g.Series)+len(g.Names)+len(g.Strings)+len(g.Spared) == 0
}

func sumBills(groups []*groupPlan) (total wire.Bill) {
	for _, g := range groups {
		total.Add(g.Bill)
	}
	return total
}

func (q *query) askOnce(ctx context.Context, req wire.ResolveRequest, exact []series.Series, want asking) ([]*groupPlan, error) {
	var tasks []scatter.Task
	work := resolveWork
	req.Kinds = uint8(q.scope.Kinds)
	if req.Names > 0 || req.Strings != nil {
		work = listWork
	}
	asked := req.Selectors
	var err error
	if q.readable != nil && req.All {
		req.All = false
		req.Selectors, err = q.narrowToScope([]string{"{}"})
	} else {
		req.Selectors, err = q.narrow(ctx, req.Selectors)
	}
	if err != nil {
		return nil, err
	}
	choices, stale := q.selectGroups(ctx, req.Selectors)
	for g, names := range q.byHome(exact) {
		if want.only != nil && !slices.Contains(want.only, cluster.GroupID(g)) {
			continue
		}
		if req.All || choices[g] != nil || len(names) > 0 {
			ask := wire.GroupAsk{Group: cluster.GroupID(g), Index: q.cut[g], Exact: names, Generation: q.generation}
			ask.Since, ask.CarryLate = q.since(ask.Group), slices.Contains(want.late, ask.Group)
			replicas := replicaSites(q.topo.Groups[g])
			if want.heads && ask.Since == 0 && !slices.Contains(replicas.Nodes, q.gw.cfg.Net.Self()) {
				ask.Heads = q.gw.cfg.Caches.Heads.Spans(ask.Group)
			}
			req.Groups = append(req.Groups, ask)
			tasks = append(tasks, scatter.Task{Sites: replicas, Work: work})
		}
	}
	req.Spec, req.Travel = wire.SpecOf(&q.spec), max(leastTravelPoints, travelPoints/max(1, len(tasks)))
	if want.few {
		req.Travel = 0
	}
	if q.class != exportClass { // one that has begun is never refused
		req.Timeout = q.timeout()
	}
	if req.Strings != nil {
		req.Strings = new(*req.Strings)
		req.Strings.Share, req.Strings.Patience = req.Strings.Room/int64(max(1, len(tasks))), req.Timeout-req.Timeout/20
	}
	if q.draws() && len(tasks) > 0 {
		req.Draw = int(q.cost.Bytes) / len(tasks)
		each := q.drawWork() / time.Duration(len(tasks))
		for i := range tasks {
			tasks[i].Work = each
		}
	}
	q.resolved, q.report = nil, nil
	r := &resolution{q: q, ctx: ctx, req: req, asked: asked, groups: make([]*groupPlan, len(tasks)), choices: choices}
	q.nodes.Matching = slices.ContainsFunc(req.Selectors, func(text string) bool { return strings.Contains(text, "~") }) ||
		req.Strings != nil && req.Strings.Pattern != ""
	err = q.runRound(ctx, r, tasks)
	q.nodes.Matching = false
	if err == nil && stale {
		q.refreshFrom(req.Groups, tasks)
	}
	var found []*groupPlan
	for i, g := range r.groups {
		if g != nil && g.Bill.Series > 0 {
			g.replicas = tasks[i].Sites
			found = append(found, g)
		}
	}
	if isTimeout(err) {
		return nil, unavailable(q.explain(err), append(r.unanswered(), q.outOfReach(q.plansOf(found))...))
	}
	return found, err
}

func (r *resolution) request(tasks []int32) (string, []byte) {
	req := r.req
	req.Ticket, req.Groups = r.q.ticket(), make([]wire.GroupAsk, len(tasks))
	for k, i := range tasks {
		req.Groups[k] = r.req.Groups[i]
	}
	req.Selectors = nil // each would be parsed there, and held against the index
	for i, text := range r.req.Selectors {
		if slices.ContainsFunc(req.Groups, func(ask wire.GroupAsk) bool { return r.choices[ask.Group].Has(i) }) {
			req.Selectors = append(req.Selectors, text)
		}
	}
	body, _ := req.MarshalMsg(nil) // generated code fails only on types that these messages lack
	return wire.ResolveMethod, body
}

func (r *resolution) accept(task int32, data []byte) error {
	ask := &r.req.Groups[task]
	g := &groupPlan{at: wire.GroupAt{Group: ask.Group, Index: ask.Index}, headsWanted: len(ask.Heads) > 0}
	if err := r.q.arena.decode(&g.GroupPlan, data); err != nil {
		return err
	}
	for i := range g.Series {
		r.q.gw.cfg.Caches.Heads.Restore(ask.Group, &g.Series[i])
		if line := g.Series[i].Drawn.Line; len(line) > 0 {
			drawn, err := stitch.NewDrawn(&r.q.spec, line)
			if err != nil {
				return err
			}
			g.drawn = append(g.drawn, drawn)
		}
	}
	g.at.Layout, g.at.KeepSealed, g.sent = g.Layout, g.KeptSealed, make([]mention, len(g.Files))
	r.groups[task] = g
	if g.Bill.Series > 0 {
		r.q.resolved = append(r.q.resolved, g)
	}
	return nil
}

func (r *resolution) withdraw(int32) bool {
	r.q.askHolders(r.ctx)
	return false
}

// unanswered names what the groups that did not answer might have had.
func (r *resolution) unanswered() []cluster.Gap {
	missing := chart.Scope{Start: r.q.scope.Start, End: r.q.scope.End, Selectors: r.asked}
	for i, g := range r.groups {
		if g == nil {
			missing.Exact = append(missing.Exact, r.req.Groups[i].Exact...)
		}
	}
	return missing.Whole()
}
