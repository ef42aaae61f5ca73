package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// splitWatches leaves each side of a split its own devices.
func (s *State) splitWatches() {
	for _, w := range s.watches.all {
		w.keepOnly(func(device string) bool { return cluster.HomeOf(device, s.Modulus) == s.group })
		w.voidRound(s.Applied)
	}
}

func (w *watch) keepOnly(isOwn func(device string) bool) {
	for _, marks := range [...]rule.Marks{w.fresh, w.taken, w.backlog, w.unchecked, w.restored, w.leftOut, w.silences} {
		maps.DeleteFunc(marks, func(device string, _ []rule.Span) bool { return !isOwn(device) })
	}
	w.failed.keepOnly(isOwn)
	maps.DeleteFunc(w.holdings, func(device string, _ rule.Holding) bool { return !isOwn(device) })
}

// voidRound keeps out the report of the one that is under way, which may be about other devices.
func (w *watch) voidRound(index uint64) {
	if w.round != 0 {
		w.round = index
	}
}

// transferWatches comes before a Settle erases the devices that have left. The transit may be nil.
func (s *State) transferWatches(t *Transit, after cluster.Homes) {
	if len(s.watches.all) == 0 {
		return
	}
	for r := range s.eachSeries {
		d := r.device
		if r != d.series[0] {
			continue
		}
		wasOwn, isOwn := t == nil || t.Round.Before.Of(d.key) == s.group, after.Of(d.key) == s.group
		for _, w := range s.watches.all {
			if wasOwn && !isOwn && (w.round == 0 || w.restored[d.key] != nil) { // their taker may be past that
				s.checkResults(w, d, w.restored[d.key])
			}
			switch {
			case w.round == 0 || wasOwn == isOwn || !w.readsFrom(d):
			case isOwn:
				s.addHistory(w, d, w.horizon)
				s.markArrival(w, d)
			default:
				w.giveSilences(d.key)
				s.give(w, d)
			}
		}
	}
	for _, w := range s.watches.all {
		w.keepOnly(func(device string) bool { return after.Of(device) == s.group })
	}
}

// give sets aside what a rule has yet to do on a device.
func (s *State) give(w *watch, d *device) {
	left := rule.Marks{}
	if s.mayLive(d, everyFile) {
		left.Add(d.key, rule.Span{From: w.due, To: max(w.horizon, w.reached)})
	}
	for _, marks := range w.allMarks() {
		for _, span := range marks[d.key] {
			left.Add(d.key, span)
		}
	}
	if h := w.holdings[d.key]; len(left) > 0 || h.Open {
		w.given = append(slices.Clip(w.given), rule.Given{Device: d.key, Names: w.namesOn(d), Spans: left[d.key], Holding: h})
		w.voidRound(s.Applied)
	}
}

func (e *HandOver) apply(s *State, _ []byte) *Result {
	w := s.watches.named(e.Name)
	isArriving := func(g rule.Given) bool { return s.isArriving(g.Device) }
	if w == nil || w.round == 0 || e.ID != 0 && e.ID != w.spec.ID || s.regroupedSince(e.Checked) || slices.ContainsFunc(e.Devices, isArriving) {
		return &Result{Stale: true}
	}
	for _, g := range e.Devices {
		for _, name := range g.Names { // those with no point left have not been copied
			s.define(series.Series{Name: name, Device: g.Device})
		}
		for _, span := range g.Spans {
			marks := w.fresh
			if g.Stored { // later ones may be of other windows, and a step that reaches the horizon sees to those
				marks, span.From = w.unchecked, min(span.From, w.horizon-1)
			}
			marks.Add(g.Device, span.Meet(rule.Span{From: math.MinInt64, To: w.horizon}))
			w.reached = max(w.reached, span.To)
		}
		if _, has := w.ended[g.Device]; !has && g.Ended != nil && !w.holdings[g.Device].Open {
			w.ended[g.Device] = *g.Ended
		}
		if g.Holding.Open && !w.holdings[g.Device].Open {
			w.holdings[g.Device] = g.Holding
			if w.spec.IsCurrent() { // it may have ended before the next round
				w.backlog.Add(g.Device, rule.Span{From: g.Holding.Since, To: w.horizon})
				delete(w.ended, g.Device)
			}
			w.doubtHolding(g.Device)
			w.voidRound(s.Applied)
		}
	}
	return &Result{}
}

// followsGiver reports whether a series is a hidden copy that statistics read. Only its giver knows which of its points may expire.
func (s *State) followsGiver(r *record) bool {
	return len(s.watches.all) > 0 && s.watches.all[0].spec.IsCurrent() && s.isArriving(r.device.key) && s.hasStatistics(r)
}

// isArriving reports whether a round is under way, before which a device was another group's.
func (s *State) isArriving(device series.Device) bool {
	t := s.openTransit()
	return t != nil && t.Round.Before.Of(device) != s.group
}

// isHomeOf goes by the generation that the group has last settled.
func (s *State) isHomeOf(d *device) bool {
	if homes := (cluster.Homes{Placed: s.transfers.placed}); homes.Placed != nil {
		return homes.Of(d.key) == s.group
	}
	return s.owns(d)
}
