package chart

import (
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/formula"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Function is something to know about the points of a window.
type Function uint8

// The functions, in the order of an answer's columns. Those from Min to Last select a stored point.
const (
	Count Function = iota
	Sum
	Mean
	Min
	Max
	First
	Last
	TimeWeightedMean
	Increase
	Coverage
	P5
	P10
	P25
	Median
	P75
	P90
	P95
	Stddev
	MeanAngle
	Energy
	numFunctions
)

var functionNames = [numFunctions]string{
	"count", "sum", "mean", "min", "max", "first", "last", "time_weighted_mean", "increase", "coverage",
	"p5", "p10", "p25", "median", "p75", "p90", "p95", "stddev", "mean_angle", "energy",
}

func (f Function) String() string { return functionNames[f] }

// Selects reports whether the function's result is a stored point, and so has a time.
func (f Function) Selects() bool { return f >= Min && f <= Last }

// ParseFunction undoes String.
func ParseFunction(name string) (Function, bool) {
	i := slices.Index(functionNames[:], name)
	return Function(i), i >= 0
}

// Functions is a set.
type Functions uint32

// AllFunctions has every function that stored summaries answer.
const AllFunctions Functions = 1<<TimeWeightedMean - 1

// Ranks has those that go by the order of the values.
const Ranks Functions = 1<<Stddev - 1<<P5

// AcrossSeries has those that can follow AggregateRequest.Each.
const AcrossSeries = Ranks | (1<<First - 1) | 1<<Stddev | 1<<MeanAngle

// SetOf returns the set of some functions.
func SetOf(some ...Function) (set Functions) {
	for _, f := range some {
		set |= 1 << f
	}
	return set
}

// Has reports whether f is in the set.
func (s Functions) Has(f Function) bool { return s>>f&1 != 0 }

// Adds reports whether the set needs the sum of the values.
func (s Functions) Adds() bool { return s.Has(Sum) || s.Has(Mean) }

// All yields the set's functions in order.
func (s Functions) All() iter.Seq[Function] {
	return func(yield func(Function) bool) {
		for f := range numFunctions {
			if s.Has(f) && !yield(f) {
				return
			}
		}
	}
}

// String lists their names.
func (s Functions) String() string {
	var names []string
	for f := range s.All() {
		names = append(names, f.String())
	}
	return strings.Join(names, ", ")
}

// Windows divides time. Its zero value is one window.
type Windows struct {
	Every, Offset int64   // windows begin at Offset + k*Every, where 0 <= Offset < Every
	Edges         []int64 // or else at these ascending times, which suits a calendar
}

// Single reports whether all time is one window.
func (w *Windows) Single() bool { return w.Every == 0 && len(w.Edges) == 0 }

// Of returns the first and last time of the window that holds t, as far as int64 reaches.
func (w *Windows) Of(t int64) (first, last int64) {
	first, last = math.MinInt64, math.MaxInt64
	if w.Every == 0 {
		i := w.edgesUpTo(t)
		if i > 0 {
			first = w.Edges[i-1]
		}
		if i < len(w.Edges) {
			last = w.Edges[i] - 1
		}
		return first, last
	}
	past := t % w.Every
	past += w.Every & (past >> 63)
	past -= w.Offset
	past += w.Every & (past >> 63)
	if t-past <= t {
		first = t - past
	}
	if left := w.Every - 1 - past; t+left >= t {
		last = t + left
	}
	return first, last
}

func (w *Windows) edgesUpTo(t int64) int {
	i, found := slices.BinarySearch(w.Edges, t)
	if found {
		i++
	}
	return i
}

// Touched returns how many windows [first, last] reaches into, or limit if that is fewer.
func (w *Windows) Touched(first, last, limit int64) int64 {
	if w.Every == 0 {
		return min(int64(w.edgesUpTo(last)-w.edgesUpTo(first))+1, limit)
	}
	_, end := w.Of(first)
	if end >= last {
		return min(1, limit)
	}
	return min(int64(min(uint64(last-end-1)/uint64(w.Every), math.MaxInt64-2))+2, limit)
}

// Aggregation says what to work out for each series.
type Aggregation struct {
	Windows
	Functions Functions
}

// OnlyEnds reports whether no point matters but the first and last of the range.
func (a *Aggregation) OnlyEnds() bool { return a.Single() && a.Functions&^SetOf(First, Last) == 0 }

// WindowBytes returns what a window takes in a Table, and about that between nodes.
func (a *Aggregation) WindowBytes() int64 {
	size := int64(8)
	for f := range a.Functions.All() {
		size += 8
		if f.Selects() {
			size += 8
		}
	}
	return size
}

// AggregateRequest asks for the aggregates of each series in a Scope.
type AggregateRequest struct {
	Scope
	Aggregation
	// Grouped merges the series that share their name and the labels By.
	Grouped bool
	By      []string
	// Each, if not empty, is one function that turns each series into a point for each window. The groups are then of those.
	Each Functions
	Holding
	Bins Bins // in place of Windows
	// Where, if not empty, keeps the points at whose device and time it holds of the Inputs. Only the series named in Fields are
	// then aggregated, and the scope must bring the Inputs too.
	Where  formula.Formula
	Inputs []Input
	Fields []string
}

// Point is a stored point.
type Point struct {
	T int64
	V float64
}

// Window is what is known of the points in one window.
type Window struct {
	T       int64 // its start, or the range's if that is later
	Count   int64
	Results [numFunctions]Point // Sum and Mean have no time, and a Sum beyond float64 is infinite
}

// Merge adds the count and the selected points of the same window in another piece or series. Where two
// series share the first or last time, the greater value wins.
func (w *Window) Merge(o *Window) {
	w.Count += o.Count
	for f := Min; f <= Last; f++ {
		if a, b := w.Results[f], o.Results[f]; w.Count == o.Count || f.Prefers(b, a) {
			w.Results[f] = b
		}
	}
}

// Prefers reports whether a function that Selects takes one point rather than another. The order is total: 0 goes before -0.
func (f Function) Prefers(a, to Point) bool {
	if a == to {
		return math.Signbit(to.V)
	}
	if f == Min || f == Max {
		return a.V == to.V && a.T < to.T || a.V != to.V && a.V < to.V == (f == Min)
	}
	return a.T == to.T && a.V > to.V || a.T != to.T && a.T < to.T == (f == First)
}

// Table is windows in columns. Only those of its Aggregation's functions are filled.
type Table struct {
	T, Count []int64
	Values   [numFunctions][]float64
	Times    [numFunctions][]int64
}

// Grow makes room for so many more windows.
func (t *Table) Grow(functions Functions, n int) {
	t.T = slices.Grow(t.T, n)
	for f := range functions.All() {
		if f == Count {
			t.Count = slices.Grow(t.Count, n)
			continue
		}
		t.Values[f] = slices.Grow(t.Values[f], n)
		if f.Selects() {
			t.Times[f] = slices.Grow(t.Times[f], n)
		}
	}
}

// Append adds a window.
func (t *Table) Append(functions Functions, w *Window) {
	t.T = append(t.T, w.T)
	for f := range functions.All() {
		if f == Count {
			t.Count = append(t.Count, w.Count)
			continue
		}
		t.Values[f] = append(t.Values[f], w.Results[f].V)
		if f.Selects() {
			t.Times[f] = append(t.Times[f], w.Results[f].T)
		}
	}
}

// At returns window i. Its Count is 1 if the table has none.
func (t *Table) At(functions Functions, i int) Window {
	w := Window{T: t.T[i], Count: 1}
	for f := range functions.All() {
		if f == Count {
			w.Count = t.Count[i]
			continue
		}
		w.Results[f].V = t.Values[f][i]
		if f.Selects() {
			w.Results[f].T = t.Times[f][i]
		}
	}
	return w
}

// Row is a series, and its windows [From, To) of a Table, in time order.
type Row struct {
	Series   series.Series
	From, To int32
}

// Aggregates answers an AggregateRequest. All series share one Table, as there may be very many with one window each.
type Aggregates struct {
	Snapshot   string
	Start, End int64
	Functions  Functions
	WithText   bool        // its tables have columns for text, even if no row is
	Binned     bool        // T has the numbers of bins
	Rows       []Row       // sorted by series.Compare
	Strings    *spell.Book // of the values of the rows of text
	Table
	Cost Cost
	// Release must be called once the answer is sent. It frees its budget.
	Release func()
}

// SuitText reports whether a series of text has them all.
func (s Functions) SuitText() bool { return s&^SetOf(Count, First, Last, Coverage) == 0 }

// ShowKind reports whether their results tell a row of text from one of numbers. A window may have a coverage and no point.
func (s Functions) ShowKind() bool { return s&SetOf(First, Last) != 0 && !s.Has(Coverage) }

// GivesText reports whether the function's values are strings in a row of text. Its others are numbers there too.
func (f Function) GivesText() bool { return f == First || f == Last }
