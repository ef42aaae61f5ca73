package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// listedAtOnce is the most that a node lists.
	listedAtOnce = 100_000
	// longestList keeps a page's list of values well within a selector's limit.
	longestList = 24 << 10
)

// pager divides a request that is over the budget. It asks for some of the series' names at a time. If one name is too much,
// it asks for some values of the first label, and so on. A page is the whole request with a narrower Scope.Within, so
// each has exactly its share of the answer.
type pager struct {
	client *Client
	whole  Scope
	// by, unless nil, are the only labels that may divide the series.
	by []string
	// wholeDevices keeps each device in one page.
	wholeDevices bool
	// inRange says that only a point in the range brings a series.
	inRange bool
	// If the request names no Type, takesText says that it brings all text, and needsNumbers that it brings none.
	takesText, needsNumbers bool
	// sameColumns says that the pages are tables, which must all have columns for text if one has.
	sameColumns bool
	// step, if not zero, lets one series be divided at multiples of it.
	step int64
	// ask gets one page, and passes it on.
	ask func(Scope) error

	// These are known once the request has to be divided. They may have some that the answer lacks.
	labels, names []string
	textColumns   bool // a field with no numbers may bring its text
	start, end    int64
}

func (p *pager) run(ctx context.Context) error {
	refusal := p.ask(p.whole)
	if !errors.Is(refusal, OverBudget) || !selectorStart.MatchString(p.whole.Within) {
		return refusal
	}
	fixed, err := p.client.Aggregate(ctx, &AggregateRequest{
		Scope: Scope{Series: []Series{{Name: "_"}}, Start: p.whole.Start, End: p.whole.End, Snapshot: p.whole.Snapshot}, Functions: []Function{Count},
	})
	if err != nil {
		return err
	}
	p.start, p.end = fixed.Start, fixed.End
	p.whole.Snapshot, p.whole.Start, p.whole.End = fixed.Snapshot, Nanos(p.start), Nanos(p.end)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.client.KeepSnapshot(ctx, fixed.Snapshot)

	if p.sameColumns && p.takesText && p.whole.Type == "" {
		if p.whole.Type, err = p.typeOfPages(ctx); err != nil {
			return err
		}
	}
	if p.sameColumns && p.wholeDevices && !p.takesText && !p.needsNumbers && p.whole.Type == "" {
		found, err := p.typeOfPages(ctx)
		if p.textColumns = found == All; err != nil {
			return err
		}
	}
	if p.names, err = p.values(ctx, series.NameLabel, nil); err != nil {
		return err
	}
	if p.labels = slices.Sorted(slices.Values(p.by)); p.by == nil {
		if p.labels, err = p.labelNames(ctx); err != nil {
			return err
		}
	}
	if p.wholeDevices {
		return p.divide(ctx, nil, p.labels, refusal)
	}
	return p.divide(ctx, nil, append([]string{series.NameLabel}, p.labels...), refusal)
}

// typeOfPages returns All if the answer may have text, and otherwise no type.
func (p *pager) typeOfPages(ctx context.Context) (Type, error) {
	f := p.filter(nil, nil)
	f.Type, f.Limit = Text, 1
	for _, s := range p.whole.Series {
		f.Selectors = append(f.Selectors, Series{Name: s.Name}.String())
	}
	slices.Sort(f.Selectors)
	if f.Selectors = slices.Compact(f.Selectors); len(f.Selectors) == 0 {
		return "", nil
	}
	found, err := p.client.LabelValues(ctx, series.NameLabel, f)
	if err != nil || len(found.Names) == 0 {
		return "", err
	}
	return All, nil
}

// divide asks for the series that some matchers pick, which have been refused together.
func (p *pager) divide(ctx context.Context, matchers, labels []string, refusal error) error {
	if len(labels) == 0 {
		return p.divideTime(ctx, matchers, p.start, p.end, refusal)
	}
	values, err := p.values(ctx, labels[0], matchers)
	if err != nil {
		return err
	}
	values = append([]string{""}, values...) // for the series that lack the label
	for most := fitting(len(values), refusal); len(values) > 0; {
		matcher, n := oneOf(labels[0], values[:min(most, len(values))])
		narrowed := append(slices.Clip(matchers), matcher)
		err := p.askWithin(ctx, narrowed, p.start, p.end)
		if errors.Is(err, OverBudget) && n > 1 {
			most = fitting(n, err)
			continue
		} else if errors.Is(err, OverBudget) {
			err = p.divide(ctx, narrowed, labels[1:], err)
		}
		if err != nil {
			return err
		}
		values, most = values[n:], most+1+most/16 // a few heavy series must not keep all later pages small
	}
	return nil
}

// divideTime is for one series, or one group.
func (p *pager) divideTime(ctx context.Context, matchers []string, start, end int64, refusal error) error {
	middle := start
	if p.step != 0 {
		middle = (start/2 + end/2) / p.step * p.step
	}
	if middle <= start || middle >= end {
		if !errors.Is(refusal, ErrPageTooLong) {
			return refusal
		}
		unbounded := *p
		unbounded.whole.PageBytes = 0
		return unbounded.askWithin(ctx, matchers, start, end)
	}
	for _, half := range [][2]int64{{start, middle}, {middle, end}} {
		err := p.askWithin(ctx, matchers, half[0], half[1])
		if errors.Is(err, OverBudget) {
			err = p.divideTime(ctx, matchers, half[0], half[1], err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// askWithin outwaits an overload, as a failure wastes all earlier pages.
func (p *pager) askWithin(ctx context.Context, matchers []string, start, end int64) error {
	scope := p.whole
	scope.Within, scope.Start, scope.End = withMatchers(p.whole.Within, matchers), Nanos(start), Nanos(end)
	for began := time.Now(); ; {
		err := p.ask(scope)
		if !errors.Is(err, Overloaded) || time.Since(began) > DefaultRetryFor || sched.Sleep(ctx, sched.Real, time.Second) != nil {
			return err
		}
	}
}

// fitting returns how many of n things, which is fewer, are likely to fit the budget.
func fitting(n int, refusal error) int {
	if e, ok := errors.AsType[*Error](refusal); ok && e.NeededBytes > e.LimitBytes && e.LimitBytes > 0 {
		return max(1, int(int64(n)*e.LimitBytes/e.NeededBytes*3/4))
	}
	return max(1, n/2)
}

// oneOf returns a matcher for the first n of some values.
func oneOf(label string, values []string) (matcher string, n int) {
	var patterns []string
	for bytes := 0; n < len(values) && bytes < longestList; n++ {
		patterns = append(patterns, regexp.QuoteMeta(values[n]))
		bytes += len(series.Quote(patterns[n]))
	}
	if n == 1 {
		return series.Quote(label) + "=" + series.Quote(values[0]), n
	}
	return series.Quote(label) + "=~" + series.Quote(strings.Join(patterns, "|")), n
}

// selectorStart finds a selector's name, and the brace before its matchers. Either may be missing.
var selectorStart = regexp.MustCompile(`^\s*([\w:]*)\s*(\{|$)`)

// withMatchers narrows a selector, which may be empty. The new matchers go first, so that the others need not be parsed.
func withMatchers(selector string, matchers []string) string {
	if len(matchers) == 0 {
		return selector
	}
	start := selectorStart.FindStringSubmatch(selector)
	if start[1] != "" {
		matchers = append(slices.Clip(matchers), series.NameLabel+"="+series.Quote(start[1]))
	}
	rest := "}"
	if start[2] != "" {
		rest = "," + selector[len(start[0]):]
	}
	return "{" + strings.Join(matchers, ",") + rest
}

// filter picks at least the series that the matchers leave, and with formulas their devices.
func (p *pager) filter(matchers []string, formulas []Derived) Filter {
	f := Filter{Selectors: slices.Clone(p.whole.Selectors), Type: cmp.Or(p.whole.Type, All), Limit: listedAtOnce, Snapshot: p.whole.Snapshot}
	if p.needsNumbers {
		f.Type = Number
	}
	if p.inRange && len(formulas) == 0 {
		f.Start, f.End = p.whole.Start, p.whole.End
	} else {
		f.Held = true
	}
	for _, d := range formulas {
		f.Selectors, f.Type = append(f.Selectors, d.Devices), All
	}
	within := p.whole.Within
	if len(formulas) > 0 { // no stored series has a formula's name, which either may ask for
		if within = ""; !p.wholeDevices && len(matchers) > 0 {
			matchers = matchers[1:]
		}
	}
	f.Within = withMatchers(within, matchers)
	return f
}

// values returns those that a label may have in the answer's series that some matchers pick, sorted.
func (p *pager) values(ctx context.Context, label string, matchers []string) (values []string, _ error) {
	formulas := p.whole.Derived
	if label == series.NameLabel {
		formulas = nil
	}
	for f := p.filter(matchers, formulas); len(f.Selectors) > 0; f.After = values[len(values)-1] {
		found, err := p.client.LabelValues(ctx, label, f)
		if err != nil {
			return nil, err
		}
		if values = append(values, found.Names...); !found.Truncated {
			break
		} else if len(found.Names) == 0 || values[len(values)-1] <= f.After {
			return nil, errors.New("the node cannot list the rest of the values: it needs an upgrade")
		}
	}
	for _, s := range p.whole.Series {
		if values = append(values, s.Labels[label]); label == series.NameLabel {
			values = append(values, s.Name)
		}
	}
	for i := 0; label == series.NameLabel && i < len(p.whole.Derived); i++ {
		values = append(values, p.whole.Derived[i].Name)
	}
	slices.Sort(values)
	return slices.DeleteFunc(slices.Compact(values), func(value string) bool { return value == "" }), nil
}

func (p *pager) labelNames(ctx context.Context) (names []string, _ error) {
	if f := p.filter(nil, p.whole.Derived); len(f.Selectors) > 0 {
		found, err := p.client.Labels(ctx, f)
		if err != nil || found.Truncated {
			return nil, cmp.Or(err, errors.New("the series have too many sets of labels to be divided into pages"))
		}
		names = found.Names
	}
	for _, s := range p.whole.Series {
		names = slices.AppendSeq(names, maps.Keys(s.Labels))
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
