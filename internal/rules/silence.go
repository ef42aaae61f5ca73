package rules

import (
	"cmp"
	"context"
	"math"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Outages delay the start of an episode of silence, and take none back. Another leader, group or cluster may have seen other
// outages than this one. So a gap that is long enough stays an episode if it has an open alert or a stored episode.

// skipsResults reports whether an alert is about silence, and names neither a measurement nor a field.
func skipsResults(a *rule.Alert) bool {
	if !a.IsSilence() {
		return false
	}
	sel, _ := selector.Parse(a.Series) // it was checked when the rule was applied
	return !slices.ContainsFunc(sel, func(m selector.Matcher) bool {
		return m.OneOf != nil && (m.Label == series.NameLabel || m.Label == series.MeasurementLabel)
	})
}

// silentDevice has an open alert.
type silentDevice struct {
	since        int64
	lostItsPoint bool // the last one before its silence, which then counts all the same
}

// noteSilent tells the evaluator of some holdings.
func (r *round) noteSilent(holdings []rule.Holding) {
	if !r.Alert.IsSilence() {
		return
	}
	if r.silent == nil {
		r.silent = map[series.Device]silentDevice{}
	}
	for _, h := range holdings {
		if h.Open {
			r.silent[h.Device] = silentDevice{since: h.Since}
		}
	}
}

// holds is the evaluator's, as if nothing had expired. It looks again if the point before an open silence has meanwhile.
func (r *round) holds(ctx context.Context, batch []job, within rule.Span) (truth, error) {
	if !r.Alert.IsSilence() {
		return r.states(ctx, r.derived, batch, within)
	}
	for r.noteLostPoints(batch); ; {
		if found, err := r.evaluator.holds(ctx, batch, within); err != nil || !r.noteLostPoints(batch) {
			return truth{holding: found}, err
		}
	}
}

// noteLostPoints reports whether more of a batch's silent devices have lost theirs.
func (r *round) noteLostPoints(batch []job) (more bool) {
	for _, j := range batch {
		if d, isOpen := r.silent[j.device]; isOpen && !d.lostItsPoint {
			last, has := r.group.State.LastLost(r.Name, j.device)
			d.lostItsPoint = has && last >= d.since-1
			r.silent[j.device], more = d, more || d.lostItsPoint
		}
	}
	return more
}

// isEpisodeOn is isEpisode for a device whose alert may be open.
func (e *evaluator) isEpisodeOn(device series.Device, s rule.Span) bool {
	d, isOpen := e.silent[device]
	return e.isEpisode(s) || isOpen && e.continues(s, d.since)
}

// continues reports whether a gap stays an episode, given one that began at some time and had not ended before the gap. If a
// late point has parted the two, the gap must be long enough but for the group's first outage, which is the time before it watched.
func (e *evaluator) continues(gap rule.Span, start int64) bool {
	if start < gap.From {
		return e.lasts(gap, e.outages[min(1, len(e.outages)):])
	}
	return start < gap.To && e.lasts(gap, nil)
}

// doubtfulSilences returns the gaps of a result that are episodes only if the stored ones say so.
func (e *evaluator) doubtfulSilences(res *result) (all []rule.Span) {
	for i := 0; i < len(res.episodes) && e.Alert.IsSilence(); i++ {
		if s := res.episodes[i]; e.lasts(s, nil) && (res.compares || !e.isEpisodeOn(res.source.device, s)) {
			all = append(all, s)
		}
	}
	return all
}

// withStoredSilences returns a result's points, with those of its doubtfulSilences that continue an episode among some old ones.
// Before those the series has one that may be nil. One that still goes on opens its alert, or nothing would end it.
func (r *round) withStoredSilences(res *result, old []chart.Point, before *chart.Point) []chart.Point {
	var backed []rule.Span
	for _, s := range r.doubtfulSilences(res) {
		last := before
		if earlier := pointsIn(old, rule.Span{From: math.MinInt64, To: s.To}); len(earlier) > 0 {
			last = &earlier[len(earlier)-1]
		}
		if last != nil && (last.V == 1 || last.T > s.From) && r.continues(s, last.T) {
			backed = append(backed, s)
		}
	}
	if len(backed) == 0 {
		return res.points
	}
	last, device := backed[len(backed)-1], res.source.device
	if _, isOpen := r.silent[device]; !isOpen && last.To == r.horizon {
		r.report.Holdings = append(r.report.Holdings, rule.Holding{Device: device, Since: last.From, Open: true})
	}
	points := slices.Concat(res.points, r.boundsOf(backed, res.source.Span))
	slices.SortFunc(points, func(a, b chart.Point) int { return cmp.Compare(a.T, b.T) })
	return slices.CompactFunc(points, func(a, b chart.Point) bool { return a.T == b.T })
}

// definedSince returns the Defined of a rule that takes the place of any old one.
func definedSince(old *program, r *rule.Rule, t *cluster.Topology) int64 {
	switch {
	case !r.Alert.IsSilence() || !t.Has(cluster.Version8):
		return 0
	case episodeClaim(old) == nil:
		return math.MinInt64
	case reflect.DeepEqual(old.Alert, r.Alert):
		return old.Defined
	}
	return r.Changed
}

// compareSilences makes stored episodes agree with their points. It adds none, as the group may not have seen the outages of their time.
func (r *round) compareSilences(ctx context.Context, batch []job) error {
	from, err := r.comparableFrom(ctx, batch)
	if err != nil {
		return err
	}
	around := func(s rule.Span) rule.Span {
		return rule.Span{From: rule.Shift(s.From, -1), To: min(rule.Shift(s.To, 1), r.horizon)}
	}
	found, err := r.holds(ctx, batch, around(hull(batch)))
	if err != nil {
		return err
	}
	var results []result
	for _, j := range batch {
		res, first := result{series: episodesOf(r.Name, j.device), source: j, compares: true}, from[j.device]
		for _, gap := range found.holding[j.device] {
			if gap.From < first {
				first = max(first, rule.Shift(gap.To, 1))
			} else if !gap.Meet(around(j.Span)).Empty() {
				res.episodes, res.source.Span = append(res.episodes, gap), res.source.Hull(rule.Including(gap.From, gap.To))
			}
		}
		if res.source.Span = res.source.Meet(rule.Span{From: first, To: r.horizon}); !res.source.Empty() {
			results = append(results, res)
		}
	}
	return r.record(ctx, results)
}

// comparableFrom returns for each device the time from which its episodes are of the present definition, and rest on no lost
// point. No episode crosses that. Release 0.7.0 may have lost points without a sign, so its rules go by each device's first point.
func (r *round) comparableFrom(ctx context.Context, batch []job) (map[series.Device]int64, error) {
	devices, probes := make([]series.Device, len(batch)), make([]probe, len(batch))
	for i, j := range batch {
		devices[i] = j.device
	}
	from := r.group.State.IntactFrom(r.Name, devices)
	for i, device := range devices {
		t := max(rule.Shift(from[device], 1), cmp.Or(r.Defined, r.Changed))
		if points := r.group.State.WatchedExtent(r.Name, device); r.Defined == 0 && points.Empty() {
			t = math.MaxInt64
		} else if r.Defined == 0 {
			t = max(t, points.From)
		}
		from[device], probes[i] = t, probe{episodesOf(r.Name, device), t}
	}
	lasts, err := r.nearest(ctx, access.Unlimited, probes, chart.Last)
	if err != nil {
		return nil, err
	}
	var (
		crossing  []probe
		crossedOn []series.Device
	)
	for i, last := range lasts {
		if last != nil && last.V == 1 {
			crossing, crossedOn = append(crossing, probes[i]), append(crossedOn, devices[i])
		}
	}
	ends, err := r.nearest(ctx, access.Unlimited, crossing, chart.First)
	for i, end := range ends {
		if from[crossedOn[i]] = math.MaxInt64; end != nil {
			from[crossedOn[i]] = rule.Shift(end.T, 1)
		}
	}
	return from, err
}
