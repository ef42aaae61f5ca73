package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// visible returns what the model has of a series at an index.
func (w *world) visible(s series.Series, index uint64, first, last int64) (points []head.Point) {
	for t, p := range w.points[s] {
		if p.index <= index {
			points = append(points, head.Point{T: t, V: p.v})
		}
	}
	for _, p := range w.erased[s] {
		if p.index <= index && index < p.until {
			points = append(points, head.Point{T: p.t, V: p.v})
		}
	}
	slices.SortFunc(points, func(a, b head.Point) int { return cmp.Compare(a.T, b.T) })
	return head.Within(points, max(first, w.keepFrom(s, index)), last)
}

func (w *world) erase(s series.Series, first, last int64) {
	for t, p := range w.points[s] {
		if first <= t && t <= last {
			w.erased[s] = append(w.erased[s], erased{p, t, w.index})
			delete(w.points[s], t)
		}
	}
}

// count does the holders' part of a Tally.
func (w *world) count(views []View, last int64) []int64 {
	tally := NewTally(views, last)
	ranks := make([][]int, len(tally.Probes))
	for i, p := range tally.Probes {
		for _, t := range p.Times {
			rank, _ := slices.BinarySearch(w.run(tally.Files[p.File].ID, p.Series).T, t)
			ranks[i] = append(ranks[i], rank)
		}
	}
	return tally.Finish(ranks)
}

// expire sets rules at random, so that cut-offs go back as well as forward and series change their rule.
func (w *world) expire() {
	someTime := func() int64 { return w.rng.Int64N(testSpan/2) + (w.now-testSpan/2)*w.rng.Int64N(2) - testSpan/4 }
	if w.oldRelease {
		from := someTime()
		w.apply(&Expire{Rules: []Rule{{Selector: `power`, KeepFrom: math.MinInt64}, {Selector: "", KeepFrom: from}}}, nil)
		for _, s := range w.series() {
			if s.Name != "power" {
				w.expires[s] = append(w.expires[s], expiry{w.index, max(from, w.keepFrom(s, w.index))})
			}
		}
		return
	}
	var entry Retain
	for _, selector := range []string{`power`, `{turbine="T1"}`, ""} {
		if w.rng.IntN(3) > 0 {
			entry.Rules = append(entry.Rules, Rule{Selector: selector, KeepFrom: someTime()})
		}
	}
	w.apply(&entry, nil)
	for _, s := range w.series() {
		old, from := w.keepFrom(s, w.index), int64(math.MinInt64)
		for _, r := range slices.Backward(entry.Rules) {
			if sel, _ := selector.Parse(r.Selector); r.Selector == "" || sel.Matches(s) {
				from = r.KeepFrom
			}
		}
		if from < old {
			w.erase(s, math.MinInt64, old-1)
		}
		w.expires[s] = append(w.expires[s], expiry{w.index, from})
	}
}

// delete takes one device at a time, and now and then does so twice over, as a repeated request would.
func (w *world) delete() {
	sel, _ := selector.Parse([]string{`power`, `{turbine="T2"}`, `{turbine=~".+"}`}[w.rng.IntN(3)])
	first := []int64{w.now - w.rng.Int64N(30), w.rng.Int64N(testSpan) - testSpan/4}[w.rng.IntN(2)]
	target := &Target{
		Selectors: []selector.Selector{sel}, First: first, Last: first + w.rng.Int64N(1<<w.rng.IntN(9)),
	}
	if w.rng.IntN(20) == 0 {
		target.First, target.Last = math.MinInt64, math.MaxInt64
	}
	id, visited := WriteID{High: w.index + 1, Low: w.rng.Uint64()}, map[series.Series]bool{}
	for range 1 + w.rng.IntN(2) {
		w.later(func() { w.deleteSome(id, target, visited) })
	}
}

func (w *world) deleteSome(id WriteID, target *Target, visited map[series.Series]bool) {
	from, _ := w.s.Deletion(id, 0)
	devices, err := w.s.Devices(target, from.Next, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	for _, s := range w.series() {
		passedOver := s.Device >= from.Next && !slices.Contains(devices, s.Device)
		if passedOver && target.Selectors[0].Matches(s) && len(w.visible(s, w.index, target.First, target.Last)) > 0 {
			w.t.Fatalf("the delete passes over %v, which has points", s)
		}
	}
	w.busy = true
	entry, views, err := w.s.PlanDelete(target, devices, 1, nil)
	if w.busy = false; err != nil {
		w.t.Fatal(err)
	}
	entry.ID, entry.From, entry.Sealed = id, from.Next, w.count(views, target.Last)
	w.later(func() {
		want, _ := w.s.Deletion(id, 0)
		if !want.Done {
			w.later(func() { w.deleteSome(id, target, visited) })
		}
		if w.apply(entry, nil).Stale {
			return
		}
		exact := true // points that expire meanwhile may be counted
		for _, s := range w.series() {
			if len(devices) == 0 || s.Device != devices[0] || !target.Selectors[0].Matches(s) {
				continue
			}
			if visited[s] {
				w.t.Fatalf("one delete was applied twice to %v", s)
			}
			visited[s], exact = true, exact && w.keepFrom(s, entry.Checked) == w.keepFrom(s, w.index)
			want.Add(int64(len(w.visible(s, w.index, target.First, target.Last))))
			w.erase(s, target.First, target.Last)
		}
		if got, _ := w.s.Deletion(id, 0); exact && (got.Series != want.Series || got.Points != want.Points) {
			w.t.Fatalf("the delete counted %+v, want %+v", got, want)
		}
	})
}

// purge ends all jobs, and rewrites the files that have erased points.
func (w *world) purge() {
	w.steps, w.term = nil, w.term+1
	w.apply(&Retain{}, nil)
	windows, _ := w.s.Unsettled()
	for _, window := range windows {
		for _, f := range w.liveFiles(window) {
			if !f.Holed && f.DeadSeries == 0 {
				continue
			}
			w.merge([]*LiveFile{f})
			w.step()
			w.step()
		}
	}
	if entry := w.s.PlanVet(); entry != nil {
		w.apply(entry, nil)
	}
	w.read()
}
