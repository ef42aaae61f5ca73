package home

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// Spared returns the spared values of some series, at a committed index. They are those whose times lie in the selection's span.
func (s *Service) Spared(ctx context.Context, group cluster.GroupID, index uint64, sel Selection) ([]retention.Spared, error) {
	return s.SparedFrom(ctx, group, index, sel, nil)
}

// SparedFrom is Spared, but reads offloaded slices from copies unless that is nil.
func (s *Service) SparedFrom(ctx context.Context, group cluster.GroupID, index uint64, sel Selection, copies CopyReader) ([]retention.Spared, error) {
	sel.Spared, sel.NamesOnly = true, true
	reading, err := s.Read(ctx, group, index, &sel)
	if err != nil {
		return nil, err
	}
	if err := s.findSparedIn(ctx, group, index, reading.Views, nil, copies); err != nil {
		return nil, err
	}
	return s.sparedOf(ctx, group, index, &sel, reading.Views)
}

// sparedOf is Spared for the views that a read has brought.
func (s *Service) sparedOf(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection, views []View) (all []retention.Spared, _ error) {
	if err := s.findSpared(ctx, group, index, views, nil); err != nil {
		return nil, err
	}
	for i := range views {
		if e := views[i].Expired; e != nil {
			all = retention.AppendSpared(all, views[i].Series, e.Values.Within(sel.First, sel.Last))
		}
	}
	return all, nil
}

func (s *Service) serveSpared(ctx context.Context, req *leaders.SparedRequest) (*leaders.SparedReply, error) {
	selectors, err := selector.ParseAll(req.Selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "series: %v", err)
	}
	if _, err := s.leader(req.Group); err != nil {
		return nil, err
	}
	sel := &Selection{
		Selectors: selectors, First: req.First, Last: req.Last, Generation: req.Generation, NamesOnly: true, Spared: true, Clock: req.Clock,
	}
	reading, err := s.Read(ctx, req.Group, req.Index, sel)
	if err != nil {
		return nil, err
	}
	views := slices.DeleteFunc(reading.Views, func(v View) bool {
		_, listed := slices.BinarySearch(req.Devices, v.Series.Device)
		return !listed && len(req.Devices) > 0
	})
	values, err := s.sparedOf(ctx, req.Group, req.Index, sel, views)
	return &leaders.SparedReply{Values: values}, err
}

// sparedStrings returns the long strings of the spared values that a selection of strings wants.
func (s *Service) sparedStrings(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection) (long []string, _ error) {
	all, err := s.Spared(ctx, group, index, Selection{
		Selectors: sel.Selectors, Exact: sel.Exact, Kinds: new(series.OnlyText),
		First: sel.First, Last: sel.Last, OnlyLast: sel.OnlyLast, Generation: sel.Generation,
	})
	names, codes := sel.Strings.Names, sel.Strings.Codes
	for _, one := range all {
		_, listed := slices.BinarySearch(codes, one.Value.V)
		if len(one.Value.Text) > spell.ShortBytes && (listed || len(codes) == 0) && (len(names) == 0 || slices.Contains(names, one.Series.Name)) {
			long = append(long, one.Value.Text)
		}
	}
	return long, err
}

// finishSpared leaves the views only those spared values that lie in the span, and completes their ends.
func (s *Service) finishSpared(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection, views []View,
	offCore func(ctx context.Context, wait func() error) error,
) error {
	if slices.ContainsFunc(views, isUnread) {
		if err := offCore(ctx, func() error { return s.findSpared(ctx, group, index, views, nil) }); err != nil {
			return err
		}
	}
	for i := range views {
		e := views[i].Expired
		if e == nil {
			continue
		}
		if e.Values = e.Values.Within(sel.First, sel.Last); len(e.Values) == 0 {
			views[i].Expired = nil
		}
		for k, v := range e.Values { // which are the view's own
			if twin := sel.Twins[v.Text]; twin != 0 {
				e.Values[k].V = twin
			}
		}
	}
	r, err := s.reader(group)
	if err != nil || !sel.Enders {
		return err
	}
	remnants, err := r.state.Remnants(index, sel, views)
	if len(remnants) == 0 {
		return err
	}
	return offCore(ctx, func() error { return s.endRemnants(ctx, group, index, remnants) })
}

func isUnread(v View) bool { return v.Expired != nil && v.Expired.Unread() }

// narrower is shown a series' expired points up to a time, and reports whether their last is wanted.
type narrower func(expired *View, last int64) bool

// findSpared looks through the expired points of some views, which are sorted by ID, for later values than the logged ones.
// Those that it passes over or cannot read stay unread. wanted may be nil.
func (s *Service) findSpared(ctx context.Context, group cluster.GroupID, index uint64, views []View, wanted narrower) error {
	return s.findSparedIn(ctx, group, index, views, wanted, nil)
}

func (s *Service) findSparedIn(ctx context.Context, group cluster.GroupID, index uint64, views []View, wanted narrower, copies CopyReader) (failure error) {
	byLast := map[int64][]*View{}
	for i := range views {
		if v := &views[i]; isUnread(*v) {
			byLast[v.Expired.Last] = append(byLast[v.Expired.Last], v)
		}
	}
	for _, last := range slices.Sorted(maps.Keys(byLast)) {
		for some := range slices.Chunk(byLast[last], seriesPerSpare) {
			failure = cmp.Or(failure, s.readExpired(ctx, group, index, some, wanted, copies))
		}
	}
	return failure
}

// readExpired is findSpared for views whose expired points end at one time.
func (s *Service) readExpired(ctx context.Context, group cluster.GroupID, index uint64, views []*View, wanted narrower, copies CopyReader) (failure error) {
	sel := &Selection{First: math.MinInt64, Last: views[0].Expired.Last, Expired: true, OnlyLast: wanted == nil}
	for _, v := range views {
		sel.IDs = append(sel.IDs, v.ID)
	}
	reading, err := s.Read(ctx, group, index, sel)
	if err != nil {
		return err
	}
	var searches []*lastSearch
	for i := range reading.Views {
		if expired := &reading.Views[i]; wanted == nil || wanted(expired, sel.Last) {
			searches = append(searches, newLastSearch(views[i], expired, sel.Last))
			searches[len(searches)-1].copies = copies
		}
	}
	s.searchLasts(ctx, searches)
	for _, search := range searches {
		value, err := search.found, search.err
		if err == nil && value.Has && value != search.copied && series.IsText(search.of.Series.Name) {
			value.Text, err = s.spellExpired(ctx, group, index, search.of.ID, value)
			value.V = spell.Code(value.Text)
		}
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		search.of.Expired.Settle(value)
	}
	return failure
}

// endRemnants adds the end of each to its view.
func (s *Service) endRemnants(ctx context.Context, group cluster.GroupID, index uint64, remnants []state.Remnant) error {
	searches := make([]*lastSearch, len(remnants))
	for i, one := range remnants {
		reading, err := s.Read(ctx, group, index, &Selection{IDs: []uint32{one.View.ID}, First: one.First, Last: one.Last, Expired: true, OnlyLast: true})
		if err != nil {
			return err
		}
		searches[i] = newLastSearch(one.View, &reading.Views[0], one.Last)
	}
	s.searchLasts(ctx, searches)
	for i, search := range searches {
		if search.err != nil {
			return search.err
		}
		last := search.found
		if remnants[i].Logged.Outlasts(last) {
			last = remnants[i].Logged
		}
		if at, known := slices.BinarySearch(search.of.Ends, last.T+1); last.Has && last.T < remnants[i].Last && !known {
			search.of.Ends = slices.Insert(slices.Clip(search.of.Ends), at, last.T+1)
		}
	}
	return nil
}

func (s *Service) spellExpired(ctx context.Context, group cluster.GroupID, index uint64, id uint32, of retention.Value) (text string, _ error) {
	sel := Selection{IDs: []uint32{id}, Expired: true}
	err := s.eachString(ctx, group, index, sel, []int64{of.T}, []float64{of.V}, func(_ []int64, all []string) error {
		text = all[0]
		return nil
	})
	return text, err
}
