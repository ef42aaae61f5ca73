package influxql

import (
	"cmp"
	"math"
	"time"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/model/chart"
)

// transform is a function that goes along a group's values, in the statement's order.
type transform struct {
	// start returns what is called for each point in turn, and says whether that gets a row.
	start      func(argument int64) func(chart.Point) (v float64, ok bool)
	takes      argumentKind
	keepsWhole bool
	anyOrder   bool // the last row of each time does not depend on the order of its points
	looksBack  bool // it reads one window before the range, as in InfluxDB
}

type argumentKind uint8

const (
	nothing    argumentKind = iota
	perWindow               // a unit, by default the windows' length or else a second
	perNano                 // a unit, by default a nanosecond
	someValues              // how many
)

var transforms = map[string]transform{
	"difference":              {start: changes(false), keepsWhole: true, looksBack: true},
	"non_negative_difference": {start: changes(true), keepsWhole: true, looksBack: true},
	"derivative":              {start: changes(false), takes: perWindow, looksBack: true},
	"non_negative_derivative": {start: changes(true), takes: perWindow, looksBack: true},
	"elapsed":                 {start: elapsed, takes: perNano, looksBack: true, anyOrder: true},
	"moving_average":          {start: running, takes: someValues, looksBack: true},
	"cumulative_sum":          {start: running, keepsWhole: true, anyOrder: true},
}

// stageNanos is about the most that a stage takes for a value.
const stageNanos = 60

// stage is a transform with its argument.
type stage struct {
	transform
	argument int64
}

func parseStage(c *ql.Call, every time.Duration) (stage, error) {
	s, args := stage{transform: transforms[c.Name]}, c.Args[1:]
	ok, want := len(args) == 0, "no second argument"
	switch s.takes {
	case perWindow, perNano:
		unit := time.Nanosecond
		if s.takes == perWindow {
			unit = cmp.Or(every, time.Second)
		}
		unit, ok = unitOf(args, unit)
		s.argument, want = int64(unit), "a unit such as 1s for its second argument, or none"
	case someValues:
		if len(args) == 1 {
			if n, isNumber := args[0].(*ql.IntegerLiteral); isNumber {
				s.argument = n.Val
			}
		}
		ok, want = s.argument > 1, "a number of values, of at least 2, for its second argument"
	}
	if !ok {
		return s, refuse("%.200s is not supported: %s takes %s", c.String(), c.Name, want)
	}
	return s, nil
}

// refuseSharedTimes fails if a raw field's first stage would depend on which of two series comes first at some time.
// InfluxDB takes any, and so gives the changes of no series.
func (in *input) refuseSharedTimes(p points) error {
	if in.reducer != allPoints || in.stages[0].anyOrder {
		return nil
	}
	for i := 1; i < len(p.t); i++ {
		if p.t[i] == p.t[i-1] && p.v[i] != p.v[i-1] {
			return refuse("%.200s goes along one line, and its group has several values at %s: add GROUP BY *, or take an aggregate with GROUP BY time()",
				in.text, time.Unix(0, p.t[i]).UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

// apply passes over nulls, and works in place.
func (s stage) apply(p points) points {
	next, out := s.start(s.argument), points{p.t[:0], p.v[:0]}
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
			change, ok := p.V-before.V, begun && !(onlyRises && p.V < before.V)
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
