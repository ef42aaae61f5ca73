package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// A group keeps the progress of each rule on its own devices. The invariant is that a rule's stored results are right for
// every time before its horizon, unless that time is due or marked:
//
//	            marks of one device          due on all devices
//	time  -------[==]---------[=====]------[===================)----- unwatched ----->
//	                                      due               horizon
//
// The entry that changes a point before the horizon also marks it, so no election, restart or split can part the two.

// maxOutages is how many the group remembers.
const maxOutages = 1024

type watches struct {
	version uint64
	all     []*watch
	horizon int64       // the latest of theirs
	claims  []rule.Spec // see watch_sent.go

	beat    int64 // the Now of the last Evaluate, while there is an alert
	outages []rule.Span
	untold  int64 // see watch_version7.go
	lags    []lag // only in memory
}

type watch struct {
	spec            rule.Spec
	series, devices []selector.Filter // the latter leave out what the former say of names

	round                 uint64
	due, horizon, reached int64
	fresh, taken, backlog rule.Marks
	holdings              map[string]rule.Holding
	ended                 map[string]rule.Ended
	given                 []rule.Given // replace it rather than change it
	unchecked, restored   rule.Marks
	leftOut               rule.Marks
	wait                  wait
	failed                failures
	silences              rule.Marks
	recalled              bool
	skipped               []rule.Spec // the group's claims, if the spec skips results
}

func (w *watch) allMarks() [4]rule.Marks {
	return [...]rule.Marks{w.fresh, w.taken, w.backlog, w.unchecked}
}

func newWatch(stored *rule.Watch) *watch {
	w := &watch{
		spec: stored.Spec, round: stored.Round, due: stored.Due, horizon: stored.Horizon, reached: stored.Reached, given: stored.Given,
		fresh: rule.MarksOf(stored.Fresh), taken: rule.MarksOf(stored.Taken), backlog: rule.MarksOf(stored.Backlog),
		holdings: map[string]rule.Holding{}, ended: map[string]rule.Ended{},
		unchecked: rule.MarksOf(stored.Unchecked), restored: rule.MarksOf(stored.Restored), leftOut: rule.MarksOf(stored.LeftOut),
		wait: newWait(stored.Wait, stored.WaitVersion), failed: newFailures(stored.Failed, stored.LapsedBefore),
		silences: rule.MarksOf(stored.Silences), recalled: stored.Recalled,
	}
	for _, h := range stored.Holdings {
		w.holdings[h.Device] = h
	}
	for _, e := range stored.Ended {
		w.ended[e.Device] = e
	}
	for _, conditions := range w.spec.Reads {
		ofLabels := slices.DeleteFunc(slices.Clone(conditions), func(c selector.Condition) bool { return c.Label == series.NameLabel })
		whole, _ := selector.NewFilter(conditions) // the leader has compiled the same patterns
		part, _ := selector.NewFilter(ofLabels)
		w.series, w.devices = append(w.series, whole), append(w.devices, part)
	}
	return w
}

func (w *watch) stored() rule.Watch {
	return rule.Watch{
		Spec: w.spec, Round: w.round, Due: w.due, Horizon: w.horizon, Reached: w.reached, Given: w.given,
		Fresh: w.fresh.List(), Taken: w.taken.List(), Backlog: w.backlog.List(), Holdings: w.listHoldings(), Ended: w.listEnded(),
		Unchecked: w.unchecked.List(), Restored: w.restored.List(), LeftOut: w.leftOut.List(), Wait: w.wait.Wait, WaitVersion: w.wait.version,
		Failed: w.failed.list(), LapsedBefore: w.failed.lapsedBefore, Silences: w.silences.List(), Recalled: w.recalled,
	}
}

func (w *watch) listHoldings() (list []rule.Holding) {
	for _, device := range slices.Sorted(maps.Keys(w.holdings)) {
		list = append(list, w.holdings[device])
	}
	return list
}

func (w *watch) listEnded() (list []rule.Ended) {
	for _, device := range slices.Sorted(maps.Keys(w.ended)) {
		list = append(list, w.ended[device])
	}
	return list
}

func anyPicks(filters []selector.Filter, s series.Series) bool {
	return slices.ContainsFunc(filters, func(f selector.Filter) bool { return f.Matches(s) })
}

// reads reports whether the rule depends on a series. Statistics are only of numbers.
func (w *watch) reads(r *record) bool { return w.readsName(r.name, r.device.key) }

func (w *watch) readsName(name string, device series.Device) bool {
	field := series.Field(name)
	return (w.spec.Every == 0 || field == name) && anyPicks(w.series, series.Series{Name: field, Device: device}) && !rule.IsResult(w.skipped, field, device)
}

func (w *watch) readsFrom(d *device) bool {
	return anyPicks(w.devices, series.Series{Device: d.key}) && slices.ContainsFunc(d.series, w.reads)
}

func (ws *watches) named(name string) *watch {
	if i := slices.IndexFunc(ws.all, func(w *watch) bool { return w.spec.Name == name }); i >= 0 {
		return ws.all[i]
	}
	return nil
}

// settle follows any change of the watches.
func (ws *watches) settle() {
	ws.horizon = math.MinInt64
	for _, w := range ws.all {
		if ws.horizon = max(ws.horizon, w.horizon); w.spec.SkipsResults {
			w.skipped = ws.claims
		}
	}
	if !slices.ContainsFunc(ws.all, func(w *watch) bool { return w.spec.Every == 0 }) {
		ws.beat = 0
	}
}

func (ws *watches) stored() *storedWatches {
	if ws.version == 0 && len(ws.claims) == 0 {
		return nil
	}
	stored := &storedWatches{Version: ws.version, Beat: ws.beat, Outages: ws.outages, Untold: ws.untold, Claims: ws.claims}
	for _, w := range ws.all {
		stored.Watches = append(stored.Watches, w.stored())
	}
	return stored
}

func watchesOf(stored *storedWatches, index uint64) (ws watches) {
	if stored != nil {
		ws = watches{version: stored.Version, beat: stored.Beat, outages: stored.Outages, untold: stored.Untold, claims: stored.Claims}
		ws.lags = []lag{{until: index, from: math.MinInt64}}
		for i := range stored.Watches {
			ws.all = append(ws.all, newWatch(&stored.Watches[i]))
		}
		ws.settle()
	}
	return ws
}

func (e *Watch) apply(s *State, _ []byte) *Result {
	ws := &s.watches
	if e.OnlyClaims {
		ws.claim(e.Claims, math.MaxInt)
		ws.settle()
		return &Result{}
	}
	isOlder := func(spec rule.Spec) bool { return !spec.IsCurrent() && len(ws.all) > 0 && ws.all[0].spec.IsCurrent() }
	if e.Version < ws.version || slices.ContainsFunc(e.Specs, isOlder) {
		return &Result{Stale: true}
	}
	s.noteLag()
	var all []*watch
	for _, spec := range e.Specs {
		w := ws.named(spec.Name)
		if w == nil || w.spec.ID != spec.ID {
			anew := rule.Watch{Spec: spec, Due: math.MinInt64, Horizon: math.MinInt64, Reached: math.MinInt64}
			if w != nil && spec.Every == 0 {
				anew.Holdings, anew.Ended, anew.Given = w.listHoldings(), w.listEnded(), w.given
			}
			former := w
			if w = newWatch(&anew); former != nil && spec.IsCurrent() {
				w.inheritAlerts(former)
				s.succeed(w, former)
			} else if former != nil {
				s.inheritMarks(w, former)
			}
		}
		all = append(all, w)
	}
	if len(ws.all) == 0 { // nothing has been noted
		ws.untold = math.MinInt64
		if s.LastExpiry != 0 {
			ws.untold = s.latestCutoff
		}
	}
	ws.version, ws.all = e.Version, all
	ws.claim(slices.Concat(e.Claims, e.Specs), len(e.Claims)+len(e.Specs)+maxClaims)
	ws.settle()
	return &Result{}
}

func (e *Evaluate) apply(s *State, _ []byte) *Result {
	ws := &s.watches
	s.noteLag()
	ws.beat = e.Now
	if n := len(ws.outages); !e.Outage.Empty() {
		outage := e.Outage
		for ; n > 0 && ws.outages[n-1].To >= outage.From; n-- {
			outage = outage.Hull(ws.outages[n-1])
		}
		ws.outages = append(slices.Clone(ws.outages[max(0, n+1-maxOutages):n]), outage)
	}
	for _, step := range e.Steps {
		w := ws.named(step.Name)
		if w == nil || w.spec.ID != step.ID {
			continue
		}
		for _, sent := range step.Sent {
			if w.ended[sent.Device].Span == sent.Span {
				delete(w.ended, sent.Device)
			}
		}
		if step.Report != nil && step.Report.Round == w.round {
			w.report(step.Report)
			w.failed.report(step.Report, e.Now)
		}
		if step.Advance != nil {
			s.advance(w, step.Advance)
		}
	}
	ws.settle()
	return &Result{}
}

func (w *watch) report(r *rule.Report) {
	if r.Live {
		w.due, w.recalled = w.horizon, w.spec.IsCurrent()
		for device := range w.taken {
			w.taken.Remove(device, rule.Span{From: r.LiveFrom, To: math.MaxInt64})
		}
	}
	w.given = w.given[min(r.HandedOver, len(w.given)):]
	for _, m := range r.Done {
		w.taken.Remove(m.Device, m.Span)
	}
	for _, m := range r.Cleared {
		w.backlog.Remove(m.Device, m.Span)
	}
	for _, m := range r.Compared {
		w.silences.Remove(m.Device, m.Span)
	}
	for _, m := range r.Added {
		w.backlog.Add(m.Device, m.Span)
	}
	for _, e := range r.Ended {
		w.ended[e.Device] = e
	}
	for _, m := range r.Regained {
		w.leftOut.Remove(m.Device, m.Span)
	}
	for _, m := range r.LeftOut {
		w.leftOut.Add(m.Device, m.Span)
	}
	w.release(r.Released)
	for _, h := range r.Holdings {
		if w.holdings[h.Device] = h; h.Open {
			delete(w.ended, h.Device)
		}
	}
}

// release takes the holdings of some devices. For one that has left, it is the alert that was to be handed over.
func (w *watch) release(devices []string) {
	hasLeft := map[string]bool{}
	for _, device := range devices {
		if _, holds := w.holdings[device]; !holds {
			hasLeft[device] = true
		}
		delete(w.holdings, device)
	}
	if len(hasLeft) == 0 || !w.spec.IsCurrent() {
		return
	}
	w.given = slices.Clone(w.given)
	for i, g := range w.given {
		if hasLeft[g.Device] {
			w.given[i].Holding = rule.Holding{}
		}
	}
}

func (s *State) advance(w *watch, a *rule.Advance) {
	switch {
	case w.round == 0:
		w.due = a.Horizon
		for d := range s.eachWatched(w) {
			s.addHistory(w, d, a.Horizon)
		}
		for r := range s.eachSeries {
			if r == r.device.series[0] {
				s.checkResults(w, r.device, nil)
			}
		}
		w.doubtHoldings()
	case w.due < a.LiveFrom:
		for d := range s.eachWatched(w) {
			w.taken.Add(d.key, rule.Span{From: w.due, To: a.LiveFrom})
		}
		w.due = a.LiveFrom
		w.doubtHoldings()
	}
	for device, spans := range w.fresh {
		for _, span := range spans {
			w.taken.Add(device, span)
		}
		if spans[0].From < a.LiveFrom {
			w.doubtHolding(device)
		}
	}
	clear(w.fresh)
	for _, m := range w.unchecked.List() {
		if w.spec.Silence {
			w.silences.Add(m.Device, m.Span)
		} else {
			w.backlog.Add(m.Device, m.Span)
		}
	}
	clear(w.unchecked)
	s.checkRestored(w)
	if a.Horizon < w.horizon { // the clocks have gone back, and those times will be due again
		for _, marks := range []rule.Marks{w.taken, w.backlog, w.silences} {
			for device := range marks {
				marks.Remove(device, rule.Span{From: a.Horizon, To: math.MaxInt64})
			}
		}
		w.reached = max(w.reached, w.horizon)
	}
	w.round, w.due, w.horizon = s.Applied, min(w.due, a.Horizon), a.Horizon
}

func (w *watch) doubtHolding(device string) {
	if h, holds := w.holdings[device]; holds {
		h.Stale = true
		w.holdings[device] = h
	}
}

func (w *watch) doubtHoldings() {
	for device := range w.holdings {
		w.doubtHolding(device)
	}
}

// eachWatched yields the devices that are the group's own, and may have points that the rule reads.
func (s *State) eachWatched(w *watch) func(yield func(*device) bool) {
	return func(yield func(*device) bool) {
		for r := range s.eachSeries {
			if r == r.device.series[0] && s.isWatched(w, r.device) && (w.spec.IsCurrent() || s.owns(r.device)) && !yield(r.device) {
				return
			}
		}
	}
}

func (s *State) isWatched(w *watch, d *device) bool {
	return !s.isArriving(d.key) && w.readsFrom(d) && s.mayLive(d, everyFile) // one that has left has no points
}
