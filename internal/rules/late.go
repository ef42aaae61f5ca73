package rules

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A lack of points is no sign that a condition has ended. So an alert outlasts its episode for as long as the condition would hold
// if each hold were longer by mostLate, not counting outages. It also opens if it was due at the device's newest point.
//
//	points    9  9  9  9  9
//	episode   [--------------hold)
//	alert        for [------------------ mostLate )

const mostLate = time.Hour

// withHolds returns a condition whose inputs each name their hold. It may be nil.
func withHolds(condition *chart.Derived, fields *cluster.Metadata) *chart.Derived {
	if condition == nil {
		return nil
	}
	spelled := *condition
	spelled.Inputs = slices.Clone(condition.Inputs)
	for i, in := range spelled.Inputs {
		spelled.Inputs[i].Hold = cmp.Or(in.Hold, condition.Hold, fields.Field(series.Field(in.Field)).Hold, cluster.HoldForever)
	}
	return &spelled
}

// longestHold returns that of the inputs whose holds run out, or zero.
func (p *program) longestHold() (longest int64) {
	for i := 0; p.patient != nil && i < len(p.patient.Inputs); i++ {
		if hold := p.patient.Inputs[i].Hold; hold != cluster.HoldForever {
			longest = max(longest, hold)
		}
	}
	return longest
}

// patience returns how far before a time it is that points have had mostLate to come, between some outages.
func patience(now int64, outages []rule.Span) int64 {
	from := now - int64(mostLate)
	for _, outage := range slices.Backward(outages) {
		if outage.To = min(outage.To, now); outage.To > from && !outage.Empty() {
			from = rule.Shift(from, -int64(min(outage.Length(), math.MaxInt64/2)))
		}
	}
	return now - from
}

// newestLate returns the time from which to evaluate a device that is new to the leader, as it may be due at its newest point.
func (a *alerting) newestLate(device series.Device) int64 {
	if a.longestHold() > 0 {
		if points := a.group.State.WatchedExtent(a.Name, device); !points.Empty() && points.To > a.liveFrom {
			return points.To - 1
		}
	}
	return math.MaxInt64
}

// awaitLatePoints keeps or opens the alerts of those findings that have no episode at the horizon, but that no point has ended.
func (a *alerting) awaitLatePoints(ctx context.Context, findings []finding) error {
	if a.patient == nil {
		return nil
	}
	if err := a.findExpired(ctx, findings); err != nil {
		return err
	}
	var (
		waiting []*finding
		batch   []job
	)
	for i := range findings {
		if f := &findings[i]; !f.holding.Open && (a.mayStayOpen(f) || a.mayOpenLate(f)) {
			waiting, batch = append(waiting, f), append(batch, f.job)
		}
	}
	if len(batch) == 0 {
		return nil
	}
	longer, by := *a.patient, patience(a.horizon, a.outages)
	longer.Inputs = slices.Clone(longer.Inputs)
	for i, in := range longer.Inputs {
		longer.Inputs[i].Hold = rule.Shift(in.Hold, by)
	}
	found, err := a.states(ctx, &longer, batch, rule.Span{From: hull(batch).From - 1, To: a.horizon})
	if err != nil {
		return err
	}
	closed := slices.DeleteFunc(batch, func(j job) bool { return a.was[j.device].Open })
	newest, err := a.ends(ctx, seriesOf(closed), rule.Span{From: a.liveFrom, To: a.horizon}, chart.Last)
	if err != nil {
		return err
	}
	for _, f := range waiting {
		was, unended := a.was[f.device], int64(math.MaxInt64) // since when no point has ended the condition
		if own := found.holding[f.device]; len(own) > 0 && own[len(own)-1].To == a.horizon {
			unended = own[len(own)-1].From
		}
		if was.Open && len(found.failing[f.device]) == 0 && f.hasExpired(a.horizon-by, unended) {
			unended = math.MinInt64
		}
		if late, isDue := a.lateHolding(f, unended, newest); isDue {
			f.holding = late
		} else if a.mayStayOpen(f) && unended <= max(f.From-1, was.Since) {
			f.holding = was
			if was.Until == 0 || len(f.spans) > 0 { // its start no longer tells that of any span
				f.holding.Stale = true
			}
			if was.Until == 0 && (!f.hasExpired(a.horizon, math.MinInt64) && a.longestHold() > 0 || len(f.spans) > 0) {
				f.holding.Until = f.From
			}
		}
	}
	return nil
}

// mayStayOpen is false if the span of an open alert has turned out to be too short, as after a correction or a change of the rule.
func (a *alerting) mayStayOpen(f *finding) bool {
	was := a.was[f.device]
	return was.Open && (was.Until != 0 || len(f.spans) == 0 || f.spans[0].From >= f.From || a.isEpisode(f.spans[0]) ||
		f.hasExpired(math.MinInt64, f.spans[0].From))
}

func (a *alerting) mayOpenLate(f *finding) bool {
	return a.longestHold() > 0 && len(f.spans) > 0 && a.isEpisode(f.spans[len(f.spans)-1])
}

// lateHolding returns the alert of a finding's last episode, if no point has ended that. A new one must have been due at the newest point.
func (a *alerting) lateHolding(f *finding, unended int64, newest map[series.Series]int64) (_ rule.Holding, isDue bool) {
	if !a.mayOpenLate(f) {
		return rule.Holding{}, false
	}
	n, point := len(f.spans)-1, int64(math.MinInt64)
	for _, name := range f.names {
		if t, has := newest[series.Series{Name: name, Device: f.device}]; has {
			point = max(point, t)
		}
	}
	last := f.spans[n]
	wasDue := a.was[f.device].Open || last.From <= point && point < last.To && a.isEpisode(rule.Span{From: last.From, To: point})
	return rule.Holding{Device: f.device, Since: last.From, Open: true, Partial: n == 0 && f.partial, Until: last.To}, wasDue && unended < last.To
}

// expiry is what is left of a device whose alert is open, and rests on lost values that no record has kept. That is rare, as when
// its rule has come to read other fields.
type expiry struct{ holdsUntil, firstLeft int64 }

// findExpired notes that for the findings whose alerts may close.
func (a *alerting) findExpired(ctx context.Context, findings []finding) error {
	var (
		expired []*finding
		batch   []job
	)
	for i := range findings {
		if f, was := &findings[i], a.was[findings[i].device]; was.Open && !f.holding.Open {
			if until, has := a.unknownUntil(f.device, was.Since); has {
				f.expiry, expired, batch = &expiry{until, math.MaxInt64}, append(expired, f), append(batch, f.job)
			}
		}
	}
	firsts, err := a.ends(ctx, seriesOf(batch), rule.Span{From: math.MinInt64, To: a.horizon}, chart.First)
	for _, f := range expired {
		for _, name := range seriesOf([]job{f.job}) {
			if t, has := firsts[name]; has {
				f.expiry.firstLeft = min(f.expiry.firstLeft, t)
			}
		}
	}
	return err
}

// resumes reports whether a finding's first span goes on from such values, as when their device returns and nothing has ended them.
func (a *alerting) resumes(f *finding) bool {
	was := a.was[f.device]
	if a.patient == nil || !was.Open || was.Until != 0 || a.older[f.device] || len(f.spans) == 0 || f.spans[0].From < f.From {
		return false
	}
	until, has := a.unknownUntil(f.device, was.Since)
	return has && until >= f.spans[0].From && (len(f.failing) == 0 || f.failing[0].From > f.spans[0].From)
}

// unknownUntil returns up to when such values of a device may hold. It fails unless one is from some time or later.
func (r *round) unknownUntil(device series.Device, since int64) (until int64, has bool) {
	until = math.MinInt64
	for _, v := range r.group.State.LostValues(r.Name, []series.Device{device}, r.fields) {
		for _, in := range r.patient.Inputs {
			if !v.Value.Has && seriesNameOf(in) == v.Series.Name {
				until, has = max(until, min(v.Until, rule.Shift(v.Value.T, in.Hold))), has || v.Value.T >= since
			}
		}
	}
	return until, has
}

// hasExpired reports whether all points of a finding's device before one time are lost, although their values may have held
// past another.
func (f *finding) hasExpired(past, before int64) bool {
	return f.expiry != nil && f.expiry.firstLeft >= before && f.expiry.holdsUntil > past
}
