package rules

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// A final window that has no statistic never gets one. Its series has then lost that point, and so a rule which reads it leaves out
// its own window in turn.

// leaveOutFinal takes the final windows out of some statistics, and records those that are not stored as lost.
func (r *round) leaveOutFinal(ctx context.Context, results []result) error {
	if r.Store == nil {
		return nil
	}
	var (
		partial []result
		ends    []probe // the last window of each final stretch
		from    []int64 // and its first
	)
	earlier, err := r.finalBeforePoints(ctx, results)
	if err != nil {
		return err
	}
	readers, counted := r.readerWindows(), rule.MarksOf(r.watch.LeftOut)
	for i := range results {
		res := &results[i]
		r.noteNoLongerFinal(res, counted[res.source.device])
		var points []chart.Point
		near := widened(res.source.Span, readers)
		for _, final := range earlier[i] {
			if final.To <= near.From {
				ends, from = append(ends, probe{res.series, final.To}), append(from, final.From)
			}
		}
		for _, final := range res.final {
			points = append(points, pointsIn(res.points, final)...)
			if near.From < final.To && final.To <= near.To {
				ends, from = append(ends, probe{res.series, final.To}), append(from, r.finalSince(res.source, final.From))
			}
		}
		if len(points) > 0 {
			partial = append(partial, result{series: res.series, source: res.source, points: points})
			res.points = slices.DeleteFunc(res.points, func(p chart.Point) bool { return res.final.has(p.T) })
		}
	}
	var lost []retention.Lost
	if err := halving(partial, func(some []result) error {
		found, err := r.findUnstored(ctx, some)
		lost = append(lost, found...)
		return err
	}); err != nil {
		return err
	}
	// A window with no point left may have had none. But the rule cannot have seen those after the last that it has stored. The first and
	// the last of them are enough to tell the next rule, and a restore or a rename may yet bring the others.
	lasts, err := r.nearest(ctx, access.Unlimited, ends, chart.Last)
	if err != nil {
		return err
	}
	for i, end := range ends {
		if lasts[i] != nil {
			from[i] = max(from[i], rule.Shift(lasts[i].T, r.spec.Every))
		}
		last := rule.Shift(end.t, -r.spec.Every)
		if from[i] > last {
			continue
		}
		spans := retention.Spans{{First: last, Last: last}}
		if from[i] > math.MinInt64 {
			spans = spans.Union(retention.Spans{{First: from[i], Last: from[i]}})
		}
		lost = append(lost, retention.Lost{Series: end.series, Spans: spans})
	}
	if lost, err = r.withoutErased(ctx, lost); err != nil {
		return err
	}
	return r.lose(ctx, lost)
}

// finalBeforePoints returns, by their places, all final times of the results that begin at their device's first point. No other step
// comes to those, and a rule that is applied later may have windows of any length.
func (r *round) finalBeforePoints(ctx context.Context, results []result) (map[int]times, error) {
	var (
		jobs   []job
		places []int
		device series.Device
		points rule.Span // of that device
	)
	for i, res := range results {
		j := res.source
		if j.From >= r.watch.Due || !r.spec.IsCurrent() {
			continue
		}
		if j.device != device {
			device, points = j.device, r.group.State.WatchedExtent(r.Name, j.device)
		}
		if !points.Empty() && j.From <= points.From && points.From < j.To && len(r.lostAtMost(series.Series{Name: j.names[0], Device: device})) > 0 {
			jobs, places = append(jobs, j), append(places, i)
		}
	}
	if len(jobs) == 0 {
		return nil, nil
	}
	lost, err := r.lostIn(ctx, jobs, rule.Span{From: math.MinInt64, To: hull(jobs).To})
	all := make(map[int]times, len(lost))
	for i, l := range lost {
		all[places[i]] = finalTimes(l.spans, r.spec.Every, 0)
	}
	return all, err
}

// finalSince returns the start of the final stretch that has some time.
func (r *round) finalSince(j job, t int64) int64 {
	lost := r.group.State.LostAtMost(series.Series{Name: j.names[0], Device: j.device})
	if stretch, has := finalTimes(lost, r.spec.Every, 0).around(t); has {
		return stretch.From
	}
	return t
}

// readerWindows returns the lengths of the windows of all rules that rest on this one's statistics. What it leaves out of one must
// be known before it writes the rest, or they would store a part.
func (r *round) readerWindows() (all []int64) {
	readers, others := []*program{r.program}, r.catalog.Load().programs
	for i := 0; i < len(readers); i++ {
		for _, p := range others {
			if readers[i].feeds(p) && !slices.Contains(readers, p) {
				readers, all = append(readers, p), append(all, p.Store.Every)
			}
		}
	}
	return all
}

// widened returns a span of whole windows, of each length in turn.
func widened(span rule.Span, lengths []int64) rule.Span {
	for _, every := range lengths {
		windows := chart.Windows{Every: every}
		first, _ := windows.Of(span.From)
		_, last := windows.Of(span.To - 1)
		span = rule.Including(first, last)
	}
	return span
}

// findUnstored returns the times of the points that are not stored, and adds them to the round's report.
func (r *round) findUnstored(ctx context.Context, results []result) (lost []retention.Lost, _ error) {
	all, names := rule.Span{}, make([]series.Series, len(results))
	for i, res := range results {
		all, names[i] = all.Join(rule.Including(res.points[0].T, res.points[len(res.points)-1].T)), res.series
	}
	stored, _, err := r.readStored(ctx, names, all)
	if err != nil {
		return nil, err
	}
	counted := rule.MarksOf(r.watch.LeftOut)
	for _, res := range results {
		var spans retention.Spans
		for _, p := range res.points {
			window := rule.Mark{Device: res.source.device, Span: rule.Span{From: p.T, To: rule.Shift(p.T, r.spec.Every)}}
			if len(pointsIn(stored[res.series], rule.Including(p.T, p.T))) > 0 {
				if times(counted[window.Device]).has(p.T) {
					r.report.Regained = append(r.report.Regained, window)
				}
				continue
			}
			if r.noteLeftOut(window); len(spans) > 0 && spans[len(spans)-1].Last == p.T-r.spec.Every {
				spans[len(spans)-1].Last = p.T
			} else {
				spans = append(spans, retention.Span{First: p.T, Last: p.T})
			}
		}
		if len(spans) > 0 {
			lost = append(lost, retention.Lost{Series: res.series, Spans: spans})
		}
	}
	return lost, nil
}

// noteNoLongerFinal takes back the count of the left-out windows whose sources have since come. If another series of the device
// still lacks one, the report has it as left out too.
func (r *round) noteNoLongerFinal(res *result, counted []rule.Span) {
	for _, span := range counted {
		for _, p := range pointsIn(res.points, span) {
			if !res.final.has(p.T) {
				r.report.Regained = append(r.report.Regained, rule.Mark{Device: res.source.device, Span: r.wholeWindows(rule.Including(p.T, p.T))})
			}
		}
	}
}

func (r *round) noteLeftOut(m rule.Mark) {
	all := r.report.LeftOut
	if n := len(all) - 1; n >= 0 && all[n].Device == m.Device && all[n].Span.From <= m.Span.From && m.Span.From <= all[n].Span.To {
		all[n].Span = all[n].Span.Hull(m.Span)
	} else if r.spec.IsCurrent() {
		r.report.LeftOut = append(all, m)
	}
}

// tooOld returns the times of the points that a write's outcomes refuse as that.
func tooOld(b *batch.Builder, parts []batch.Part, outcomes []batch.Outcome) (lost []retention.Lost) {
	for i, o := range outcomes {
		if len(o.TooOld) == 0 {
			continue
		}
		indexes := b.Indexes(parts[i])
		for _, ordinal := range o.TooOld { // by series, and then by time
			p := b.Origin(indexes[ordinal])
			if n := len(lost) - 1; n >= 0 && lost[n].Series == p.Series {
				lost[n].Spans[0].Last = p.T
			} else {
				lost = append(lost, retention.Lost{Series: p.Series, Spans: retention.Spans{{First: p.T, Last: p.T}}})
			}
		}
	}
	return lost
}

// lose records that some statistics will never be stored.
func (r *round) lose(ctx context.Context, lost []retention.Lost) error {
	if len(lost) == 0 || r.Store == nil || !r.spec.IsCurrent() {
		return nil
	}
	return r.Leaders.Bestow(ctx, state.Bestow{Lost: lost}, nil)
}

// dropRegained takes out of some lost spans the statistics that the feeding rule left out, and that a restore or a rename has since brought.
// It takes them out of the record too, or deleting one would make its window final again.
func (r *round) dropRegained(ctx context.Context, lost map[series.Series]retention.Spans) error {
	if !r.catalog.Load().isFed(r.program) {
		return nil
	}
	var probes []probe
	for _, name := range slices.SortedFunc(maps.Keys(lost), series.Compare) {
		for _, span := range lost[name] {
			if (span.First == span.Last || isLeaving(span)) && span.First >= r.group.State.KeptFrom(name) {
				probes = append(probes, probe{name, span.First})
			}
		}
	}
	points, err := r.nearest(ctx, r.caller, probes, chart.First)
	regained := state.Bestow{Reclaims: true}
	for i, p := range points {
		if at := probes[i]; p != nil && p.T == at.t {
			isLeftOut := !lost[at.series].Meets(at.t+1, at.t+1)
			if lost[at.series] = lost[at.series].Without(at.t, at.t+1); !isLeftOut {
				continue
			}
			regained.Lost = append(regained.Lost, retention.Lost{Series: at.series, Spans: retention.Spans{{First: at.t, Last: at.t}}})
		}
	}
	if err != nil || len(regained.Lost) == 0 || !r.spec.IsCurrent() {
		return err
	}
	return r.Leaders.Bestow(ctx, regained, nil)
}
