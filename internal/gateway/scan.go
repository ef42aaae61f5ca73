package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// scanning is the part of a query that goes through raw points in order. See package scan.
type scanning struct {
	q      *query
	shared []series.Series // the inputs that are of another device
	// endless has plans reach back to each input's last earlier point, even if that holds no longer.
	endless bool

	sources scan.Sources
	lasts   scan.Lasts
	lines   []*scanLine // sorted
	groups  []*groupPlan
	bytes   int64 // of the plan
	work    int64 // of one pass
}

// scanLine is a line and its spans.
type scanLine struct {
	*scan.Line
	spans []*scan.Span
}

// derivedItems returns those of the query's scope.
func (q *query) derivedItems() (items []*scan.Item) {
	for i := range q.scope.Derived {
		items = append(items, scan.OfDerived(&q.scope.Derived[i]))
	}
	return items
}

// checkScan refuses malformed formulas.
func (q *query) checkScan() error {
	for _, d := range q.scope.Derived {
		if err := checkDerived(&d); err != nil {
			return cluster.Errorf(cluster.BadRequest, "series: %.100q: %v", d.Name, err)
		}
	}
	return nil
}

func checkDerived(d *chart.Derived) error {
	if len(d.Inputs) > chart.MaxInputs || d.Hold < 0 || !scan.OfDerived(d).Valid() {
		return errors.New("its formulas are malformed")
	}
	_, err := selector.Parse(d.Devices)
	for _, in := range d.Inputs {
		if in.Selector != "" && err == nil {
			_, err = selector.Parse(in.Selector)
		}
	}
	return err
}

// planScan plans some items up to a time.
func (q *query) planScan(ctx context.Context, items []*scan.Item, last int64) (*scanning, error) {
	s, with, err := q.newScanning(ctx, items)
	if err != nil {
		return nil, err
	}
	var selectors []string
	var exact, names []series.Series
	for _, it := range items {
		wanted, named := it.Wants()
		selectors, exact = append(selectors, wanted...), append(exact, named...)
		if text, ok := it.Namesakes(); ok && len(q.scope.Selectors) > 0 {
			selectors = append(selectors, text)
		}
		if text, implied := it.Devices(); !implied {
			devices, err := q.listDevices(ctx, text)
			if names = append(names, devices...); err != nil {
				return nil, err
			}
		}
	}
	if err := s.locate(ctx, items, selectors, exact, q.spec.Start, last); err != nil {
		return nil, err
	}
	stored := slices.SortedFunc(maps.Keys(s.sources), series.Compare)
	var lines []*scan.Line
	for i, it := range items {
		among := names
		if _, implied := it.Devices(); implied {
			among = stored
		}
		lines = append(lines, slices.DeleteFunc(it.Lines(among, with), func(l *scan.Line) bool { return !s.sources.Feeds(l) })...)
		if len(lines) > scan.MostSpans {
			return nil, wire.OverBudget(chart.BudgetBytes*int64(len(lines))/scan.MostSpans,
				"the plan of %d items passes %d MiB after %d of them, with %d series; fewer formulas or fewer devices would fit", len(items), chart.BudgetBytes>>20, i+1, len(lines))
		}
	}
	if lines, err = q.withoutYielding(ctx, lines); err != nil {
		return nil, err
	}
	s.cut(lines, q.spec.Start, last)
	return s, s.refuseNamesakes()
}

// newScanning returns one with no plan, and the series that each selector of the items' With stands for. It settles
// the items' holds.
func (q *query) newScanning(ctx context.Context, items []*scan.Item) (*scanning, map[string]series.Series, error) {
	if err := q.checkScan(); err != nil {
		return nil, nil, err
	}
	s, with := &scanning{q: q, endless: q.neighbours}, map[string]series.Series{}
	err := s.pricePatterns(ctx, items)
	if err == nil {
		err = s.bind(ctx, items, series.OnlyNumbers, "", with)
	}
	if err == nil {
		err = s.bind(ctx, items, series.OnlyText, series.TextMark, with)
	}
	for _, it := range items {
		if q.has(cluster.Version8) {
			it.MakePointwise()
		}
		it.Limit(with, q.metadata, q.has(cluster.Version7))
	}
	q.spared = q.spared || scan.NeedCarries(items)
	return s, with, err
}

// pricePatterns checks those of the items' tests, and reserves what they will take once compiled.
func (s *scanning) pricePatterns(ctx context.Context, items []*scan.Item) error {
	budget, shared := selector.Budget{}, selector.Searches{}
	for _, it := range items {
		for _, test := range it.Tests {
			if test.Pattern == nil {
				continue
			}
			test.Pattern = shared.Of(test.Pattern.String())
			if err := budget.AddSearch(test.Pattern.String()); err != nil {
				return cluster.Errorf(cluster.BadRequest, "the pattern /%.100s/ is refused: %.300v", test.Pattern, err)
			}
		}
	}
	s.bytes += budget.Bytes()
	return s.q.holdForText(ctx, budget.Bytes(), func() {})
}

// bind finds the series of one kind for the selectors of the items' With that have its mark.
func (s *scanning) bind(ctx context.Context, items []*scan.Item, kinds series.Kinds, mark string, with map[string]series.Series) error {
	var selectors []string
	for _, it := range items {
		for _, marked := range it.With() {
			if text := series.Field(marked); text+mark == marked {
				selectors = append(selectors, text)
			}
		}
	}
	slices.Sort(selectors)
	if selectors = slices.Compact(selectors); len(selectors) == 0 {
		return nil
	}
	var unmatched error
	listed, err := s.q.listAside(ctx, selectors, kinds, chart.Reduction{}, len(selectors)+1) // with one series more, some selector matches two
	s.shared = append(s.shared, listed...)
	for i := 0; i < len(selectors) && err == nil; i++ {
		matches := scan.Matcher(selectors[i:i+1], nil)
		switch found := slices.DeleteFunc(slices.Clone(listed), func(s series.Series) bool { return !matches(s) }); len(found) {
		case 0:
			unmatched = cluster.Errorf(cluster.BadRequest, "with: %.200s must match one series, and matches none", selectors[i])
		case 1:
			with[selectors[i]+mark] = found[0]
		default:
			err = cluster.Errorf(cluster.BadRequest, "with: %.200s must match one series, and matches %.300v as well as %.300v", selectors[i], found[0], found[1])
		}
	}
	return cmp.Or(err, unmatched)
}

// listDevices returns a series with no name for each device that a selector has a series of.
func (q *query) listDevices(ctx context.Context, text string) ([]series.Series, error) {
	devices, err := q.listAside(ctx, []string{text}, series.NumbersAndText, chart.Reduction{DropName: true}, wire.MaxSeries+1)
	if len(devices) > wire.MaxSeries {
		return nil, wire.TooManySeries(wire.MaxSeries)
	}
	return devices, err
}

// listAside returns the first series that some selectors match, at any time. A spared value counts as a point.
func (q *query) listAside(ctx context.Context, selectors []string, kinds series.Kinds, reduce chart.Reduction, limit int) ([]series.Series, error) {
	return q.listBetween(ctx, selectors, math.MinInt64, math.MaxInt64, kinds, reduce, limit)
}

// listBetween is listAside for the series that have a point in [first, last].
func (q *query) listBetween(ctx context.Context, selectors []string, first, last int64, kinds series.Kinds, reduce chart.Reduction,
	limit int,
) (names []series.Series, err error) {
	err = q.about(selectors, nil, first, last, func(sub *query) (err error) {
		sub.scope.Kinds, sub.scope.Reduce, sub.scope.Spared = kinds, reduce, true
		l := sub.newLister(series.Series{}, limit)
		for err == nil && l.lacksNames() {
			if err = l.round(ctx); l.kept > chart.BudgetBytes/2 {
				return wire.TooManySeries(len(l.found) - 1)
			}
		}
		names = l.names()
		return err
	})
	return names, err
}

// about runs f on a query for the raw points of other series in [first, last], which has this one's snapshot, permit and nodes.
// The request did not name those, so its own scope stands for any that are out of reach.
func (q *query) about(selectors []string, exact []series.Series, first, last int64, f func(*query) error) error {
	scope, sub := *q.scope, *q
	scope.Selectors, scope.Exact, scope.Derived, scope.Start, scope.End = selectors, exact, nil, first, max(last, last+1)
	sub.scope, sub.spec = &scope, stitch.Spec{Start: scope.Start, End: scope.End}
	sub.holding, sub.replies, sub.resolved, sub.report, sub.arena, sub.neighbours = nil, nil, nil, nil, nil, false
	err := f(&sub)
	q.used, q.diskUsed = sub.used, sub.diskUsed
	if cluster.Is(err, cluster.Unavailable) && !errors.Is(err, errTwins) {
		return unavailable(cluster.AsError(err).Message, q.wholeScope())
	}
	return err
}

// locate finds the sources that some series have in [first, last], and that of each one's last point before.
func (s *scanning) locate(ctx context.Context, items []*scan.Item, selectors []string, exact []series.Series, first, last int64) error {
	s.sources, exact = scan.Sources{}, wire.SortedSet(append(exact, s.shared...))
	if from := s.reach(items, first); from < first {
		if err := s.resolve(ctx, items, selectors, exact, from, first-1, true); err != nil {
			return err
		}
	}
	return s.resolve(ctx, items, selectors, exact, first, last, false)
}

// reach returns the earliest time of a point that may hold until just before another.
func (s *scanning) reach(items []*scan.Item, into int64) int64 {
	from := into
	for _, it := range items {
		for i := range it.Inputs {
			hold := it.CarryHold(i)
			if s.endless || hold == 0 || into-hold > into {
				return math.MinInt64
			}
			from = min(from, into-hold)
		}
	}
	return from
}

func (s *scanning) resolve(ctx context.Context, items []*scan.Item, selectors []string, exact []series.Series, first, last int64, onlyLast bool) error {
	return s.q.about(selectors, exact, first, last, func(sub *query) error {
		sub.scope.Kinds = scan.KindsOf(items)
		ask := &wire.ScanAsk{OnlyLast: onlyLast, Shared: slices.Clip(s.shared), Enders: scan.NeedEnders(items)}
		for i := 0; i < len(s.shared) && ask.Enders; i++ {
			ask.Shared = append(ask.Shared, s.shared[i].Enders()...)
		}
		groups, err := sub.resolve(ctx, wire.ResolveRequest{Selectors: selectors, Scan: ask, Spared: sub.spared}, exact)
		if s.bytes += sumBills(groups).Bytes; err == nil && s.bytes > chart.BudgetBytes {
			return wire.OverBudget(s.bytes, "the list of the %d series to be read and of their files needs %.1f MiB, and a request may use %d MiB; about %s of the range or of the series would fit",
				sumBills(groups).Series, float64(s.bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes/2, s.bytes))
		}
		for _, g := range groups {
			group := &scan.Group{At: g.at, Files: g.Files, Replicas: g.replicas.Nodes}
			s.sources.Add(group, g.Series)
			s.sources.AddSpared(g.Spared)
			s.sources.AddEnds(group, g.Ends)
		}
		for _, name := range ask.Shared {
			if slices.ContainsFunc(s.sources[name].Sources, func(s *scan.Source) bool { return s.AtHome }) {
				return wire.OverBudget(chart.BudgetBytes+1, "with: %.300v has over %d points in the range that are not sealed yet; a shorter range would fit", name, wire.MostShared)
			}
		}
		s.groups = append(s.groups, groups...)
		if err != nil {
			return err
		}
		return sub.learnTests(ctx, items, groups, onlyLast)
	})
}

// cut keeps the lines that may have a point up to a time, and divides them into spans.
func (s *scanning) cut(lines []*scan.Line, first, last int64) {
	slices.SortStableFunc(lines, func(a, b *scan.Line) int { return series.Compare(a.Series, b.Series) })
	for i, spans := 0, 0; i < len(lines); i++ {
		if l := lines[i]; s.sources.Feeds(l) {
			s.lines = append(s.lines, &scanLine{l, s.sources.Cut(l, first, last)})
			spans += 1 + len(s.lines[len(s.lines)-1].spans)
		}
		if spans > scan.MostSpans { // it will be refused, and the others are probably alike
			s.bytes += chart.BudgetBytes * int64(len(lines)) / int64(i+1)
			return
		}
	}
	spans := s.spans()
	for _, span := range spans {
		s.work += span.Work()
	}
	s.bytes += scan.Bytes(spans)
}

func (s *scanning) spans() (all []*scan.Span) {
	for _, l := range s.lines {
		all = append(all, l.spans...)
	}
	return all
}

// again plans some lines for another range.
func (s *scanning) again(ctx context.Context, lines []*scan.Line, first, last int64) (*scanning, error) {
	other := &scanning{q: s.q, shared: s.shared, endless: s.endless}
	var items []*scan.Item
	var exact []series.Series
	for _, l := range lines {
		items, exact = append(items, l.Item), append(exact, l.Inputs...)
	}
	exact = slices.DeleteFunc(exact, func(s series.Series) bool { return s.Name == "" })
	if err := other.locate(ctx, slices.Compact(items), nil, exact, first, last); err != nil {
		return nil, err
	}
	if other.cut(slices.Clone(lines), first, last); s.bytes+other.bytes > chart.BudgetBytes {
		return nil, wire.TooLargeToPrice()
	}
	return other, nil
}

// refuseNamesakes fails if two series of the answer would have one name and the same labels.
func (s *scanning) refuseNamesakes() error {
	selected, named := scan.Matcher(s.q.scope.Selectors, nil), scan.Matcher(nil, s.q.scope.Exact)
	for i, l := range s.lines {
		if i > 0 && s.lines[i-1].Series == l.Series || l.IsDerived() && (named(l.Series) || s.sources[l.Series].Sources != nil && selected(l.Series)) {
			return namedTwice(l.Series)
		}
	}
	return nil
}

func namedTwice(s series.Series) error {
	return cluster.Errorf(cluster.BadRequest, "series: two items give %.300v; give the formula a name of its own", s)
}

// checkTime refuses work that could not end within the timeout on half the cluster, if the other nodes are like this one.
func (q *query) checkTime(what string, cost admission.Cost) error {
	most := q.timeout() * time.Duration(max(2, q.gw.cfg.Cores/2)*len(q.topo.Nodes))
	if cost.Cores <= most {
		return nil
	}
	return wire.OverBudget(cost.Bytes, "%s need about %v of a core, and with its timeout a request may take %v on this cluster; about %s of the range or of the series would fit",
		what, cost.Cores.Round(time.Millisecond), most, share(int64(most), int64(cost.Cores)))
}
