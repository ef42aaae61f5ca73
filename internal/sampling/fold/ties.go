package fold

import (
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Where several series share a group's first or last time, the greatest value is taken. A cell has only the codes of text, which
// are not in the order of their strings. So those picks are settled afterwards, from the ends of each series by itself.

// Pick is a first or last value of a group of text.
type Pick struct {
	pickKey
	Code *float64 // in the answer
}

type pickKey struct {
	group series.Series
	end   chart.Function
	bin   int64 // zero without bins
	T     int64
}

func (p *Plan) keyOf(group series.Series, end chart.Function, window, t int64) pickKey {
	if !p.Binned() {
		window = 0
	}
	return pickKey{group, end, window, t}
}

// PicksOfRows returns those of a plan's rows.
func (p *Plan) PicksOfRows(rows []Row) (picks []Pick) {
	for _, row := range rows {
		for k := 0; k < len(row.Columns) && series.IsText(row.Series.Name); k++ {
			for i := 0; i < len(row.Columns[k]) && p.functions[k].GivesText(); i++ {
				if v := &row.Columns[k][i]; !math.IsInf(v.V, 0) {
					picks = append(picks, Pick{p.keyOf(row.Series, p.functions[k], v.Window, v.T), &v.V})
				}
			}
		}
	}
	return picks
}

// PicksOfTable returns those of its table.
func (p *Plan) PicksOfTable(a *chart.Aggregates) (picks []Pick) {
	for _, row := range a.Rows {
		for end := chart.First; end <= chart.Last && series.IsText(row.Series.Name); end++ {
			for i := row.From; i < row.To && a.Functions.Has(end); i++ {
				if code := &a.Values[end][i]; !math.IsInf(*code, 0) {
					picks = append(picks, Pick{p.keyOf(row.Series, end, a.T[i], a.Times[end][i]), code})
				}
			}
		}
	}
	return picks
}

// EndsApart returns the spec that gives the first and last value of each series of the plan's groups.
func (p *Plan) EndsApart() Spec {
	spec := *p.Spec
	spec.Reducers, spec.By, spec.Apart, spec.Each = ReducersOf(chart.SetOf(chart.First, chart.Last)), nil, true, false
	return spec
}

// PreferGreatest gives each pick the greatest string that some rows of EndsApart have at its time. Each has its own book.
func (p *Plan) PreferGreatest(picks []Pick, ofPicks *spell.Book, apart []Row, ofApart *spell.Book) {
	groupOf, greatest := p.Grouper(), make(map[pickKey]string, len(picks))
	for _, row := range apart {
		for k := 0; k < len(row.Columns) && series.IsText(row.Series.Name); k++ {
			for _, v := range row.Columns[k] {
				if !math.IsInf(v.V, 0) {
					key := p.keyOf(groupOf(row.Series), chart.First+chart.Function(k), v.Window, v.T)
					text, _ := ofApart.String(v.V) // an answer's book has all its strings
					greatest[key] = max(greatest[key], text)
				}
			}
		}
	}
	for _, pick := range picks {
		if text, found := greatest[pick.pickKey]; found {
			*pick.Code = ofPicks.Add(text)
		}
	}
}
