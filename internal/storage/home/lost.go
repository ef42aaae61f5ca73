package home

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// Lost returns those records of lost spans that are not empty, at a committed index. They have each point from the moment
// at which a cut-off hides it. It reads slices only for the expired points that are still stored in the selection's span.
func (s *Service) Lost(ctx context.Context, group cluster.GroupID, index uint64, sel state.LostSelection) ([]retention.Lost, error) {
	r, err := s.reader(group)
	if err == nil && r.state.Stats().Applied < index {
		err = s.Host.WaitApplied(ctx, group, index)
	}
	if err == nil && r.state.MayHaveUnrecordedLosses() && s.Host.Status(group).Leading {
		err = r.keepLosses(ctx)
	}
	if err != nil {
		return nil, err
	}
	losses, err := r.state.Losses(index, &sel)
	if err == nil {
		err = s.findLostBy(ctx, group, index, losses, &sel)
	}
	return recordsOf(losses), err
}

func recordsOf(losses []state.Loss) (all []retention.Lost) {
	for _, l := range losses {
		if !l.Lost.Empty() {
			all = append(all, l.Lost)
		}
	}
	return all
}

// Lost returns the lost spans of some series in [first, last], at an index, or now if that is zero. It leaves out the series
// whose devices the group does not have.
func (w Watcher) Lost(ctx context.Context, index uint64, names []series.Series, first, last int64) (map[series.Series]retention.Spans, error) {
	if index == 0 {
		index = w.State.Stats().Applied
	}
	spans := make(map[series.Series]retention.Spans, len(names))
	if len(names) == 0 {
		return spans, nil
	}
	all, err := w.r.svc.Lost(ctx, w.Group, index, state.LostSelection{Exact: names, First: first, Last: last, Generation: state.AnyGeneration})
	if err != nil {
		return nil, err
	}
	for _, name := range w.State.AtHome(names) {
		spans[name] = nil
	}
	for _, lost := range all {
		if _, wanted := spans[lost.Series]; wanted {
			spans[lost.Series] = lost.Spans
		}
	}
	return spans, nil
}

func (s *Service) serveLost(ctx context.Context, req *leaders.LostRequest) (*leaders.LostReply, error) {
	selectors, err := selector.ParseAll(req.Selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	if _, err := s.leader(req.Group); err != nil {
		return nil, err
	}
	lost, err := s.Lost(ctx, req.Group, req.Index, state.LostSelection{
		Selectors: selectors, Exact: req.Exact, Devices: req.Devices, First: req.First, Last: req.Last, Generation: req.Generation, Clock: req.Clock,
		AllSent: req.AllSent,
	})
	return &leaders.LostReply{Lost: lost}, err
}

// carries reports whether the points come from a restore, a move or a rename.
func (h *WriteHeader) carries() bool { return h.Carries || h.By.Epoch != 0 }

func (r *replica) keepsLosses() bool { return r.state.Stats().LossesSince != 0 }

// keepLosses begins the group's record of lost spans, if the cluster's version allows that. It comes before anything can be
// lost, and before a restore or a split, which would otherwise pass for those of an earlier version.
func (r *replica) keepLosses(ctx context.Context) error {
	if r.keepsLosses() || !r.svc.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	entry := new(state.KeepLosses)
	if r.svc.Control.Topology().HasRules {
		entry.Now = r.svc.Runtime.Wall().UnixNano()
	}
	_, _, err := r.propose(ctx, entry, nil)
	return err
}

// KeepLosses comes before the group logs a rule, as that record also has the times of the statistics that clients send.
func (w Watcher) KeepLosses(ctx context.Context) error { return w.r.keepLosses(ctx) }

// addSpans tells which points an entry lets go. One slice that cannot be read does not hold up the purge of others.
func (r *replica) addSpans(ctx context.Context, entry *state.Spare) error {
	if entry.Spans = r.keepsLosses(); !entry.Spans {
		return nil
	}
	ids := make([]uint32, len(entry.Found))
	for i, found := range entry.Found {
		ids[i] = found.Series
	}
	losses, err := r.state.LossesOf(entry.Checked, ids, math.MinInt64, math.MaxInt64)
	if err != nil {
		return err
	}
	err = r.svc.findLost(ctx, r.group, entry.Checked, losses, true)
	for i, l := range losses {
		if value := entry.Found[i].Value; value.Has {
			entry.Found[i].Lost = retention.Lost{Spans: l.Lost.Spans, Undeleted: l.Lost.Undeleted}.Within(math.MinInt64, value.T)
		}
	}
	return err
}

// recordExpired comes before an erasure of some spans, and returns its state.Delete.Recorded. The entry can tell only the
// bounds of the expired points that it takes, and falls back on those if this fails. clock is that of state.Bestow.
func (r *replica) recordExpired(ctx context.Context, spans []state.Replaced, clock int64) (recorded uint64) {
	if !r.keepsLosses() {
		return 0
	}
	index := r.state.Stats().Applied
	losses := r.state.ExpiredIn(spans, clock)
	if len(losses) == 0 {
		return index
	}
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if r.svc.findLost(ctx, r.group, index, losses, true) != nil {
		return 0
	}
	entry := &state.Bestow{Checked: index, Lost: recordsOf(losses)}
	for i := range entry.Lost {
		entry.Lost[i].Undeleted = nil // they are still stored
	}
	if r.bestow(ctx, entry) != nil {
		return 0
	}
	return index
}

// countSpared returns how many spared values of some series lie in a selection's span. One that cannot be read counts.
func (s *Service) countSpared(ctx context.Context, group cluster.GroupID, index uint64, sel Selection) (count int64, _ error) {
	sel.Spared, sel.NamesOnly = true, true
	reading, err := s.Read(ctx, group, index, &sel)
	if err != nil {
		return 0, err
	}
	views := slices.DeleteFunc(reading.Views, func(v View) bool { return v.Expired == nil || series.IsStale(v.Series.Name) })
	_ = s.findSpared(ctx, group, index, views, nil)
	for _, v := range views {
		if n := int64(len(v.Expired.Values.Within(sel.First, sel.Last))); n > 0 {
			count += n
		} else if isUnread(v) {
			count++
		}
	}
	return count, ctx.Err()
}
