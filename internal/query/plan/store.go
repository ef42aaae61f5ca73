package plan

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// Store is what queries read. *gateway.Gateway is one.
type Store interface {
	Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error)
	Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error)
	List(ctx context.Context, scope *chart.Scope, limit int) (*chart.Listing, error)
}

// reader asks the store for one request, at one snapshot.
//
// Each answer comes with a share of the node's query memory. A request that asked for more while it held some could wait
// for itself, or for another that waits for it. So a reader gives the share back before it asks again. Until then, or until
// the response is encoded, the share stands for what was made of the answer. The session's limits bound what outlasts it.
type reader struct {
	store    Store
	snapshot string
	release  func() // of the latest answer
	outage   outage
	metadata *cluster.Metadata // at the snapshot, once a fold has been answered
	strings  spell.Book        // of all its answers
}

func (r *reader) giveBack() {
	if r.release != nil {
		r.release()
		r.release = nil
	}
}

// prepare reports whether the store is to be asked.
func (r *reader) prepare(scope *chart.Scope) bool {
	r.giveBack()
	scope.Snapshot = r.snapshot
	return r.outage.allows(scope)
}

// lines returns copies, since the store uses an answer's buffers again.
func (r *reader) lines(ctx context.Context, req *chart.Request) ([]chart.Line, error) {
	if !r.prepare(&req.Scope) {
		return nil, nil
	}
	answer, err := r.store.Chart(ctx, req)
	if err != nil {
		return nil, r.outage.absorb(err, req.Reach())
	}
	r.snapshot, r.release = answer.Snapshot, answer.Release
	lines := slices.Clone(answer.Lines)
	for i := range lines {
		l := &lines[i]
		l.T, l.V, l.Gaps = slices.Clone(l.T), slices.Clone(l.V), slices.Clone(l.Gaps)
	}
	return lines, nil
}

func (r *reader) fold(ctx context.Context, req *fold.Request) ([]fold.Row, error) {
	if !r.prepare(&req.Scope) {
		return nil, nil
	}
	answer, err := r.store.Fold(ctx, req)
	if err != nil {
		return nil, r.outage.absorb(err, &req.Scope)
	}
	r.snapshot, r.release = answer.Snapshot, answer.Release
	r.metadata = answer.Metadata
	answer.Recode(req.Reducers, &r.strings)
	return answer.Rows, manifest.CheckWanted(r.strings.Bytes())
}

func (r *reader) names(ctx context.Context, scope *chart.Scope, limit int) ([]series.Series, error) {
	if !r.prepare(scope) {
		return nil, nil
	}
	listing, err := r.store.List(ctx, scope, limit)
	if err != nil {
		return nil, r.outage.absorb(err, scope)
	}
	r.snapshot, r.release = listing.Snapshot, listing.Release
	return listing.Series, nil
}

// fold reduces some fields of a selection, in the store or in its subquery's rows.
func (s *Session) fold(ctx context.Context, sel Selection, names []string, spec fold.Spec) ([]fold.Row, error) {
	spec.Where, spec.Operands = sel.Where.Formula, sel.Where.Operands
	all := append(sel.Where.Fields(), names...)
	hasText := slices.ContainsFunc(all, series.IsText[string])
	if len(spec.Operands) > 0 || hasText {
		spec.Fields = names
	}
	labels := sel.Labels
	sel.Labels = labels.And(OneOf(all))
	scope, err := s.scope(sel)
	if scope == nil {
		return nil, err
	}
	if hasText {
		scope.Kinds = series.NumbersAndText
	}
	if sel.Over == nil {
		return s.store.fold(ctx, &fold.Request{Scope: *scope, Spec: spec})
	}
	if rows, done, err := sel.Over.sumRises(ctx, scope, labels, names, spec); done || err != nil {
		return rows, err
	}
	found, err := sel.Over.choose(ctx, scope.Selectors, sel.Start, sel.End)
	if err != nil {
		return nil, sel.Over.adviseOrder(err, names[0])
	}
	found = slices.DeleteFunc(found, func(one fold.Series) bool { return !slices.Contains(all, one.Name) })
	folding, err := fold.NewPlan(&spec)
	if err != nil {
		return nil, refuse("%v", err)
	}
	if folding.Carries() {
		return nil, refuse("previous() takes a stored field, as does a comparison with text: move the condition into the subquery")
	}
	if folding.DrawsLines() {
		if found, err = sel.Over.linesOf(ctx, folding, found, sel.Start, sel.End); err != nil {
			return nil, err
		}
	}
	for _, one := range found {
		size, work := folding.Stretch(one.T[0], one.T[len(one.T)-1], int64(len(one.T)))
		if err := s.spendWork(int(work+folding.BridgeWork(folding.Sheet(size), 1)), fold.WorkNanos); err != nil {
			return nil, err
		}
	}
	return s.foldLocal(folding, found)
}

// foldLocal folds a subquery's rows. Of the strings that share a group's first or last time, it takes the greatest.
func (s *Session) foldLocal(p *fold.Plan, found []fold.Series) ([]fold.Row, error) {
	rows, err := fold.Local(p, found)
	picks := p.PicksOfRows(rows)
	if err != nil || len(picks) == 0 || p.Apart {
		return rows, err
	}
	ends, err := fold.NewPlan(new(p.EndsApart()))
	if err != nil {
		return nil, err
	}
	apart, err := fold.Local(ends, found)
	p.PreferGreatest(picks, &s.store.strings, apart, &s.store.strings)
	return rows, err
}
