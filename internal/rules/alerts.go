package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// alerting is the live part of an alert's round.
type alerting struct {
	*round
	screen *screen
	was    map[series.Device]rule.Holding
	// recent has the devices with changed points in the live span, and from when. older has those with marks before it.
	recent   map[series.Device]int64
	older    map[series.Device]bool
	deadline time.Duration // of the search for when conditions began
}

// liveAlerts finds out which alerts are open at the horizon. It goes on from what the last round left, so that it reads only new points.
func (r *round) liveAlerts(ctx context.Context) error {
	a := &alerting{
		round: r, screen: r.screenFor(), deadline: r.Runtime.Now() + roundTime,
		was: map[series.Device]rule.Holding{}, recent: make(map[series.Device]int64, len(r.watch.Taken)), older: map[series.Device]bool{},
	}
	r.report.LiveFrom = r.liveFrom
	if err := r.recallAlerts(ctx); err != nil {
		return err
	}
	r.followRenames(ctx)
	devices, err := r.group.State.WatchedDevices(r.Name)
	if r.devices = len(devices); err != nil {
		return err
	}
	for _, h := range r.watch.Holdings {
		a.was[h.Device], devices = h, append(devices, h.Device) // it may have lost all its points
	}
	for _, m := range slices.Backward(r.watch.Taken) {
		if m.Span.To > r.liveFrom {
			a.recent[m.Device], devices = max(m.Span.From, r.liveFrom), append(devices, m.Device)
		}
		if m.Span.From < r.liveFrom {
			a.older[m.Device] = true
		}
	}
	if r.patient != nil { // the values of a device may hold on, though its last point is deleted
		for _, m := range slices.Concat(r.watch.Taken, r.watch.Backlog) {
			devices = append(devices, m.Device)
		}
	}
	var marks []rule.Mark
	for _, device := range devices {
		if d := a.screen.devices[device]; d != nil && d.round == r.watch.Round {
			continue
		}
		from := min(r.watch.Due, r.horizon-1)
		if t, isRecent := a.recent[device]; isRecent {
			from = min(from, t)
		}
		if a.screen.devices[device] == nil {
			from = min(from, a.newestLate(device))
		}
		if !a.isQuiet(device, from, a.older[device]) || a.was[device].Device != "" {
			marks = append(marks, rule.Mark{Device: device, Span: rule.Span{From: from, To: r.horizon}})
		}
	}
	maps.DeleteFunc(a.screen.devices, func(_ series.Device, d *screened) bool { return d.round != r.watch.Round })
	for _, m := range r.watch.Backlog {
		a.older[m.Device] = true
	}
	slices.SortStableFunc(marks, func(a, b rule.Mark) int { return cmp.Compare(b.Span.From, a.Span.From) })
	if err = r.inBatches(ctx, r.alerting, marks, tick/2, a.evaluate); err != nil {
		clear(a.screen.devices) // it may have stored episodes that it has not noted
	}
	return err
}

// finding is when a condition holds on one device, from just before the span of its job on.
type finding struct {
	job
	failing, spans []rule.Span
	// The first of the spans may have begun before that. It is then cut short if it is partial, and known if the last round had its start.
	partial, known bool
	// What follows for its alert, which has no device if there is none.
	holding rule.Holding
	expiry  *expiry
}

func (a *alerting) evaluate(ctx context.Context, batch []job) error {
	from := hull(batch).From - 1
	found, err := a.holds(ctx, batch, rule.Span{From: from, To: a.horizon})
	if err != nil {
		return err
	}
	findings := make([]finding, len(batch))
	for i, j := range batch {
		f, was := &findings[i], a.was[j.device]
		f.job, f.failing = j, found.failing[j.device]
		f.spans = slices.DeleteFunc(found.holding[j.device], func(s rule.Span) bool { return s.To < j.From })
		switch {
		case a.resumes(f):
			f.spans[0].From, f.partial, f.known = was.Since, was.Partial, true
		case len(f.spans) == 0 || f.spans[0].From >= j.From:
		case a.Alert.IsSilence() || f.spans[0].From > from:
			f.known = was.Open && was.Since == f.spans[0].From
		case was.Device != "" && !was.Stale && was.Since <= from && (was.Until == 0 || was.Until > from):
			f.spans[0].From, f.partial, f.known = was.Since, was.Partial, was.Open
		default:
			f.partial = true
		}
	}
	if err := a.findStarts(ctx, findings); err != nil {
		return err
	}
	if err := a.recallOpenings(ctx, findings); err != nil {
		return err
	}
	for i := range findings {
		findings[i].holding = a.holdingOf(&findings[i])
	}
	if err := a.awaitLatePoints(ctx, findings); err != nil {
		return err
	}
	var results []result
	for i := range findings {
		f := &findings[i]
		if res, mayDiffer := a.episodesOf(f); a.awaitsRename(f, &res) {
			f.holding = a.was[f.device]
		} else if mayDiffer {
			results = append(results, res)
		}
	}
	err = a.record(ctx, results)
	for _, f := range findings { // an alert opens in any case, but closes only once its episode has ended
		if was := a.was[f.device]; err == nil || !was.Open {
			a.reportHolding(was, f.holding, f.end(a.watch.Due))
		}
	}
	if err != nil {
		return err
	}
	return a.learn(ctx, findings)
}

// end returns when the condition first ceased to hold. If the finding does not tell, it is some other time.
func (f *finding) end(otherwise int64) int64 {
	if len(f.spans) == 0 {
		return otherwise
	}
	return f.spans[0].To
}

// findStarts looks back, in ever longer steps, for the starts of the spans that are partial. Past the deadline it is content
// to know which were episodes already, and a later round goes on from there.
func (a *alerting) findStarts(ctx context.Context, findings []finding) error {
	for {
		var batch []*finding
		for i := range findings {
			f := &findings[i]
			if !f.partial || !a.isUndecided(f) && a.Runtime.Now() > a.deadline {
				continue
			}
			if len(batch) == 0 || f.spans[0].From == batch[0].spans[0].From {
				batch = append(batch, f)
			}
		}
		if len(batch) == 0 {
			return nil
		}
		if slices.ContainsFunc(batch, a.isUndecided) {
			if err := a.stepBack(ctx, batch, max(a.Alert.For, int64(time.Minute))); err != nil {
				return err
			}
			continue
		}
		step := max(int64(min(uint64(a.horizon-batch[0].spans[0].From), math.MaxInt64)), int64(time.Minute))
		if a.task.lookBack > 0 {
			step = min(step, a.task.lookBack)
		}
		brief, cancel := a.Runtime.WithTimeout(ctx, roundTime)
		err := a.stepBack(brief, batch, step)
		if cancel(); err != nil {
			a.task.lookBack, a.deadline = max(step/4, int64(time.Minute)), 0
		} else {
			a.task.lookBack = rule.Shift(a.task.lookBack, a.task.lookBack/8)
		}
	}
}

// isUndecided reports whether a partial span may not have been an episode yet when its job's began.
func (a *alerting) isUndecided(f *finding) bool {
	return !a.isEpisode(rule.Span{From: f.spans[0].From, To: f.From})
}

// stepBack lengthens partial spans that all have one start.
func (a *alerting) stepBack(ctx context.Context, batch []*finding, step int64) error {
	jobs, to := make([]job, len(batch)), batch[0].spans[0].From
	for i, f := range batch {
		jobs[i] = f.job
	}
	within := rule.Span{From: rule.Shift(to, -step), To: to}
	found, err := a.holds(ctx, jobs, within)
	if err != nil {
		return err
	}
	for _, f := range batch {
		if own := found.holding[f.device]; len(own) > 0 && own[len(own)-1].To == to {
			f.spans[0].From = own[len(own)-1].From
		}
		f.known = false // so its start is stored
		f.partial = f.spans[0].From == within.From && within.From > math.MinInt64
	}
	return nil
}

// holdingOf returns since when the condition holds at the horizon. The points of a silence tell that, so it has one only while it is open.
func (a *alerting) holdingOf(f *finding) rule.Holding {
	if n := len(f.spans) - 1; n >= 0 && f.spans[n].To == a.horizon {
		if isOpen := a.isEpisodeOn(f.device, f.spans[n]); isOpen || !a.Alert.IsSilence() {
			return rule.Holding{Device: f.device, Since: f.spans[n].From, Open: isOpen, Partial: n == 0 && f.partial}
		}
	}
	return rule.Holding{}
}

// episodesOf returns those of a finding, unless the stored ones are surely right.
func (a *alerting) episodesOf(f *finding) (res result, mayDiffer bool) {
	was := a.was[f.device]
	// A span that began earlier may only now have become an episode, or have ceased to be one.
	res.source = f.job
	_, isRecent := a.recent[f.device]
	goesOn := len(f.spans) > 0 && f.spans[0].From < f.From
	if goesOn && !f.partial && (a.mayBeStored() || a.isEpisodeOn(f.device, f.spans[0]) != f.known || isRecent && !f.known) {
		res.source.From = f.spans[0].From
	}
	res.points, res.episodes, res.failing = a.transitions(f.spans, res.source), f.spans, f.failing
	isExplained := goesOn && a.isEpisodeOn(f.device, f.spans[0]) || a.older[f.device] && !a.leavesOnlyItsStart(f) || len(res.points) > 0 && res.points[0].T == f.From
	isExplained = isExplained || f.holding.Open && f.holding.Until == 0 && len(f.spans) == 0 // its points have expired
	if was.Open && was.Until == 0 && was.Since < res.source.From && !isExplained {           // it has ended by no change of points, but of the rule
		res.points = slices.Insert(res.points, 0, chart.Point{T: f.From})
		res.isCutOff, res.closings = true, []int64{f.From}
	}
	if len(res.points) == 0 && !isRecent && !a.mayBeStored() && res.source.From == f.From {
		return res, false
	}
	res.series = episodesOf(a.Name, f.device)
	return res, true
}

// leavesOnlyItsStart reports whether an alert's device has no points left, and its episode may have a final start. Then no mark ends that.
func (a *alerting) leavesOnlyItsStart(f *finding) bool {
	hasLost := func(name series.Series) bool { return len(a.lostAtMost(name)) > 0 }
	return a.was[f.device].Open && slices.ContainsFunc(a.sourcesOf(f.job), hasLost) && a.group.State.WatchedExtent(a.Name, f.device).Empty()
}

// reportHolding adds what has changed of a device's alert to the round's report. If it has closed, it did so at some time.
func (r *round) reportHolding(was, now rule.Holding, end int64) {
	now.IsOld = was.IsOld && now.Open
	switch {
	case was == now && !r.recalled[was.Device]:
	case now.Device == "":
		r.report.Released = append(r.report.Released, was.Device)
	default:
		r.report.Holdings = append(r.report.Holdings, now)
	}
	if was.Open && !now.Open && r.Notify != "" {
		r.report.Ended = append(r.report.Ended, rule.Ended{Device: was.Device, Span: rule.Span{From: was.Since, To: end}, IsOld: was.IsOld})
	}
}

// changedAlerts corrects the episodes around changed points. A point's value holds until the next, so the time up to that joins the backlog.
func (r *round) changedAlerts(ctx context.Context, batch []job) error {
	if err := r.olderAlerts(ctx, batch); err != nil || r.Alert.IsSilence() {
		return err
	}
	next, err := r.ends(ctx, seriesOf(batch), rule.Span{From: hull(batch).To, To: r.horizon}, chart.First)
	if err != nil {
		return err
	}
	for _, j := range batch {
		held := rule.Span{From: j.To, To: j.To}
		for _, name := range j.names {
			t, has := next[series.Series{Name: name, Device: j.device}]
			if !has {
				t = r.horizon
			}
			held.To = max(held.To, t)
		}
		if !held.Empty() {
			r.report.Added = append(r.report.Added, rule.Mark{Device: j.device, Span: held})
		}
	}
	return nil
}

// olderAlerts stores the episodes that a batch's spans bear on. Whether a time is in one depends on those as far away as the alert's For.
func (r *round) olderAlerts(ctx context.Context, batch []job) error {
	reach := r.Alert.For
	if r.Alert.IsSilence() { // those come whole
		reach = 0
	}
	widen := func(s rule.Span, by int64) rule.Span {
		return rule.Span{From: rule.Shift(s.From, -by), To: min(rule.Shift(s.To, by+1), r.horizon)}
	}
	found, err := r.holds(ctx, batch, widen(hull(batch), 2*reach+1))
	if err != nil {
		return err
	}
	if _, err := r.recallStarts(ctx, batch, found.holding); err != nil {
		return err
	}
	var results []result
	for _, j := range batch {
		changed := widen(j.Span, 1)
		j.Span = widen(j.Span, reach)
		own := found.holding[j.device]
		for _, s := range own {
			if r.Alert.IsSilence() && !s.Meet(changed).Empty() {
				j.Span = j.Hull(widen(s, 0))
			}
		}
		points := r.transitions(own, j)
		results = append(results, result{series: episodesOf(r.Name, j.device), source: j, points: points, episodes: own, failing: found.failing[j.device]})
		if len(points) > 0 && points[len(points)-1].T >= r.liveFrom {
			delete(r.task.screen.devices, j.device)
		}
	}
	return r.record(ctx, results)
}

// closeAlerts ends those of a rule that has been deleted, or replaced by statistics.
func (r *round) closeAlerts(ctx context.Context) error {
	var results []result
	for _, h := range r.watch.Holdings {
		if h.Open && h.Until == 0 {
			results = append(results, result{series: episodesOf(r.Name, h.Device), source: job{device: h.Device}, points: []chart.Point{{T: r.now}}})
		}
	}
	if _, err := r.insert(ctx, r.own(results)); err != nil {
		return err
	}
	for _, h := range r.watch.Holdings {
		r.reportHolding(h, rule.Holding{}, r.now)
	}
	return nil
}

// retire is the round of a rule that has been deleted. It hands nothing over.
func (r *round) retire(ctx context.Context) error {
	for _, g := range r.watch.Given {
		if g.Holding.Open {
			r.watch.Holdings = append(r.watch.Holdings, g.Holding)
		}
	}
	err := r.closeAlerts(ctx)
	if err == nil {
		r.report.HandedOver = len(r.watch.Given)
	}
	return err
}
