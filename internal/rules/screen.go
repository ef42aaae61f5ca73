package rules

import (
	"context"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/derive"
	"github.com/shardline/shardline/internal/storage/state"
)

// Nearly every device is fine nearly always, and a query costs far more than its few new points. So a round first screens each
// device by the points in the leader's own memory, and asks no query about one on which the condition is surely false. The screen
// ignores holds and outage marks: a value that ends can make a false condition unknown, but never true. It changes a round's cost, and never its result.

const (
	leastSlack = int64(time.Second / 2)
	// mostUnknown is how many tests of long strings are tried both ways.
	mostUnknown = 3
)

// screen is what an alert's rounds remember of a group's devices. It is in the leader's memory alone.
type screen struct {
	basis   screenBasis
	devices map[series.Device]*screened

	inputs []string           // the names of the formula's series
	tests  []*derive.TextTest // nil for numbers
	needed uint64             // a bit for each without which the condition cannot be true

	points, probe state.Unsealed
	lacking       uint64 // a bit for each input that the device at hand does not have
	at            []int
	row           []float64
	columns       [][]float64
	results       []float64
	evaluator     formula.Evaluator
}

// screenBasis is what that rests on, besides the marks.
type screenBasis struct {
	id, lastTransfer uint64
	inDoubt          bool
}

type screened struct {
	round uint64 // the last that has seen it
	// No episode reaches this time or a later one.
	quietFrom int64
	// carried has the last value of each input before carriedTo, or NaN. It is nil if those are not known. That time stays
	// behind the horizon by the slack, which follows how late the device's points come.
	carried          []float64
	carriedTo, slack int64
}

// screenFor returns the task's, which is new if the old one may be out of date.
func (r *round) screenFor() *screen {
	basis := screenBasis{r.spec.ID, r.group.State.Stats().LastTransfer, r.inDoubt}
	if s := r.task.screen; s != nil && s.basis == basis && r.watch.Due >= r.watch.Reached {
		return s
	}
	s := &screen{basis: basis, devices: map[series.Device]*screened{}}
	for i := 0; r.derived != nil && i < len(r.derived.Inputs); i++ {
		in := r.derived.Inputs[i]
		name, test := series.Field(in.Field), (*derive.TextTest)(nil)
		if in.Text.Op == "=" {
			name, test = name+series.TextMark, &derive.TextTest{Equals: in.Text.Operand, Codes: []float64{spell.Code(in.Text.Operand)}}
		} else if in.Text.Op != "" {
			name, test = name+series.TextMark, &derive.TextTest{Pattern: selector.NewSearch(in.Text.Operand)}
		}
		if _, isUntrue := r.derived.Expr.Needs(i); isUntrue {
			s.needed |= 1 << i
		}
		s.inputs, s.tests = append(s.inputs, name), append(s.tests, test)
	}
	s.at, s.row, s.columns = make([]int, len(s.inputs)), make([]float64, len(s.inputs)), make([][]float64, len(s.inputs))
	r.task.screen = s
	return s
}

// isQuiet reports whether the condition has surely been no episode on a device since just before a time, nor holds now.
// changed says that its earlier points have.
func (a *alerting) isQuiet(device series.Device, from int64, changed bool) bool {
	s := a.screen
	d := s.devices[device]
	if d == nil {
		d = &screened{quietFrom: math.MaxInt64}
		s.devices[device] = d
	}
	d.round = a.watch.Round
	if a.Alert.IsSilence() {
		return from > d.quietFrom && a.group.State.HasWatchedPoint(a.Name, device, a.horizon-a.Alert.For, from-1)
	}
	d.slack = min(max(d.slack-d.slack/16, a.watch.Due-from+leastSlack), int64(liveSpan))
	due := a.horizon // in the next round
	if a.inDoubt {
		due = a.watch.Due
	}
	if changed || from < d.carriedTo || d.carried == nil || !a.group.State.ReadUnsealed(&s.points, device, s.inputs, d.carriedTo, a.horizon-1) {
		d.carried, d.carriedTo = nil, due-1<<bits.Len64(uint64(d.slack)) // so that few queries serve all devices
		return false
	}
	if s.points.Lacking && len(a.recordedValues([]series.Device{device})) > 0 {
		return false
	}
	s.findLacking(a.group.State, device, a.horizon)
	return s.isFalse(a.derived.Expr, d, from, max(due-d.slack, d.carriedTo)) && from > d.quietFrom
}

// findLacking follows the reading of a device's points.
func (s *screen) findLacking(group *state.State, device series.Device, now int64) {
	s.lacking = 0
	for i := 0; i < len(s.inputs) && s.points.Lacking && s.lacking&s.needed == 0; i++ {
		if group.ReadUnsealed(&s.probe, device, s.inputs[i:i+1], now, now) && s.probe.Lacking {
			s.lacking |= 1 << i
		}
	}
}

// isFalse goes through the points that have been read, and carries the values on to a time.
func (s *screen) isFalse(expr formula.Formula, d *screened, from, to int64) bool {
	for i := range s.inputs {
		s.at[i], s.row[i], s.columns[i] = 0, d.carried[i], s.columns[i][:0]
	}
	d.carriedTo = to
	isKnown := true
	for t := int64(math.MinInt64); t < math.MaxInt64; {
		next := int64(math.MaxInt64)
		for i, column := range s.points.Columns {
			if k := s.at[i]; k < len(column.T) && column.T[k] == t {
				if s.at[i], s.row[i] = k+1, column.V[k]; t < to {
					d.carried[i] = column.V[k]
				}
			}
			if k := s.at[i]; k < len(column.T) {
				next = min(next, column.T[k])
			}
		}
		if next >= from && isKnown { // these values hold until just before that time, or later
			isKnown = s.addRow()
		}
		t = next
	}
	if cannotHold := s.lacking&s.needed != 0; cannotHold || !isKnown {
		return cannotHold
	}
	s.results = s.evaluator.Append(s.results[:0], expr, s.columns, len(s.columns[0]))
	// Below cluster.Version8, a result that is null lets the earlier one hold on. But no condition holds there without all its fields.
	return !slices.ContainsFunc(s.results, func(v float64) bool { return v != 0 && (s.lacking == 0 || !math.IsNaN(v)) })
}

// addRow adds the values at hand to the columns, once for each way in which their tests may go. It fails if too little is known.
func (s *screen) addRow() bool {
	begin, unknown := len(s.columns[0]), make([]int, 0, mostUnknown)
	for i, v := range s.row {
		test := s.tests[i]
		switch {
		case s.lacking>>i&1 == 1:
			v = math.NaN()
		case math.IsNaN(v): // retention may have spared a value
			return false
		case test == nil:
		case !spell.IsLong(v) || test.Pattern == nil && len(test.Equals) <= spell.ShortBytes:
			v, _ = test.Of(v, func() error { return nil })
		case len(unknown) == mostUnknown:
			return false
		default:
			v, unknown = 0, append(unknown, i)
		}
		s.columns[i] = append(s.columns[i], v)
	}
	for _, passing := range unknown {
		end := len(s.columns[0])
		for i := range s.columns {
			s.columns[i] = append(s.columns[i], s.columns[i][begin:end]...)
		}
		for k := end; k < len(s.columns[0]); k++ {
			s.columns[passing][k] = 1
		}
	}
	return true
}

// learn follows the queries about some devices, so that the next round can screen them.
func (a *alerting) learn(ctx context.Context, findings []finding) error {
	byTime := map[int64][]series.Series{}
	for _, f := range findings {
		d := a.screen.devices[f.device]
		d.quietFrom = min(d.quietFrom, f.From)
		for _, s := range f.spans {
			if a.isEpisodeOn(f.device, s) {
				d.quietFrom = max(d.quietFrom, s.To)
			}
		}
		for i := 0; i < len(a.screen.inputs) && d.carried == nil; i++ {
			byTime[d.carriedTo] = append(byTime[d.carriedTo], series.Series{Name: a.screen.inputs[i], Device: f.device})
		}
	}
	for _, to := range slices.Sorted(maps.Keys(byTime)) {
		last := map[series.Series]float64{}
		err := a.aggregate(ctx, byTime[to], rule.Span{From: math.MinInt64, To: to}, chart.Aggregation{Functions: chart.SetOf(chart.Last)},
			func(answer *chart.Aggregates, row chart.Row) { last[row.Series] = answer.Values[chart.Last][row.From] })
		if err != nil {
			return err
		}
		for _, name := range byTime[to] {
			v, has := last[name]
			if !has {
				v = math.NaN()
			}
			d := a.screen.devices[name.Device]
			d.carried = append(d.carried, v)
		}
	}
	return nil
}
