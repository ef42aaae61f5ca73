package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/scan"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// A query works on the codes of text. Only its last round fetches the long strings that its answer shows.

// mostHints is how many times a lookup may name. With more, nearly every block has one.
const mostHints = 16 << 10

// spelling collects what an answer's long strings are to be found by.
type spelling struct {
	series  []series.Series
	codes   []float64 // as often as they are shown
	times   []int64
	untimed bool // it is not known where some code is
}

func (s *spelling) add(of series.Series, t int64, code float64) {
	if !spell.IsLong(code) || math.IsInf(code, 0) {
		return
	}
	if n := len(s.series); n == 0 || s.series[n-1] != of {
		s.series = append(s.series, of)
	}
	s.codes, s.times = append(s.codes, code), append(s.times, t)
}

func (q *query) spellAggregates(ctx context.Context, a *chart.Aggregates) (*spell.Book, error) {
	var s spelling
	for _, row := range a.Rows {
		for _, f := range [...]chart.Function{chart.First, chart.Last} {
			for i := row.From; series.IsText(row.Series.Name) && a.Functions.Has(f) && i < row.To; i++ {
				s.add(row.Series, a.Times[f][i], a.Values[f][i])
			}
		}
	}
	return q.spell(ctx, &s, nil, s.series)
}

func (q *query) spellStates(ctx context.Context, a *chart.States) (*spell.Book, error) {
	var s spelling
	for _, row := range a.Rows {
		for i := row.From; series.IsText(row.Series.Name) && i < row.To; i++ {
			s.add(row.Series, a.From[i], a.V[i])
		}
	}
	return q.spell(ctx, &s, nil, s.series)
}

func (q *query) spellFold(ctx context.Context, plan *fold.Plan, rows []fold.Row) (*spell.Book, error) {
	var s spelling
	for _, row := range rows {
		for k := 0; series.IsText(row.Series.Name) && k < len(row.Columns); k++ {
			switch op := plan.Reducers[k].Op; op {
			case "count", fold.CountDistinct:
				continue
			case fold.Mode, fold.Distinct, fold.Durations:
				s.untimed = true
			case "first", "last", fold.Earliest, fold.Latest:
			default:
				return nil, cluster.Errorf(cluster.BadRequest, "functions: %.300v is text, which has no %s", row.Series, op)
			}
			for _, v := range row.Columns[k] {
				s.add(row.Series, v.T, v.V)
			}
		}
	}
	if plan.Apart {
		return q.spell(ctx, &s, nil, s.series)
	}
	return q.spell(ctx, &s, q.scope.Selectors, q.scope.Exact)
}

// spell finds the strings in some series. It returns nil if there are none to find.
func (q *query) spell(ctx context.Context, s *spelling, selectors []string, exact []series.Series) (*spell.Book, error) {
	if len(s.codes) == 0 {
		return nil, nil
	}
	book, wanted, first, last := new(spell.Book), &manifest.Wanted{Codes: spell.Long(s.codes)}, q.spec.Start, q.spec.Last()
	if slices.Sort(s.times); !s.untimed {
		first, last = s.times[0], s.times[len(s.times)-1]
		if times := slices.Compact(s.times); len(times) <= mostHints {
			wanted.Times = times
		}
	}
	err := q.about(selectors, exact, first, last, func(sub *query) error { return sub.fetchStrings(ctx, book, wanted, false) })
	if carried := slices.DeleteFunc(slices.Clone(wanted.Codes), book.Has); err == nil && len(carried) > 0 && q.spec.Start > math.MinInt64 {
		err = q.about(selectors, exact, math.MinInt64, q.spec.Start-1, func(sub *query) error {
			return sub.fetchStrings(ctx, book, &manifest.Wanted{Codes: carried}, true)
		})
	}
	if err != nil {
		return nil, err
	}
	return book, s.check(book)
}

// check fails unless the book has one string for each code, and the answer fits the budget with them.
func (s *spelling) check(book *spell.Book) error {
	var bytes int64
	for _, code := range s.codes {
		one, err := book.String(code)
		if errors.Is(err, spell.ErrClash) {
			return cluster.Errorf(cluster.BadRequest, "%v", err)
		}
		if bytes += int64(len(one)); err != nil {
			return err
		}
	}
	if bytes > chart.BudgetBytes {
		return wire.OverBudget(bytes, "the answer's strings take %.1f MiB, and a request may use %d MiB; about %s of the range or of the series would fit, or an export",
			float64(bytes)/(1<<20), chart.BudgetBytes>>20, share(chart.BudgetBytes, bytes))
	}
	return nil
}

// fetchStrings adds those of the query's scope to a book. With onlyLast, those of each series' last point are enough.
func (q *query) fetchStrings(ctx context.Context, book *spell.Book, wanted *manifest.Wanted, onlyLast bool) error {
	q.scope.Kinds = series.OnlyText
	groups, err := q.resolve(ctx, wire.ResolveRequest{Selectors: q.scope.Selectors, Strings: wanted, Scan: &wire.ScanAsk{OnlyLast: onlyLast}}, q.scope.Exact)
	for _, g := range groups {
		book.AddAll(g.Strings)
	}
	return cmp.Or(err, manifest.CheckWanted(book))
}

// matchLongStrings gives the items' tests the codes of the long strings that match their patterns, in the text that some plans have.
func (q *query) matchLongStrings(ctx context.Context, items []*scan.Item, groups []*groupPlan, onlyLast bool) error {
	for _, it := range items {
		for input, test := range it.Tests {
			if test.Pattern == nil {
				continue
			}
			q.scope.Selectors, q.scope.Exact = nil, nil
			for _, g := range groups {
				for k := range g.Series {
					if it.MayRead(input, g.Series[k].Series) {
						q.scope.Exact = append(q.scope.Exact, g.Series[k].Series)
					}
				}
			}
			var book spell.Book
			if err := q.fetchStrings(ctx, &book, &manifest.Wanted{Pattern: test.Pattern.String()}, onlyLast); err != nil {
				return err
			}
			for _, match := range book.All() {
				test.Codes = append(test.Codes, spell.Code(match))
			}
			test.Codes = spell.Long(test.Codes)
		}
	}
	return nil
}
