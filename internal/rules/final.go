package rules

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A result is final if it rests on a time in which its source has lost points. A rule writes, changes and erases nothing there.

// finality says what a rule may do to a result's series.
type finality struct {
	final times
	// In doubt, episodes rest on a value that is lost. A rule erases none there, and adds only what continues the stored ones.
	doubt times
	// At unknown times, which are in doubt, an input's value is lost. It may carry an earlier episode on, unless the condition is false.
	unknown times
	// After all points of an input, only the end of an episode is in doubt that began while any such input still had some.
	afterAll  times
	lostUntil int64
	// In unrecorded times, points may have been lost before there was a record. A rule erases no statistic there. For episodes, findOrphans
	// turns them into doubt.
	unrecorded times
	// At sent times, others have brought results that have no points. A rule erases none there.
	sent times
	// Where final times end and no episode goes on, a stored one that is still open gets its end.
	closings []int64
	// knownFrom has the points that end a doubt. That lasts on for as long as the condition must hold.
	knownFrom []int64
}

// times are ascending spans that do not touch.
type times []rule.Span

// timesOf joins spans, which it reorders.
func timesOf(spans []rule.Span) (all times) {
	slices.SortFunc(spans, func(a, b rule.Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if n := len(all) - 1; n >= 0 && s.From <= all[n].To {
			all[n].To = max(all[n].To, s.To)
		} else if !s.Empty() {
			all = append(all, s)
		}
	}
	return all
}

// around returns the span that has a time.
func (all times) around(t int64) (_ rule.Span, has bool) {
	at, has := slices.BinarySearchFunc(all, t, func(s rule.Span, t int64) int {
		if s.To <= t {
			return -1
		}
		return max(0, cmp.Compare(s.From, t))
	})
	if !has {
		return rule.Span{}, false
	}
	return all[at], true
}

func (all times) has(t int64) bool {
	_, has := all.around(t)
	return has
}

// trim takes the times off both ends of a span.
func (all times) trim(span rule.Span) rule.Span {
	if first, has := all.around(span.From); has {
		span.From = first.To
	}
	if last, has := all.around(span.To - 1); has {
		span.To = last.From
	}
	return span
}

// finalTimes returns those of a rule's results, if their source has lost some spans. An episode's start also rests on the time
// for which the condition must hold.
func finalTimes(lost retention.Spans, every, lasting int64) times {
	windows, all := chart.Windows{Every: max(1, every)}, make([]rule.Span, len(lost))
	for i, span := range lost {
		first, _ := windows.Of(rule.Shift(span.First, -lasting))
		_, last := windows.Of(span.Last)
		all[i] = rule.Including(first, last)
	}
	return timesOf(all)
}

func pointsIn(points []chart.Point, span rule.Span) []chart.Point {
	byTime := func(p chart.Point, t int64) int { return cmp.Compare(p.T, t) }
	from, _ := slices.BinarySearchFunc(points, span.From, byTime)
	to, _ := slices.BinarySearchFunc(points, span.To, byTime)
	return points[from:max(from, to)]
}

// merged returns the points that a result's series should have, in place of some old ones. Before those it has one that may be nil.
func (res *result) merged(old []chart.Point, before *chart.Point) (all []chart.Point) {
	lastEnd := int64(math.MinInt64)
	restsOnLost := func(p *chart.Point) bool { return p != nil && (p.T < res.lostUntil || res.final.has(p.T)) }
	for points := res.points; len(old)+len(points) > 0; {
		var p chart.Point
		if len(points) == 0 || len(old) > 0 && old[0].T <= points[0].T {
			p, old = old[0], old[1:]
			isWorkedOut := len(points) > 0 && points[0].T == p.T
			isLastEnd := p.V == 0 && res.afterAll.has(p.T) && restsOnLost(before) && before.V == 1
			if isLastEnd {
				lastEnd = p.T
			}
			if res.source.From <= p.T && p.T < res.source.To && !isLastEnd && !res.final.has(p.T) && !res.doubt.has(p.T) && !res.sent.has(p.T) &&
				(isWorkedOut || !res.unrecorded.has(p.T)) {
				continue
			}
		} else {
			p, points = points[0], points[1:]
			isTaken, repeats := before != nil && before.T == p.T, before != nil && before.V == p.V
			isNeedless := (before == nil || repeats) && slices.Contains(res.closings, p.T)
			isDoubtful := res.doubt.has(p.T) || res.afterAll.has(p.T) && (restsOnLost(before) || repeats && before.T == lastEnd)
			if isTaken || isNeedless || res.final.has(p.T) || repeats && isDoubtful || res.mayGoOn(before, p) {
				continue
			}
		}
		all = append(all, p)
		before = &all[len(all)-1]
	}
	return all
}

// mayGoOn reports whether a point ends an episode only for lack of a value that was lost after its start, which may be nil.
func (res *result) mayGoOn(start *chart.Point, p chart.Point) bool {
	unknown, isIn := res.unknown.around(p.T)
	return isIn && p.V == 0 && start != nil && start.T < unknown.From && !res.failing.has(p.T) && !slices.Contains(res.closings, p.T)
}

// findFinal comes after the results were worked out, so it knows of all points that they lack. It drops those of devices that have left.
func (r *round) findFinal(ctx context.Context, results []result) ([]result, error) {
	if len(results) == 0 {
		return nil, nil
	}
	jobs := make([]job, len(results))
	for i := range results {
		jobs[i] = results[i].source
	}
	within := widened(hull(jobs), r.readerWindows())
	if r.Alert != nil { // a final time may end just where they begin
		within.From = rule.Shift(within.From, -1)
		within.To = r.lostUpTo(jobs, within)
	}
	lost, err := r.lostIn(ctx, jobs, within)
	if err != nil {
		return nil, err
	}
	kept := results[:0]
	for i, res := range results {
		if lost[i].isHome {
			res.final = finalTimes(lost[i].spans, r.spec.Every, r.lasting())
			res.unrecorded = r.unrecordedTimes(res.source)
			kept = append(kept, res)
		}
	}
	if r.Alert != nil {
		err = r.findDoubt(ctx, kept)
	}
	return kept, err
}

func (r *round) unrecordedTimes(j job) times {
	var spans retention.Spans
	for _, name := range r.sourcesOf(j) {
		if spans = spans.Union(r.group.State.Unrecorded(name)); r.mayNeverHaveBeen(name) {
			spans = spans.Union(r.group.State.LostAtMost(name))
		}
	}
	return finalTimes(spans, r.spec.Every, 0)
}

// mayNeverHaveBeen reports whether the group knows nothing of a series that an alert could read. What any such series may have
// lost makes no episode final, and counts as unrecorded.
func (r *round) mayNeverHaveBeen(name series.Series) bool {
	return r.Alert != nil && !r.group.State.HasRecord(name)
}

// lostAtMost is that of the group's state, for a series that has been.
func (r *round) lostAtMost(name series.Series) retention.Spans {
	if r.mayNeverHaveBeen(name) {
		return nil
	}
	return r.group.State.LostAtMost(name)
}

// lasting is for how long a condition must hold. A silence is known to have lasted by its two ends.
func (p *program) lasting() int64 {
	if p.Alert == nil || p.Alert.IsSilence() {
		return 0
	}
	return p.Alert.For
}

// loss is what the sources of one job have lost.
type loss struct {
	spans  retention.Spans
	isHome bool
}

// lostIn returns, for each job, at least the lost spans that bear on results in some times, and on the next.
func (r *round) lostIn(ctx context.Context, jobs []job, within rule.Span) ([]loss, error) {
	sources, former := make([][]series.Series, len(jobs)), make([][]series.Series, len(jobs))
	formerNames := withText(r.formerFields())
	for i, j := range jobs {
		sources[i], former[i] = r.sourcesOf(j), seriesOf([]job{{j.Span, j.device, formerNames}})
	}
	within = r.wholeWindows(within)
	lost, err := r.group.Lost(ctx, 0, slices.Compact(slices.Concat(sources...)), within.From, rule.Shift(within.To, r.lasting()))
	if err != nil {
		return nil, err
	}
	if err := r.dropRegained(ctx, lost); err != nil {
		return nil, err
	}
	all := make([]loss, len(jobs))
	for i := range jobs {
		for _, name := range sources[i] {
			spans, isHome := lost[name]
			if len(spans) > 0 && r.mayNeverHaveBeen(name) {
				spans = nil
			}
			all[i] = loss{all[i].spans.Union(spans), isHome}
		}
		for _, name := range former[i] {
			if spans := r.lostAtMost(name).Within(math.MinInt64, r.Changed); len(spans) > 0 {
				all[i].spans = all[i].spans.Union(retention.Spans{{First: spans[0].First, Last: spans[len(spans)-1].Last}})
			}
		}
	}
	return all, nil
}

// sourcesOf returns the series that a job's results rest on. An alert's may have left the index.
func (p *program) sourcesOf(j job) []series.Series {
	names := j.names
	if p.Alert != nil {
		names = slices.Concat(names, withText(p.fields))
		slices.Sort(names)
		if names = slices.Compact(names); len(names) == 0 {
			names = []string{p.Name} // any name tells whether the device is here
		}
	}
	return seriesOf([]job{{j.Span, j.device, names}})
}

func withText(fields []string) (names []string) {
	for _, field := range fields {
		names = append(names, field, series.Series{Name: field}.Text().Name)
	}
	return names
}
