// Package fold reduces any number of series to the windows of their groups, in parts that may be worked out anywhere and
// merged in any order. It has no I/O.
//
// A Folder turns points, or stored summaries of them, into a sheet: the encoded cells of one group, one for each window.
// Sheets merge exactly, so the result does not depend on how the points were divided. A Collector merges all of them and
// rounds each result once.
package fold

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Op is something to know about the points of a window. The name of each chart.Function is one too.
type Op string

// The others.
const (
	Spread        Op = "spread"
	Stddev        Op = "stddev"
	MeanAngle     Op = "mean_angle" // in degrees; it needs cluster.Version7
	Integral      Op = "integral"   // in units of Arg nanoseconds, added over the group's series
	Median        Op = "median"
	Percentile    Op = "percentile" // by the nearest rank
	Mode          Op = "mode"
	CountDistinct Op = "count distinct"
	// Increase adds up by how much each point is above the one before it in its series, which may lie in an earlier window.
	Increase Op = "increase"
	// Rises is the same, but rounds each rise as a subquery's row would, and has no value for a window in which every point is below the one before.
	Rises Op = "rises"

	// These give several values for a window: each distinct one, or up to Arg points.
	Distinct Op = "distinct"
	Top      Op = "top"
	Bottom   Op = "bottom"
	Earliest Op = "earliest"
	Latest   Op = "latest"
	// Durations gives each value that holds in a window, with how long it does in place of its time. It needs Previous, and stands alone.
	Durations Op = "durations"
	// Cuts gives, for any two points of a series that a condition or the end of a value parts, a time between them. It stands alone.
	Cuts Op = "cuts"
)

// Reducer is an Op with its argument.
type Reducer struct {
	Op  Op
	Arg float64
}

var energy = Reducer{Integral, float64(time.Hour)}

// ReducersOf returns one for each function, in order.
func ReducersOf(functions chart.Functions) (all []Reducer) {
	for f := range functions.All() {
		if f == chart.Energy {
			all = append(all, energy)
		} else {
			all = append(all, Reducer{Op: Op(f.String())})
		}
	}
	return all
}

// Operand is an input of a condition: the value of a field of the same device at the same time, or whether a selector
// matches the device.
type Operand struct {
	Field, Selector string
	Previous        bool           // it is the field's value that holds at that time
	Text            chart.TextTest // if not zero, Field is of text, and the operand is 1 where the test passes and otherwise 0
}

// MaxOperands bounds those of one condition.
const MaxOperands = 32

// Spec says how to group series, and what to work out for each window of a group.
type Spec struct {
	chart.Windows
	Reducers []Reducer
	// A group is the series that share their name and the labels By. With Apart, it is one series.
	By    []string
	Apart bool
	// Each says that series which are Apart will be merged afterwards, or cannot be told from a group of one.
	Each bool
	// Only the points for which Where holds count. Fields, if not empty, are the names to fold, and the other series are operands.
	Where    formula.Formula
	Operands []Operand
	Fields   []string
	// With Previous, a window comes if a value holds in it, and means over time are those of the held values.
	chart.Holding
	Bins chart.Bins // in place of Windows
	// Untimed says that the time of a Percentile is not needed, so that only bare values travel.
	Untimed bool
	// Holds has, by name, how far apart two points may lie for a line to join them. Other names have no limit.
	Holds map[string]int64
	// Uncut has lines cross what the condition leaves out, text and stale markers. Cutting them needs cluster.Version7.
	Uncut bool
	// UncutRises has an Increase cross what the condition leaves out. Cutting it needs cluster.Version8.
	UncutRises bool
}

// Request asks for the folds of a Scope.
type Request struct {
	chart.Scope
	Spec
}

// Value is a result. It is infinite if it lies beyond float64, or is not defined.
type Value struct {
	Window int64 // its start
	T      int64 // of the point that it is; of an Integral, of the window's last
	V      float64
}

// Row is a group that has points, with the values of each Reducer in the order of their windows.
type Row struct {
	Series  series.Series
	Columns [][]Value
}

// Answer answers a Request.
type Answer struct {
	Snapshot string
	Rows     []Row       // sorted by series.Compare
	Strings  *spell.Book // of the values of the rows of text
	Cost     chart.Cost
	Metadata *cluster.Metadata // at the snapshot
	// Release must be called once the rows are no longer needed. It frees their budget.
	Release func()
}

// Plan is a Spec that has been checked, with what its cells must have.
type Plan struct {
	*Spec
	// Functions is what is needed of those that slices and levels store.
	Functions chart.Functions

	tests     []selector.Selector // of each operand
	squares   bool
	angles    bool
	area      Op               // the Op that needs it
	histogram bool             // of the values
	ranked    bool             // bare values take its place
	functions []chart.Function // of each reducer that is one
	kept      Reducer
	open      bool // how many items a cell gets may be far below any bound
	settles   bool // the histogram of a whole window can give way to its results
}

var (
	weightedMean = Op(chart.TimeWeightedMean.String())
	errSpec      = errors.New("these functions cannot be worked out together")
)

// NewPlan checks a Spec.
func NewPlan(s *Spec) (*Plan, error) {
	p := &Plan{Spec: s, functions: make([]chart.Function, len(s.Reducers))}
	valid := len(s.Reducers) > 0 && len(s.Operands) <= MaxOperands && (len(s.Where) == 0 || s.Where.Valid(len(s.Operands))) &&
		s.Every >= 0 && s.Offset >= 0 && s.Offset < max(s.Every, 1) && slices.IsSorted(s.Edges)
	valid = valid && s.Hold >= 0 && (!p.Binned() || s.Bins.Width > 0 && s.Bins.Width <= math.MaxFloat64 && s.Single() && !s.Previous)
	for i, r := range s.Reducers {
		valid = valid && p.need(r)
		if p.functions[i], _ = chart.ParseFunction(string(r.Op)); r == energy {
			p.functions[i] = chart.Energy
		}
	}
	if !valid || p.histogram && p.kept.Op != "" || p.Binned() && p.area != "" {
		return nil, errSpec
	}
	p.settles = p.histogram && !slices.Contains(s.Reducers, Reducer{Op: Distinct}) && !s.Previous
	p.open = p.Binned() || p.FindsCuts() || p.kept.Op != "" && len(s.Where) > 0 ||
		p.histogram && !slices.ContainsFunc(s.Reducers, func(r Reducer) bool { return r.Op.ranks() })
	needsItems := func(r Reducer) bool {
		return r.Op == Mode || r.Op == CountDistinct || r.Op == Distinct || r.Op == Durations
	}
	if p.histogram && s.Untimed && !slices.ContainsFunc(s.Reducers, needsItems) {
		p.histogram, p.ranked = false, true
	}
	p.tests = make([]selector.Selector, len(s.Operands))
	for i, o := range s.Operands {
		if o.Field == "" {
			var err error
			if p.tests[i], err = selector.Parse(o.Selector); err != nil {
				return nil, err
			}
		}
	}
	return p, nil
}

// need notes what a reducer takes, and reports whether it is sound and suits those before it.
func (p *Plan) need(r Reducer) (ok bool) {
	if r.Op.ranks() {
		p.histogram = true
		return p.Untimed || !p.Previous
	}
	switch r.Op {
	case Increase, Rises:
		ok, p.area = (p.area == "" || p.area == r.Op) && !p.Previous, r.Op
		return ok
	case Spread:
		p.Functions |= chart.SetOf(chart.Min, chart.Max)
	case Stddev:
		p.Functions, p.squares = p.Functions|chart.SetOf(chart.Sum), true
	case MeanAngle:
		p.angles = true
	case Durations:
		p.histogram = true
		return p.Previous && len(p.Reducers) == 1
	case coverage:
		return p.Previous
	case Cuts:
		p.kept = Reducer{Op: Earliest, Arg: math.MaxInt32}
		return !p.Previous && len(p.Reducers) == 1
	case Integral, weightedMean:
		if p.Previous {
			return r.Op == weightedMean
		}
		ok = (p.area == "" || p.area == r.Op) && (r.Op != Integral || r.Arg >= 1 && r.Arg < math.MaxInt64)
		p.Functions, p.area = p.Functions|chart.SetOf(chart.Sum, chart.Last), r.Op
		return ok
	case Mode, CountDistinct, Distinct:
		p.histogram = true
	case Top, Bottom, Earliest, Latest:
		ok, p.kept = p.kept.Op == "" && r.Arg >= 1 && r.Arg <= math.MaxInt32, r
		return ok
	default:
		f, known := chart.ParseFunction(string(r.Op))
		p.Functions |= chart.SetOf(f)
		return known
	}
	return true
}

// Stored reports whether stored summaries have all that is needed, so that few raw points must be read.
func (p *Plan) Stored() bool { return len(p.Where) == 0 && p.summable() }

// summable reports whether a cell has no more than a stored summary does.
func (p *Plan) summable() bool {
	return !p.squares && !p.angles && p.area == "" && !p.histogram && !p.ranked && p.kept.Op == "" && !p.Carries()
}

// Carries reports whether a stretch depends on the points before it, as values hold from there. Tests of text go the same way.
func (p *Plan) Carries() bool {
	return p.Previous || p.Binned() || slices.ContainsFunc(p.Operands, func(o Operand) bool { return o.Previous || o.Text.Op != "" })
}

// Binned reports whether the plan has Bins.
func (p *Plan) Binned() bool { return p.Bins.Of != "" }

// TakesPoints reports whether any result is about points, and not only about the values that hold.
func (p *Plan) TakesPoints() bool { return p.Reducers[0].Op != Durations }

// rises reports whether a cell's area is a sum of rises, and its span their number.
func (p *Plan) rises() bool { return p.area == Increase || p.area == Rises }

// hasArea reports whether a cell has an area and a span.
func (p *Plan) hasArea() bool { return p.area != "" || p.Previous && p.TakesPoints() }

// Ordered reports whether the parts of a series must not interleave in time.
func (p *Plan) Ordered() bool { return p.area != "" || p.settles || p.FindsCuts() }

// FindsCuts reports whether the plan is that of Cuts.
func (p *Plan) FindsCuts() bool { return p.Reducers[0].Op == Cuts }

// DrawsLines reports whether a result depends on the straight lines between a series' points.
func (p *Plan) DrawsLines() bool { return p.area != "" && !p.rises() || p.FindsCuts() }

// CutsLines reports whether a Folder must be told where those are cut.
func (p *Plan) CutsLines() bool { return p.DrawsLines() && !p.Uncut }

// CutsRises reports whether a rise counts only under a condition that names another series than the counter. See rises.go.
func (p *Plan) CutsRises() bool { return p.area == Increase && !p.UncutRises }

// Bridges reports whether a line counts in the windows that it only passes through. For a mean that is so only where other
// series of its group have points.
func (p *Plan) Bridges() bool {
	return !p.Single() && (p.area == Integral || p.area == weightedMean && !p.Apart)
}

// Totals reports whether a result would be wrong if one device's points were divided among several series.
func (p *Plan) Totals() bool {
	return p.DrawsLines() || p.area == Increase || slices.Contains(p.Reducers, Reducer{Op: weightedMean}) || p.HasCoverage()
}

// Merges reports whether such a result adds up several series.
func (p *Plan) Merges() bool { return p.Totals() && !p.Apart && !p.FindsCuts() }

// EndsAtText reports whether a field's text ends what its numbers add to a total, and the reverse.
func (p *Plan) EndsAtText() bool { return !p.rises() }

// LineHold returns the hold that limits the lines of a field with some stored hold, or zero if none does.
// A counter goes on counting through an outage, so its rises have none.
func (p *Plan) LineHold(stored int64) int64 {
	if hold := cmp.Or(p.Hold, stored); hold != cluster.HoldForever && !p.rises() {
		return hold
	}
	return 0
}

// Settles reports whether it pays to know which groups have one series.
func (p *Plan) Settles() bool { return p.settles }

// Folds reports whether series of a name are folded, and are not just operands.
func (p *Plan) Folds(name string) bool { return len(p.Fields) == 0 || slices.Contains(p.Fields, name) }

// Grouper returns a function that gives the group of one series after another.
func (p *Plan) Grouper() func(series.Series) series.Series {
	if p.Apart {
		return chart.Reduction{}.Reducer()
	}
	return chart.Reduction{Keep: p.By, Others: chart.DropOthers}.Reducer()
}

// Tests returns a bit for each operand whose selector matches a series.
func (p *Plan) Tests(s series.Series) (bits uint32) {
	for i, o := range p.Operands {
		if o.Field == "" && p.tests[i].Matches(s) {
			bits |= 1 << i
		}
	}
	return bits
}
