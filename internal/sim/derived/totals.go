package derived

import (
	"encoding/base64"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// GoesBy tells the question which snapshot it is for. It reports false if the reference has no answer at that one's cluster version.
func (q *Question) GoesBy(token string) bool {
	const firstWithVersion = 4 // of the forms of a token
	form, _ := base64.RawURLEncoding.DecodeString(token)
	q.BeforeVersion8 = len(form) > 0 && form[0] < firstWithVersion
	return !q.BeforeVersion8 || q.Kind != Energy && q.Kind != Increase
}

// addTotals adds a row for each window that has points or a total.
func (q *Question) addTotals(want Answer, name series.Series, s reference.Signal, f chart.Function, totals map[int64]float64) {
	kept, windows := s.Points(), map[int64]*chart.Window{}
	for _, w := range reference.Aggregate(kept.T, kept.V, q.Start, q.End, q.Every) {
		windows[w.T] = &w
	}
	for start, total := range totals {
		if start = max(start, q.Start); windows[start] == nil {
			windows[start] = &chart.Window{T: start}
			windows[start].Results[chart.Max].V = math.Inf(1)
		}
		windows[start].Results[f].V = total
	}
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		want.addWindow(name, "t", q.functions(), windows[start])
	}
}

func (q *Question) addEnergy(want Answer, name series.Series, s reference.Signal, hold int64) {
	totals := map[int64]float64{}
	for start, area := range reference.Areas(chart.Windows{Every: q.Every}, s.Line(q.Start, q.End, hold)) {
		totals[start] = area.Integral(int64(time.Hour))
	}
	q.addTotals(want, name, s, chart.Energy, totals)
}

// addIncrease takes the recipe's formula and inputs on one device.
func (q *Question) addIncrease(want Answer, name series.Series, f reference.Formula, inputs []reference.Signal) {
	passing, names := f.Derive(inputs...), q.Names()
	isCounter := func(i int) bool {
		return slices.Contains(names[:f.Named], names[i]) && (i < len(names)-1 || q.Recipe < numberRecipes)
	}
	readings, condition, namesAnother := passing, (*reference.Signal)(nil), false
	for i := f.Named; i < len(inputs); i++ {
		namesAnother = namesAnother || !isCounter(i)
	}
	if namesAnother {
		readings = reference.Formula{Named: f.Named, Expr: f.Expr, Holds: f.Holds}.Derive(inputs...)
		met := reference.Formula{Named: len(inputs), Expr: func([]float64) float64 { return 1 }, Where: f.Where, Holds: maps.Clone(f.Holds)}
		inputs = slices.Clone(inputs)
		for i := range inputs {
			if isCounter(i) {
				inputs[i].Stops, met.Holds[i] = nil, 0
			}
		}
		condition = new(met.Derive(inputs...))
	}
	totals := map[int64]float64{}
	for start, rise := range readings.Rises(chart.Windows{Every: q.Every}, q.Start, q.End, condition) {
		totals[start], _ = rise.Float64()
	}
	q.addTotals(want, name, passing, chart.Increase, totals)
}
