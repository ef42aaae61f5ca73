package gateway

import (
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// summand is a series whose line counts in a total.
type summand struct {
	series.Series
	stored  []series.Series          // that give it its points: itself, or a formula's inputs
	formula *scan.Item               // nil for a stored series
	limited bool                     // by a hold
	brings  func(series.Series) bool // reports whether the request asks for another series as it does for those
}

// checkStored checks a total's stored series before any point is read, and returns them. Which hold a value is known only later.
func (f *folding) checkStored(ctx context.Context) ([]summand, error) {
	if !f.plan.Totals() || f.plan.Previous || f.ungrouped() && !f.plan.CutsLines() {
		return nil, nil
	}
	listed, err := f.listSummands(ctx)
	if err != nil || f.ungrouped() {
		return nil, err
	}
	return listed, f.checkDevices(ctx, listed, true)
}

// checkScanned checks the other series of a total, beside those that were listed.
func (f *folding) checkScanned(ctx context.Context, listed []summand) error {
	if !f.plan.Totals() || f.scan == nil || f.ungrouped() {
		return nil
	}
	scope, all := f.q.scope, listed
	brings := scan.Matcher(scope.Selectors, scope.Exact)
	bringsInput := map[*scan.Item]func(series.Series) bool{}
	for i, l := range f.scan.lines {
		if !f.scan.gave[i] || !l.IsDerived() && !f.plan.Previous {
			continue
		}
		one := summand{Series: l.Series, stored: l.OwnInputs(), limited: f.scan.lineHold(l) > 0, brings: brings}
		if l.IsDerived() {
			if bringsInput[l.Item] == nil {
				bringsInput[l.Item] = l.Item.DeviceMatcher()
			}
			one.formula, one.brings = l.Item, bringsInput[l.Item]
		}
		all = append(all, one)
	}
	if f.plan.HasCoverage() && f.plan.Merges() { // those count with a share of 0
		for _, s := range f.scan.namedInVain() {
			all = append(all, summand{Series: s})
		}
	}
	if len(all) == len(listed) {
		return nil
	}
	return f.checkDevices(ctx, all, false)
}

// listSummands finds the stored series that have points in the range, and tells the plan their holds.
func (f *folding) listSummands(ctx context.Context) (all []summand, err error) {
	scope := f.q.scope
	var found []series.Series
	if len(scope.Selectors) > 0 {
		found, err = f.q.listSince(ctx, scope.Selectors, scope.Start, series.OnlyNumbers)
	}
	brings := scan.Matcher(scope.Selectors, scope.Exact)
	f.plan.Holds = map[string]int64{}
	for _, s := range wire.SortedSet(append(found, scope.Exact...)) {
		if !f.plan.Folds(s.Name) {
			continue
		}
		hold := f.plan.LineHold(f.q.metadata.Field(s.Name).Hold)
		if hold > 0 {
			f.plan.Holds[s.Name] = hold
		}
		all = append(all, summand{Series: s, stored: []series.Series{s}, limited: hold > 0, brings: brings})
	}
	return all, err
}

// listSince returns the series of some kinds that have a point from a time up to the range's end.
func (q *query) listSince(ctx context.Context, selectors []string, first int64, kinds series.Kinds) ([]series.Series, error) {
	return q.listBetween(ctx, selectors, first, q.spec.Last(), kinds, chart.Reduction{}, math.MaxInt32)
}

// checkDevices refuses a total that could count one device twice, or whose lines could cross the time of another series.
// listed says that all are from listSummands.
func (f *folding) checkDevices(ctx context.Context, all []summand, listed bool) error {
	p, groupOf := f.plan, f.plan.Grouper()
	labels := fold.DeviceLabels(f.q.metadata.LabelsOfDevices())
	names := make([]series.Series, len(all))
	var exposed []series.Series
	for i, s := range all {
		names[i] = s.Series
		if !s.limited && labels.Name(s.Device) {
			exposed = append(exposed, s.stored...)
		}
	}
	if p.Merges() {
		if err := labels.CheckGroups(names, groupOf); err != nil {
			return err
		}
	}
	if len(exposed) == 0 {
		return nil
	}
	var numbers []series.Series
	if scope := f.q.scope; listed && len(scope.Exact) == 0 && bringTwins(scope.Selectors, labels) {
		numbers = names
	}
	candidates, err := f.listCandidates(ctx, twinSelector(labels, exposed), numbers)
	if candidates = labels.LikelyTwins(exposed, candidates); err != nil || len(candidates) == 0 {
		return err
	}
	return f.checkTwins(all, labels.TwinsAmong(candidates))
}

// listCandidates returns the series of a selector that matter as twins. numbers, unless it is nil, has all of that kind.
func (f *folding) listCandidates(ctx context.Context, text string, numbers []series.Series) ([]series.Series, error) {
	first, kinds := f.q.scope.Start, series.NumbersAndText
	if f.plan.Previous { // a twin's earlier point would have ended the value that is carried in
		first = math.MinInt64
	}
	switch {
	case numbers != nil && !f.plan.EndsAtText():
		return numbers, nil
	case numbers != nil:
		kinds = series.OnlyText
	case !f.plan.EndsAtText():
		kinds = series.OnlyNumbers
	}
	found, err := f.q.listSince(ctx, []string{text}, first, kinds)
	return append(found, numbers...), err
}

// bringTwins reports whether some selectors bring all twins of each series that they bring, as they ask only about what twins share.
func bringTwins(selectors []string, labels fold.DeviceLabels) bool {
	parsed, err := selector.ParseAll(selectors)
	if err != nil {
		return false
	}
	for _, m := range slices.Concat(parsed...) {
		sameTable := m.Label == series.MeasurementLabel && m.Matches("") == m.Matches(series.Unnamed)
		if !sameTable && m.Label != series.NameLabel && !slices.Contains(labels, m.Label) {
			return false
		}
	}
	return true
}

// checkTwins looks at each set of twins once. If one of them has been parted from no other, they are all together.
func (f *folding) checkTwins(all []summand, twins *fold.Twins) error {
	type set struct {
		formula   *scan.Item
		name, key string
	}
	groupOf, together := f.plan.Grouper(), map[set]bool{}
	for _, s := range all {
		for i := 0; i < len(s.stored) && !s.limited; i++ {
			of := set{s.formula, s.stored[i].Name, twins.KeyOf(s.stored[i])}
			if together[of] {
				continue
			}
			parted := f.partedFrom(s, groupOf)
			err := twins.Check(s.stored[i], func(twin series.Series) bool {
				twin.Name = s.stored[i].Name // one that has only the other kind is in no total with it
				return !twins.Has(twin) || parted(twin)
			})
			if err != nil {
				return err
			}
			together[of] = true
		}
	}
	return nil
}

// ungrouped reports whether the request asks about each series as it is, under its full name. That is no total.
func (f *folding) ungrouped() bool { return f.plan.Apart && !f.plan.Each }

// partedFrom returns a function that reports whether a condition or the grouping has parted a series from a stored twin.
func (f *folding) partedFrom(s summand, groupOf func(series.Series) series.Series) func(series.Series) bool {
	return func(twin series.Series) bool {
		if !s.brings(twin) && !s.brings(twin.Numbers()) || groupOf(series.Series{Name: s.Name, Device: twin.Device}) != groupOf(s.Series) {
			return true
		}
		// Two twins in one total have been refused, so this one gave nothing. Either no value of it holds, or a condition left it out.
		return f.plan.Merges() && !f.plan.Previous
	}
}

// twinSelector returns one that brings at least the twins of some series. It lists their values as far as a selector has room.
func twinSelector(labels fold.DeviceLabels, of []series.Series) string {
	const mostBytes = selector.MaxSelectorBytes / 4
	var matchers []string
	room := selector.MaxSelectorBytes - len("{}")
	for _, label := range slices.Concat([]string{series.NameLabel, series.MeasurementLabel}, labels) {
		values := map[string]bool{}
		for _, s := range of {
			if values[s.ValueOf(label)] = true; len(values) > mostBytes/2 { // each takes a byte and a bar
				break
			}
		}
		if len(values) > mostBytes/2 {
			continue
		}
		if label == series.MeasurementLabel && (values[""] || values[series.Unnamed]) {
			values[""], values[series.Unnamed] = true, true
		}
		var patterns []string
		for _, value := range slices.Sorted(maps.Keys(values)) {
			patterns = append(patterns, regexp.QuoteMeta(value))
		}
		matcher := series.QuoteLabel(label) + "=~" + series.Quote(strings.Join(patterns, "|"))
		if len(matcher) < min(room, mostBytes) && len(matchers) < selector.MaxMatchers/2 {
			matchers, room = append(matchers, matcher), room-len(matcher)-len(",")
		}
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

// checkLinesCanBeCut refuses what a node of release 0.6.1 would get wrong, as it draws a line from each point to the next.
func checkLinesCanBeCut(p *fold.Plan) error {
	if p.Uncut && p.DrawsLines() && (len(p.Where) > 0 || p.Hold > 0 && p.Hold != cluster.HoldForever) {
		return cluster.Errorf(cluster.BadRequest, "an integral with a condition on values, and a time_weighted_mean of lines with a hold, "+
			"need cluster version %d: finish the upgrade first", cluster.Version7)
	}
	return nil
}
