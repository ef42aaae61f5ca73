package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// A query works on the codes of text, and two long strings may be stored with one. So it learns every string behind each
// code that it compares or shows. If that brings a twin, it starts again, and its reads then give the twin a code of its own.

// errTwins starts a query again.
var errTwins = errors.New("the query has met two strings of one code")

// lexicon is the long strings that a query has learnt.
type lexicon struct {
	book   spell.Book
	shown  int64                            // the bytes of the answer's, with repeats
	tested map[*derive.TextTest][]textRange // what each test has been planned on
}

// textRange is the text of some series in [first, last], or only each one's last point there.
type textRange struct {
	selectors   []string
	exact       []series.Series
	first, last int64
	onlyLast    bool
}

// learnStrings adds the wanted ones of a range to the lexicon.
func (q *query) learnStrings(ctx context.Context, in textRange, wanted *manifest.Wanted) ([]string, error) {
	all, err := q.fetchStrings(ctx, in, wanted)
	book := &q.words.book
	twins := len(book.Twins())
	slices.Sort(all) // so that which is the twin does not depend on the groups
	if book.AddAll(all); err == nil && len(book.Twins()) > twins {
		return nil, errTwins
	}
	return all, cmp.Or(err, manifest.CheckWanted(book.Bytes()))
}

// priceStrings learns all that some series have in the query's range, and adds them to its cost. With carried, that
// includes each one's last before the range. names may narrow the series.
func (q *query) priceStrings(ctx context.Context, in textRange, names []string, carried bool, cost *admission.Cost) error {
	in.first, in.last = q.spec.Start, q.spec.Last()
	_, err := q.learnStrings(ctx, in, &manifest.Wanted{Names: names})
	if err == nil && carried && in.first > math.MinInt64 {
		in.first, in.last, in.onlyLast = math.MinInt64, in.first-1, true
		_, err = q.learnStrings(ctx, in, &manifest.Wanted{Names: names})
	}
	if cost.Bytes += q.words.book.Bytes(); err == nil && cost.Bytes > chart.BudgetBytes {
		return tooMuchText("the request and its strings need", cost.Bytes)
	}
	return err
}

func tooMuchText(what string, bytes int64) error {
	return wire.OverBudget(bytes, "%s %.1f MiB, and a request may use %d MiB; about %s of the range or of the series would fit, or an export",
		what, float64(bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes, bytes))
}

// text returns the stored series of text among the lines.
func (s *scanning) text() (in textRange) {
	for _, l := range s.lines {
		if series.IsText(l.Series.Name) {
			in.exact = append(in.exact, l.Series)
		}
	}
	return in
}

// priceStrings adds those of a fold of text to its cost. One that only picks points will show few of those in its range,
// so it is charged the most that its values can bring.
func (f *folding) priceStrings(ctx context.Context, cost *admission.Cost, values int64) error {
	q, in := f.q, textRange{selectors: f.q.scope.Selectors, exact: f.q.scope.Exact}
	switch {
	case !f.plan.ComparesValues():
		cost.Bytes = min(cost.Bytes+min(values*(spell.MaxBytes+spell.EntryBytes), manifest.MaxWantedBytes), chart.BudgetBytes)
		return nil
	case f.plan.Carries():
		in = f.scan.text()
	}
	return q.priceStrings(ctx, in, f.plan.Fields, f.plan.Previous, cost)
}

// mostHints is how many times a lookup may name. With more, nearly every block has one.
const mostHints = 16 << 10

// picked is the long strings of an answer.
type picked struct {
	series []series.Series
	codes  []float64
	times  []int64
}

func (p *picked) add(of series.Series, t int64, code float64) {
	if !spell.IsLong(code) || math.IsInf(code, 0) {
		return
	}
	if n := len(p.series); n == 0 || p.series[n-1] != of {
		p.series = append(p.series, of)
	}
	p.codes, p.times = append(p.codes, code), append(p.times, t)
}

func (f *folding) spellTable(ctx context.Context, a *chart.Aggregates) (*spell.Book, error) {
	var all picked
	for _, row := range a.Rows {
		for end := chart.First; end <= chart.Last && series.IsText(row.Series.Name); end++ {
			for i := row.From; a.Functions.Has(end) && i < row.To; i++ {
				all.add(row.Series, a.Times[end][i], a.Values[end][i])
			}
		}
	}
	return f.spell(ctx, &all)
}

func (f *folding) spellRows(ctx context.Context, rows []fold.Row) (*spell.Book, error) {
	var all picked
	for _, row := range rows {
		for k := 0; series.IsText(row.Series.Name) && k < len(row.Columns); k++ {
			switch op := f.plan.Reducers[k].Op; {
			case op.GivesText():
				for _, v := range row.Columns[k] {
					all.add(row.Series, v.T, v.V)
				}
			case !op.Counts():
				return nil, cluster.Errorf(cluster.BadRequest, "functions: %.300v is text, which has no %s", row.Series, op)
			}
		}
	}
	return f.spell(ctx, &all)
}

// spell returns the strings of a fold's answer, and fetches them if it has not learnt all beforehand.
func (f *folding) spell(ctx context.Context, all *picked) (*spell.Book, error) {
	if len(all.codes) > 0 && !f.plan.ComparesValues() {
		slices.Sort(all.times)
		in, wanted := textRange{exact: all.series, first: all.times[0], last: all.times[len(all.times)-1]}, &manifest.Wanted{Codes: spell.Long(all.codes)}
		if !f.plan.Apart {
			in.selectors, in.exact = f.q.scope.Selectors, f.q.scope.Exact
		}
		if times := slices.Compact(all.times); len(times) <= mostHints {
			wanted.Times = times
		}
		if _, err := f.q.learnStrings(ctx, in, wanted); err != nil {
			return nil, err
		}
	}
	return f.q.showStrings(ctx, all.codes)
}

// showStrings returns the book of an answer with some codes, and reserves the memory to spell them out. That must fit the budget.
func (q *query) showStrings(ctx context.Context, codes ...[]float64) (*spell.Book, error) {
	l, bytes := q.words, int64(0)
	for _, some := range codes {
		for _, code := range some {
			one, err := l.book.String(code)
			if bytes += int64(len(one)); err != nil {
				return nil, err
			}
		}
	}
	switch {
	case bytes > chart.BudgetBytes:
		return nil, tooMuchText("the answer's strings take", bytes)
	case l.book.Bytes() == 0:
		return nil, nil
	}
	l.shown = bytes
	return &l.book, q.holdForText(ctx, bytes, func() {})
}

// bytes returns what an answer holds for its strings.
func (l *lexicon) bytes() int64 { return l.book.Bytes() + l.shown }

// learnTests gives the items' tests the codes of the long strings that pass, in the text that some plans have.
func (q *query) learnTests(ctx context.Context, items []*scan.Item, groups []*groupPlan, onlyLast bool) error {
	for _, it := range items {
		for input, test := range it.Tests {
			in := textRange{first: q.spec.Start, last: q.spec.Last(), onlyLast: onlyLast}
			for _, g := range groups {
				for k := range g.Series {
					if it.MayRead(input, g.Series[k].Series) {
						in.exact = append(in.exact, g.Series[k].Series)
					}
				}
				for _, spared := range g.Spared {
					if it.MayRead(input, spared.Series) {
						in.exact = append(in.exact, spared.Series)
					}
				}
			}
			if err := q.learnTest(ctx, test, in); err != nil {
				return err
			}
		}
	}
	return nil
}

func (q *query) learnTest(ctx context.Context, test *derive.TextTest, in textRange) (err error) {
	l, before := q.words, len(test.Codes)
	if test.Pattern == nil {
		twins := len(l.book.Twins())
		if test.Codes[0] = l.book.Add(test.Equals); len(l.book.Twins()) > twins {
			return errTwins
		}
	} else {
		var matches []string
		matches, err = q.learnStrings(ctx, in, &manifest.Wanted{Pattern: test.Pattern.String()})
		for _, match := range matches {
			test.Codes = append(test.Codes, l.book.Add(match))
		}
		test.Codes = spell.Long(test.Codes)
	}
	if l.tested == nil {
		l.tested = map[*derive.TextTest][]textRange{}
	}
	l.tested[test] = append(l.tested[test], in)
	unchecked, long := l.tested[test], spell.Long(test.Codes)
	if len(test.Codes) == before {
		unchecked = []textRange{in}
	}
	for i := 0; i < len(unchecked) && len(long) > 0 && err == nil; i++ {
		_, err = q.learnStrings(ctx, unchecked[i], &manifest.Wanted{Codes: long})
	}
	return err
}
