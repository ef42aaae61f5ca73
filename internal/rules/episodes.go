package rules

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// An episode reaches beyond the points that it rests on. So where those are lost, only the stored episodes tell what went on.
//
//	points     o  o  x  x  x  x           o  o  o        x: lost
//	results       [ for | final ][ doubt  ][ for ]       no doubt if the last x is spared

// findDoubt completes the finality of some episodes.
func (r *round) findDoubt(ctx context.Context, results []result) error {
	type shadow struct {
		of       *result
		most     rule.Span
		at, upTo int // its probes
	}
	var (
		shadows []shadow
		probes  []probe
	)
	for i := range results {
		res := &results[i]
		sources := r.sourcesOf(res.source)
		for k, name := range sources {
			for _, lost := range r.lostAtMost(name) { // which may hide gaps between the final times
				if n := len(res.final); n > 0 {
					res.doubt = timesOf(append(res.doubt, rule.Including(lost.First, min(lost.Last, res.final[n-1].To-1))))
				}
			}
			enders := sources[k : k+1]
			if r.Alert.IsSilence() {
				enders = sources
			} else if !r.readsKind(name.Name) { // a field's other kind only ends its values, and may never have had a point
				continue
			}
			for _, gap := range r.unsparedGaps(name, res) {
				shadows = append(shadows, shadow{res, gap, len(probes), len(probes) + len(enders)})
				for _, ender := range enders {
					probes = append(probes, probe{ender, gap.From})
				}
			}
		}
		if r.Alert.IsSilence() {
			res.final = withFalseSilences(res.final, res.points)
		}
	}
	next, err := r.nearest(ctx, r.caller, probes, chart.First)
	if err != nil {
		return err
	}
	for _, s := range shadows {
		last := int64(math.MaxInt64)
		for _, p := range next[s.at:s.upTo] {
			if p != nil {
				last = min(last, p.T)
			}
		}
		if last == math.MaxInt64 && s.most.To == math.MaxInt64 && !r.Alert.IsSilence() {
			if len(s.of.afterAll) == 0 || s.most.From > s.of.lostUntil {
				s.of.lostUntil = s.most.From
			}
			s.of.afterAll = timesOf(append(s.of.afterAll, s.most))
			continue
		}
		s.of.doubt = timesOf(append(s.of.doubt, rule.Including(s.most.From, rule.Shift(last, r.lasting())).Meet(s.most)))
		if s.of.knownFrom = append(s.of.knownFrom, last); !r.Alert.IsSilence() {
			s.of.unknown = timesOf(append(s.of.unknown, rule.Span{From: s.most.From, To: last}.Meet(s.most)))
		}
	}
	for i := 0; i < len(results) && !r.Alert.IsSilence(); i++ {
		r.addClosings(&results[i])
	}
	return nil
}

// readsKind reports whether a condition has an input with the name of a series of numbers, or of text.
func (p *program) readsKind(name string) bool {
	return slices.ContainsFunc(p.derived.Inputs, func(in chart.Input) bool { return seriesNameOf(in) == name })
}

func seriesNameOf(in chart.Input) string {
	if in.Text.Op != "" {
		return series.Field(in.Field) + series.TextMark
	}
	return series.Field(in.Field)
}

// lostUpTo returns the end of a span, or of a stretch that meets it in which some jobs' sources may have lost points.
func (r *round) lostUpTo(jobs []job, within rule.Span) int64 {
	end := within.To
	for _, j := range jobs {
		for _, name := range r.sourcesOf(j) {
			if stretch, has := finalTimes(r.lostAtMost(name), 0, 0).around(within.To - 1); has {
				end = max(end, stretch.To)
			}
		}
	}
	return end
}

// addClosings is for a condition that has changed. An episode of the former one may have a final start, and must not stay open.
func (r *round) addClosings(res *result) {
	isOpen := func(h rule.Holding) bool { return h.Device == res.source.device && h.Open && h.Until == 0 }
	if len(res.final) > 0 && r.group.State.WatchedExtent(r.Name, res.source.device).Empty() && slices.ContainsFunc(r.watch.Holdings, isOpen) {
		return // it has outlasted its points, and ends with its alert
	}
	for _, kept := range timesOf(slices.Concat(res.final, res.doubt, res.afterAll)) {
		t := r.closingOf(res, kept)
		goesOn := func(s rule.Span) bool { return s.From <= t && t <= s.To && r.isEpisode(s) }
		at, isTaken := slices.BinarySearchFunc(res.points, t, func(p chart.Point, t int64) int { return cmp.Compare(p.T, t) })
		if res.source.From <= t && t < res.source.To && !isTaken && !slices.ContainsFunc(res.episodes, goesOn) {
			res.points, res.closings = slices.Insert(res.points, at, chart.Point{T: t}), append(res.closings, t)
		}
	}
}

// closingOf returns the end of some kept times, or an earlier one among them from which the condition is known not to hold.
func (r *round) closingOf(res *result, kept rule.Span) int64 {
	t := rule.Shift(kept.To, -r.lasting()-1)
	if !slices.Contains(res.knownFrom, t) || res.final.has(t) {
		return kept.To
	}
	if at := slices.IndexFunc(res.episodes, func(s rule.Span) bool { return s.From <= t && t < s.To }); at >= 0 {
		return min(res.episodes[at].To, kept.To)
	}
	return t
}

// isLostAt reports whether a result of a job may be final at some time.
func (r *round) isLostAt(j job, t int64) bool {
	return slices.ContainsFunc(r.sourcesOf(j), func(name series.Series) bool { return finalTimes(r.lostAtMost(name), 0, r.lasting()).has(t) })
}

// unsparedGaps returns the times between and after a series' lost spans that meet a result's, and begin with no known value.
func (r *round) unsparedGaps(name series.Series, res *result) (gaps []rule.Span) {
	within := res.source.Span
	lost := slices.DeleteFunc(slices.Clone(r.lostAtMost(name)), func(span retention.Span) bool { // those that had no point after all
		meets := func(final rule.Span) bool { return !final.Meet(rule.Including(span.First, span.Last)).Empty() }
		return within.From <= span.First && span.First < within.To && !slices.ContainsFunc(res.final, meets)
	})
	spared, isSpared := r.group.State.SparedAt(name)
	for i, span := range lost {
		gap := rule.Span{From: rule.Shift(span.Last, 1), To: math.MaxInt64}
		if i+1 < len(lost) {
			gap.To = lost[i+1].First
		} else if isSpared && spared >= span.First && !r.Alert.IsSilence() {
			break
		}
		if !gap.Meet(within).Empty() {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// withFalseSilences extends final times back to the start of any silence that runs into them, since the lost points may have ended it.
func withFalseSilences(final times, points []chart.Point) times {
	all := slices.Clone(final)
	for i, span := range all {
		if earlier := pointsIn(points, rule.Span{From: math.MinInt64, To: span.From}); len(earlier) > 0 && earlier[len(earlier)-1].V == 1 {
			all[i].From = earlier[len(earlier)-1].T
		}
	}
	return timesOf(all)
}

// episodesBefore returns the last stored point before some time, for the results that would add one in doubt, a closing or a doubtful silence.
func (r *round) episodesBefore(ctx context.Context, results []result, t int64) (map[series.Series]*chart.Point, error) {
	var probes []probe
	for _, res := range results {
		if len(res.closings)+len(res.afterAll)+len(r.doubtfulSilences(&res)) > 0 || r.Alert != nil && res.isUnrecorded() ||
			len(res.doubt) > 0 && slices.ContainsFunc(res.points, func(p chart.Point) bool { return res.doubt.has(p.T) }) {
			probes = append(probes, probe{res.series, t})
		}
	}
	points, err := r.nearest(ctx, access.Unlimited, probes, chart.Last)
	if err != nil {
		return nil, err
	}
	before := make(map[series.Series]*chart.Point, len(points))
	for i, p := range points {
		before[probes[i].series] = p
	}
	var cutOff []series.Series
	for _, res := range results {
		if res.isCutOff && before[res.series] == nil {
			cutOff = append(cutOff, res.series)
		}
	}
	expired, err := r.lastExpired(ctx, cutOff)
	maps.Copy(before, expired)
	return before, err
}

func (res *result) isUnrecorded() bool {
	return slices.ContainsFunc(res.unrecorded, func(s rule.Span) bool { return !s.Meet(res.source.Span).Empty() })
}

// findOrphans returns some results with their unrecorded times settled. There a stored episode is in doubt if the point at which it
// began is gone, or all earlier ones of an input that it needs, since those may be lost. All others follow their points.
func (r *round) findOrphans(ctx context.Context, results []result, stored map[series.Series][]chart.Point, before map[series.Series]*chart.Point) ([]result, error) {
	if r.Alert == nil {
		return results, nil
	}
	type suspect struct {
		of       *result
		episode  rule.Span
		at, upTo int // its probes
	}
	var (
		suspects       []suspect
		probes, inputs []probe
	)
	needed := r.neededInputs()
	results = slices.Clone(results) // they may be tried again
	for i := range results {
		res, old := &results[i], stored[results[i].series]
		if p := before[res.series]; p != nil {
			old = slices.Concat([]chart.Point{*p}, old)
		}
		for k, p := range old {
			unrecorded, isIn := res.unrecorded.around(p.T)
			episode := rule.Span{From: p.T, To: unrecorded.To}
			if k+1 < len(old) {
				episode = rule.Including(p.T, old[k+1].T)
			}
			if !isIn || p.V != 1 || episode.Meet(res.source.Span).Empty() || slices.Contains(pointsIn(res.points, rule.Including(p.T, p.T)), p) {
				continue
			}
			suspects = append(suspects, suspect{res, episode, len(probes), len(probes) + len(res.source.names)})
			for _, name := range seriesOf([]job{res.source}) {
				probes = append(probes, probe{name, shownSince(&r.spec, p.T)})
			}
			for _, name := range needed {
				inputs = append(inputs, probe{series.Series{Name: name, Device: res.source.device}, math.MinInt64})
			}
		}
		res.unrecorded = nil
	}
	next, err := r.nearest(ctx, r.caller, probes, chart.First)
	if err != nil {
		return nil, err
	}
	firsts, err := r.nearest(ctx, r.caller, inputs, chart.First)
	if err != nil {
		return nil, err
	}
	for i, s := range suspects {
		if !slices.ContainsFunc(next[s.at:s.upTo], func(p *chart.Point) bool { return p != nil && p.T == probes[s.at].t }) ||
			slices.ContainsFunc(firsts[i*len(needed):][:len(needed)], func(p *chart.Point) bool { return p == nil || p.T > s.episode.From }) {
			s.of.doubt = timesOf(append(slices.Clone(s.of.doubt), s.episode))
		}
	}
	return results, nil
}

// neededInputs returns the names of the series without which a condition cannot hold.
func (p *program) neededInputs() (names []string) {
	for i := 0; p.derived != nil && i < len(p.derived.Inputs); i++ {
		if _, isUntrue := p.derived.Expr.Needs(i); isUntrue {
			names = append(names, seriesNameOf(p.derived.Inputs[i]))
		}
	}
	return names
}

// recallStarts is for the spans that seem to begin in a lost time, as at a spared value. It moves each back to the start of the
// stored episode that goes on there. It returns the devices on which it has looked for one.
func (r *round) recallStarts(ctx context.Context, batch []job, found spans) (recalled map[series.Device]bool, _ error) {
	batch = slices.DeleteFunc(slices.Clone(batch), func(j job) bool { return len(found[j.device]) == 0 })
	if len(batch) == 0 || r.Alert.IsSilence() {
		return nil, nil
	}
	var starts rule.Span
	for _, j := range batch {
		own := found[j.device]
		starts = starts.Join(rule.Including(own[0].From, own[len(own)-1].From))
	}
	lost, err := r.lostIn(ctx, batch, starts)
	if err != nil {
		return nil, err
	}
	var (
		probes  []probe
		open    []*rule.Span
		devices []series.Device
	)
	for i, j := range batch {
		final := finalTimes(lost[i].spans, 0, 0)
		for k, s := range found[j.device] {
			if final.has(s.From) {
				probes = append(probes, probe{episodesOf(r.Name, j.device), s.From + 1})
				open, devices = append(open, &found[j.device][k]), append(devices, j.device)
			}
		}
	}
	lasts, err := r.nearest(ctx, access.Unlimited, probes, chart.Last)
	recalled = map[series.Device]bool{}
	for i, last := range lasts {
		recalled[devices[i]] = true
		if last != nil && last.V == 1 {
			open[i].From = last.T
		} else if r.isEpisode(*open[i]) && !slices.ContainsFunc(r.watch.LeftOut, func(m rule.Mark) bool { return m.Device == devices[i] }) {
			r.noteLeftOut(rule.Mark{Device: devices[i], Span: rule.Including(open[i].From, open[i].From)})
		}
	}
	return recalled, err
}

// recallOpenings does that for the findings whose start the last round did not have. An alert that was open keeps its start in any case.
func (a *alerting) recallOpenings(ctx context.Context, findings []finding) error {
	var batch []job
	found, goesOn := spans{}, map[series.Device]bool{}
	for _, f := range findings {
		if !f.known && len(f.spans) > 0 && (f.spans[0].From < f.From || a.isLostAt(f.job, f.spans[0].From)) {
			batch, found[f.device], goesOn[f.device] = append(batch, f.job), f.spans[:1], f.spans[0].From < f.From
		}
	}
	recalled, err := a.recallStarts(ctx, batch, found)
	for i := range findings {
		if f := &findings[i]; recalled[f.device] {
			if was := a.was[f.device]; was.Device != "" && was.Until == 0 && goesOn[f.device] {
				f.spans[0].From = min(f.spans[0].From, was.Since)
			}
			f.partial = false
		}
	}
	return err
}
