package plan

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// Transform is a function that goes along a group's values, in the statement's order.
type Transform struct {
	// start returns what is called for each point in turn, and says whether that gets a row.
	start      func(argument int64) func(chart.Point) (v float64, ok bool)
	Takes      ArgumentKind
	KeepsWhole bool
	anyOrder   bool // the last row of each time does not depend on the order of its points
	rises      bool // its sum is fold.Rises
	LooksBack  bool // it reads one window before the range, as in InfluxDB
}

type ArgumentKind uint8

const (
	Nothing    ArgumentKind = iota
	PerWindow               // a unit, by default the windows' length or else a second
	PerNano                 // a unit, by default a nanosecond
	SomeValues              // how many
)

// Transforms has them by name.
var Transforms = map[string]Transform{
	"difference":              {start: changes(false), KeepsWhole: true, LooksBack: true},
	"non_negative_difference": {start: changes(true), KeepsWhole: true, rises: true, LooksBack: true},
	"derivative":              {start: changes(false), Takes: PerWindow, LooksBack: true},
	"non_negative_derivative": {start: changes(true), Takes: PerWindow, LooksBack: true},
	"elapsed":                 {start: elapsed, Takes: PerNano, LooksBack: true, anyOrder: true},
	"moving_average":          {start: running, Takes: SomeValues, LooksBack: true},
	"cumulative_sum":          {start: running, KeepsWhole: true, anyOrder: true},
}

// stageNanos is about the most that a stage takes for a value.
const stageNanos = 60

// Stage is a transform with its argument.
type Stage struct {
	Transform
	Argument int64
}

// refuseSharedTimes fails if a raw field's first stage would depend on which of two series comes first at some time.
// InfluxDB takes any, and so gives the changes of no series.
func (in *Input) refuseSharedTimes(p points) error {
	if in.Reducer != AllPoints || in.Stages[0].anyOrder {
		return nil
	}
	for i := 1; i < len(p.t); i++ {
		if p.t[i] == p.t[i-1] && p.v[i] != p.v[i-1] {
			return refuse("%.200s goes along one line, and its group has several values at %s: add GROUP BY *, or take an aggregate with GROUP BY time()",
				in.Text, time.Unix(0, p.t[i]).UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

// apply passes over nulls, and works in place.
func (s Stage) apply(p points) points {
	next, out := s.start(s.Argument), points{p.t[:0], p.v[:0]}
	for i, x := range p.v {
		if math.IsNaN(x) {
			continue
		}
		if v, ok := next(chart.Point{T: p.t[i], V: x}); ok {
			if math.IsNaN(v) {
				v = math.Inf(1) // which shows as null too, but is not passed over
			}
			out.t, out.v = append(out.t, p.t[i]), append(out.v, v)
		}
	}
	return out
}

func apart(a, b int64) uint64 { return uint64(max(a, b) - min(a, b)) }

// changes gives the difference from the point before, for each unit of time if there is one. Of points at one time, it takes the first.
func changes(onlyRises bool) func(int64) func(chart.Point) (float64, bool) {
	return func(unit int64) func(chart.Point) (float64, bool) {
		var before chart.Point
		begun := false
		return func(p chart.Point) (float64, bool) {
			if begun && p.T == before.T {
				return 0, false
			}
			change, ok := p.V-before.V, begun && !(onlyRises && p.V < before.V && !math.IsInf(before.V, 1)) // a step from a null is no fall
			if unit > 0 {
				change /= float64(apart(p.T, before.T)) / float64(unit)
			}
			before, begun = p, true
			return change, ok
		}
	}
}

func elapsed(unit int64) func(chart.Point) (float64, bool) {
	var before int64
	begun := false
	return func(p chart.Point) (float64, bool) {
		units, ok := float64(apart(p.T, before)/uint64(unit)), begun
		if p.T < before {
			units = 0 - units
		}
		before, begun = p.T, true
		return units, ok
	}
}

// running gives the mean of the latest n values, or if n is zero the sum of all. Each is exact and rounded once, so a spike
// leaves no trace once it has passed.
func running(n int64) func(chart.Point) (float64, bool) {
	var total exact.Total
	var latest []float64
	infinite := 0
	add := func(v float64, sign int) {
		if math.IsInf(v, 0) {
			infinite += sign
		} else {
			total.Add(v * float64(sign))
		}
	}
	return func(p chart.Point) (float64, bool) {
		add(p.V, 1)
		if n > 0 {
			if latest = append(latest, p.V); int64(len(latest)) > n {
				add(latest[0], -1)
				latest = latest[1:]
			}
		}
		if infinite > 0 {
			return math.Inf(1), int64(len(latest)) == n
		}
		return total.Quotient(max(n, 1)), int64(len(latest)) == n
	}
}
