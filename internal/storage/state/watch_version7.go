package state

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
)

// Marks decide what expires, so every replica must have the same ones. For a watch that was logged before cluster.Version8, they
// are therefore those of release 0.7.0, which this file keeps. It decides no result.

// inheritMarks is for a rule that begins anew, since its history cannot show where points have been deleted.
func (s *State) inheritMarks(w, former *watch) {
	if w.spec.Every != former.spec.Every || w.spec.Silence || former.spec.Silence {
		return
	}
	w.given = former.given
	for _, marks := range former.allMarks() {
		for _, m := range marks.List() {
			if w.spec.Every == 0 { // the deleted value held on
				m.Span.To = max(m.Span.To, former.horizon)
			}
			if d := s.index.devices[m.Device]; d != nil && w.readsFrom(d) {
				w.backlog.Add(m.Device, m.Span)
			}
		}
	}
}

// noteUntold comes before a series loses the traces of its expired points.
func (s *State) noteUntold(r *record) {
	if len(s.watches.all) > 0 {
		s.watches.untold = max(s.watches.untold, r.keepFrom)
	}
}

// intactFrom guesses a time from which a series has lost no point to expiry. With windows of some length, it is the start of one.
// The spared value tells of that when the cut-off has gone back, as after a restore.
func (s *State) intactFrom(r *record, every int64) int64 {
	from, windows := r.keepFrom, chart.Windows{Every: max(every, 1)}
	if start, _ := windows.Of(from); start >= s.watches.untold && !s.mayStoreExpired(r, start) {
		from = start
	}
	if spared := s.sparings.now(r.id).Value; spared.Has {
		from = max(from, rule.Shift(spared.T, 1))
	}
	if start, last := windows.Of(from); start < from {
		return rule.Shift(last, 1)
	}
	return from
}
