package home

import (
	"context"
	"math"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
	"github.com/shardline/shardline/internal/storage/regroup"
	"github.com/shardline/shardline/internal/storage/state"
)

// serveChanges describes series to the group that takes them, which reads their sealed points from the holders.
func (s *Service) serveChanges(ctx context.Context, req *regroup.ChangesRequest) (*regroup.Changes, error) {
	r, err := s.leaderAt(ctx, req.Group, max(req.Since, req.Index))
	page := &regroup.Changes{Index: req.Index}
	if err == nil && req.Index == 0 {
		err = r.beginPass(ctx, req, page)
	}
	if err != nil {
		return nil, err
	}
	leaving, next, err := r.state.Leavers(req.Before, req.After, req.Taker, req.Since, page.Index, req.From)
	if page.Next = next; err == nil && len(leaving) > 0 {
		err = r.describeChanges(ctx, leaving, req.Since, page)
	}
	if err == nil && len(leaving) > 0 {
		page.Spared, err = r.sparedSince(ctx, leaving, req.Since, page.Index)
	}
	if err == nil && s.Control.Topology().Has(cluster.Version8) {
		page.Lost, err = r.lostSince(ctx, req, leaving, page.Index)
	}
	return page, err
}

// beginPass chooses the index of a pass, and makes sure that it lasts.
func (r *replica) beginPass(ctx context.Context, req *regroup.ChangesRequest, page *regroup.Changes) error {
	if stats := r.state.Stats(); req.HaltedIn == 0 && stats.HeadBytes > r.tombstoneLimit()/8 { // tombstones keep unsealed points unpacked
		if err := r.seal(ctx, stats.Applied); err != nil {
			return err
		}
	}
	page.Deletes = r.state.DeleteProgress(req.Round, req.HaltedIn)
	stats := r.state.Stats()
	if page.Index = stats.Applied; stats.RoundsEnded >= req.Round {
		return errRoundOver(r.group)
	}
	if req.Since != 0 && cluster.Leapt(req.Since, page.Index) {
		return cluster.Errorf(cluster.SnapshotExpired, "group %d was restarted", r.group)
	}
	err := r.makeFinal(ctx, page.Index)
	page.Barred, page.Cutoffs = r.state.BarredSince(req.Since+1, ever), retention.Times(r.state.Rules())
	state.Confine(page.Barred, r.group, req.Before)
	return err
}

func (r *replica) describeChanges(ctx context.Context, leaving []state.Leaving, since uint64, page *regroup.Changes) error {
	sel := &Selection{First: math.MinInt64, Last: math.MaxInt64, Since: since, NamesOnly: since == 0}
	for _, one := range leaving {
		sel.IDs = append(sel.IDs, one.ID)
	}
	outlines, err := r.svc.Read(ctx, r.group, page.Index, sel)
	if err != nil {
		return err
	}
	sel.First, sel.Since, sel.NamesOnly = math.MaxInt64, 0, false
	for i, view := range outlines.Views {
		one := regroup.Changed{ID: view.ID, First: view.First}
		one.Aligned = state.Aligned{Name: view.Series, Erased: leaving[i].Erased, Type: uint8(view.Type), KeepFrom: view.First}
		if r.keepsLosses() {
			one.Aligned.Unspared = leaving[i].Unspared
		}
		if since != 0 {
			one.First = max(one.First, view.UnchangedBefore)
		}
		page.Series, sel.First = append(page.Series, one), min(sel.First, one.First)
	}
	reading, err := r.svc.Read(ctx, r.group, page.Index, sel)
	if err != nil {
		return err
	}
	places := map[cluster.FileID]int{}
	for i, view := range reading.Views {
		one := &page.Series[i]
		from, to := head.Span(view.T, one.First, math.MaxInt64)
		one.Head.T, one.Head.V, one.Hidden = view.T[from:to], view.V[from:to], view.Hidden
		if series.IsText(view.Series.Name) {
			all, err := r.svc.Spell(ctx, r.group, page.Index, view.ID, one.Head.T, one.Head.V)
			if err != nil {
				return err
			}
			var book spell.Book
			one.Head.V = make([]float64, len(all))
			for k, s := range all {
				one.Head.V[k] = book.Add(s)
			}
			one.Strings = book.All()
		}
		for _, run := range r.state.NewerRuns(view.Runs, since) {
			if run.Last < one.First {
				continue
			}
			if _, listed := places[run.File.ID]; !listed {
				places[run.File.ID], page.Files = len(page.Files), append(page.Files, *run.File)
			}
			one.Runs = append(one.Runs, regroup.ChangedRun{File: places[run.File.ID], First: run.First, Count: run.Count})
		}
	}
	return nil
}
