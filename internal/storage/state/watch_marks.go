package state

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
)

// markGap parts a column's points into several marks, so that one old point does not mark all the time since.
const markGap = int64(time.Hour)

// mark notes for each rule that a device's points in [first, last] have changed.
func (s *State) mark(d *device, first, last int64) {
	if first >= s.watches.horizon {
		return
	}
	for _, w := range s.watches.all {
		if first < w.horizon && (w.fresh[d.key] != nil || w.readsFrom(d)) {
			w.fresh.Add(d.key, rule.Including(first, min(last, w.horizon-1)))
		}
	}
}

// markWrite follows the write at hand. The copies of a transfer are marked once it settles.
func (s *State) markWrite(by Writer) {
	if len(s.watches.all) == 0 || by.Copies() {
		return
	}
	for i := range s.stretches {
		if st := &s.stretches[i]; st.part != nil {
			s.markPart(st.part)
		} else if first, last := st.row.Span(); first < s.watches.horizon {
			s.mark(s.index.byID(st.first).device, first, last)
		}
	}
}

func (s *State) markPart(part []byte) {
	reader := batch.Scan(part)
	defer reader.Close()
	var (
		at     cursor
		marked *device
	)
	for reader.Next() {
		t := reader.T
		r := at.find(&s.index, &reader.Column)
		if reader.NewTimes {
			marked = nil
		}
		if r == nil || r.device == marked {
			continue
		}
		marked = r.device
		for len(t) > 0 && t[0] < s.watches.horizon {
			n := 1
			for n < len(t) && uint64(t[n]-t[n-1]) < uint64(markGap) {
				n++
			}
			s.mark(r.device, t[0], t[n-1])
			t = t[n:]
		}
	}
}

// markFiles follows an entry that has added files of new points.
func (s *State) markFiles(files []manifest.Built, by Writer) {
	if len(s.watches.all) == 0 || by.Copies() {
		return
	}
	for _, built := range files {
		for _, run := range built.Runs {
			var marked *device
			for id := range run.EachSeries {
				if d := s.index.byID(id).device; d != marked {
					marked = d
					s.mark(d, run.First, run.Last)
				}
			}
		}
	}
}

// markErasure comes before a user's erasure of [first, last]. It marks only where the series has points, and no final window.
func (s *State) markErasure(r *record, first, last int64) {
	if len(s.watches.all) == 0 {
		return
	}
	erased := s.extent(r).Meet(rule.Including(first, last))
	for _, w := range s.watches.all {
		if !erased.Empty() && w.reads(r) {
			span := erased.Meet(rule.Span{From: s.intactFrom(r, w.spec.Every), To: w.horizon})
			w.fresh.Add(r.device.key, span)
			s.watches.noteErased(r.device.key, []string{r.name}, span)
		}
	}
	if first < r.keepFrom && s.maySpare(r) || s.sparings.now(r.id).Value.Within(first, last) {
		s.leaveTrace(r)
	}
}

// extent returns a span that has all points of a series.
func (s *State) extent(r *record) rule.Span {
	all := r.device.shelved
	if head, _ := r.head.Outline(r.keepFrom, math.MaxInt64, 0, math.MaxUint64); head.Count > 0 {
		all = span{min(all.first, head.First), max(all.last, head.Last)}
	}
	r.hasRun(r.keepFrom, math.MaxInt64, func(run run) bool {
		if run.file.live() && r.shows(run, run.First, run.Last, math.MaxUint64) {
			all = span{min(all.first, run.First), max(all.last, run.Last)}
		}
		return false
	})
	return rule.Including(max(all.first, r.keepFrom), all.last)
}

// addHistory puts a device's points in the backlog. The value of an alert's last point holds on.
func (s *State) addHistory(w *watch, d *device, horizon int64) {
	for _, r := range d.series {
		if w.spec.Silence || !w.reads(r) {
			continue
		}
		all := s.extent(r)
		if w.spec.Every == 0 && !all.Empty() {
			all.To = horizon
		}
		w.backlog.Add(d.key, all.Meet(rule.Span{From: math.MinInt64, To: horizon}))
	}
}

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

// rulesNeed keeps a series in the index for its trace, or for its device's marks, since only its name leads to its results.
func (s *State) rulesNeed(r *record) bool {
	_, isTraced := s.watches.traces[r.id]
	return isTraced || slices.ContainsFunc(s.watches.all, func(w *watch) bool { return w.earliestMark(r.device.key) < math.MaxInt64 })
}

func (w *watch) earliestMark(device string) int64 {
	earliest := int64(math.MaxInt64)
	for _, marks := range w.allMarks() {
		if spans := marks[device]; len(spans) > 0 {
			earliest = min(earliest, spans[0].From)
		}
	}
	return earliest
}

func (s *State) hasStatistics(r *record) bool {
	return slices.ContainsFunc(s.watches.all, func(w *watch) bool { return w.spec.Every > 0 && w.reads(r) })
}

// heldBack returns the latest cut-off up to one that leaves a series all its windows whose statistics are due or marked.
func (s *State) heldBack(r *record, cutoff int64) int64 {
	if s.followsGiver(r) {
		return r.keepFrom
	}
	for _, w := range s.watches.all {
		if w.spec.Every == 0 || cutoff <= r.keepFrom {
			continue
		}
		windows := chart.Windows{Every: w.spec.Every}
		if start, _ := windows.Of(min(w.due, w.earliestMark(r.device.key))); start < cutoff && w.reads(r) {
			cutoff = start
		}
	}
	return cutoff
}

// intactFrom returns a time from which a series has lost no point to expiry. With windows of some length, it is the start of one.
// The spared value, or its trace, tells of that when the cut-off has gone back, as after a restore.
func (s *State) intactFrom(r *record, every int64) int64 {
	from, windows := r.keepFrom, chart.Windows{Every: max(every, 1)}
	if start, _ := windows.Of(from); start >= s.watches.untold && !s.mayStoreExpired(r, start) {
		from = start
	}
	if spared := s.sparings.now(r.id).Value; spared.Has {
		from = max(from, rule.Shift(spared.T, 1))
	}
	if t, has := s.watches.traceAt(r.id, s.Applied); has {
		from = max(from, rule.Shift(t, 1))
	}
	if start, last := windows.Of(from); start < from {
		return rule.Shift(last, 1)
	}
	return from
}
