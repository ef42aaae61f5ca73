package state

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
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

// markerOf returns how a writer's points are marked. Any results that a restore brings are of the points as its backup had them.
func (s *State) markerOf(by Writer) func(d *device, first, last int64) {
	if by.Epoch == 0 {
		return s.mark
	}
	return func(d *device, first, last int64) {
		s.mark(d, first, last)
		for _, w := range s.watches.all {
			if w.checksResultsOn(d) {
				w.restored.Add(d.key, rule.Including(first, last))
			}
		}
	}
}

// markWrite follows the write at hand. The copies of a transfer are marked once it settles.
func (s *State) markWrite(by Writer) {
	if len(s.watches.all) == 0 || by.Copies() {
		return
	}
	mark := s.markerOf(by)
	for i := range s.stretches {
		if st := &s.stretches[i]; st.part != nil {
			s.markPart(st.part, mark)
		} else if first, last := st.row.Span(); first < s.watches.horizon {
			mark(s.index.byID(st.first).device, first, last)
		}
	}
}

func (s *State) markPart(part []byte, mark func(d *device, first, last int64)) {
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
			mark(r.device, t[0], t[n-1])
			t = t[n:]
		}
	}
}

// markFiles follows an entry that has added files of new points.
func (s *State) markFiles(files []manifest.Built, by Writer) {
	if len(s.watches.all) == 0 || by.Copies() {
		return
	}
	mark := s.markerOf(by)
	for _, built := range files {
		for _, run := range built.Runs {
			var marked *device
			for id := range run.EachSeries {
				if d := s.index.byID(id).device; d != marked {
					marked = d
					mark(d, run.First, run.Last)
				}
			}
		}
	}
}

// markErasure comes before a user's erasure of [first, last]. It marks only where the series has points.
func (s *State) markErasure(r *record, first, last int64) {
	if len(s.watches.all) == 0 {
		return
	}
	erased := s.extent(r).Meet(rule.Including(first, last))
	for _, w := range s.watches.all {
		if erased.Empty() || !w.reads(r) {
			continue
		}
		within := rule.Span{From: math.MinInt64, To: w.horizon}
		if !w.spec.IsCurrent() {
			within.From = s.intactFrom(r, w.spec.Every)
		} else if w.round == 0 {
			within.To = w.reached
		}
		w.fresh.Add(r.device.key, erased.Meet(within))
	}
	if first < r.keepFrom && (s.maySpare(r) || s.lostNow(r).Value != nil) {
		s.noteUntold(r)
		s.markValue(r, min(last, r.keepFrom-1))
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
		if w.spec.IsCurrent() && (w.spec.Every > 0 || !all.Empty()) {
			for _, lost := range s.lostAtMost(r) { // the rule may have left out its last window, or left an episode open
				all = all.Join(rule.Including(lost.Last, lost.Last))
			}
		}
		w.backlog.Add(d.key, all.Meet(rule.Span{From: math.MinInt64, To: horizon}))
	}
}

// succeed is for a rule that begins anew. A round of its former self may yet write results, wherever that was due or marked.
func (s *State) succeed(w, former *watch) {
	w.wait, w.reached = former.wait, max(former.horizon, former.reached)
	if w.spec.Every == former.spec.Every {
		w.leftOut = former.leftOut
	}
	if w.spec.Silence {
		return
	}
	for i, marks := range former.allMarks() {
		into := w.backlog
		if isChange := i < 2; isChange && w.spec.Every > 0 { // fresh or taken
			into = w.fresh
		}
		for _, m := range marks.List() {
			if d := s.index.devices[m.Device]; d != nil && w.readsFrom(d) {
				m.Span.From = former.startOf(m.Span.From)
				into.Add(m.Device, m.Span)
			}
		}
	}
}

// isMarked keeps a device's series in the index, since their names lead to their results, and deleting them closes its alerts.
func (s *State) isMarked(d *device) bool {
	return slices.ContainsFunc(s.watches.all, func(w *watch) bool {
		return w.earliestMark(d.key) < math.MaxInt64 || w.failed.spans[d.key] != nil || w.spec.IsCurrent() && w.holdings[d.key].Open
	})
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
