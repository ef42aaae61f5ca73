package plan

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// points is one input of one group. NaN stands for null.
type points struct {
	t []int64
	v []float64
}

// FillOption is a way to fill.
type FillOption uint8

// The ways. FillNone leaves the window out.
const (
	FillNull FillOption = iota
	FillNone
	FillNumber
	FillPrevious
	FillLinear
)

// Filling is what a statement puts where a window has no points.
type Filling struct {
	Option FillOption
	Number float64 // NaN but for fill(number)
}

// windowStarts returns the start of each window that [first, last] reaches into.
func windowStarts(w *chart.Windows, first, last int64) []int64 {
	start, end := w.Of(first)
	starts := []int64{start}
	for end < last {
		start, end = w.Of(end + 1)
		starts = append(starts, start)
	}
	return starts
}

// at returns the values at some times, which go in the points' direction. Other times get the default.
func (p points) at(times []int64, descending bool, absent float64) []float64 {
	values := slices.Repeat([]float64{absent}, len(times))
	k := 0
	for i, t := range times {
		for k < len(p.t) && p.t[k] != t && p.t[k] < t != descending {
			k++
		}
		if k < len(p.t) && p.t[k] == t {
			values[i] = p.v[k]
			k++
		}
	}
	return values
}

// from drops the filled windows before a start, where a subquery's early row has brought them. It keeps those that were found.
func (p points) from(start int64, found points, descending bool) points {
	if min(p.t[0], p.t[len(p.t)-1]) >= start {
		return p
	}
	kept, values := points{}, found.at(p.t, descending, math.NaN())
	for i, t := range p.t {
		if t >= start || !math.IsNaN(values[i]) {
			kept.t, kept.v = append(kept.t, t), append(kept.v, p.v[i])
		}
	}
	return kept
}

// unite returns the times of all inputs in their direction, each as often as any one input has it.
func unite(all []points, descending bool) (times []int64) {
	for _, p := range all {
		if slices.Equal(times, p.t) {
			continue
		}
		a, b := times, p.t
		for times = make([]int64, 0, max(len(a), len(b))); len(a) > 0 && len(b) > 0; {
			switch {
			case a[0] == b[0]:
				times, a, b = append(times, a[0]), a[1:], b[1:]
			case a[0] < b[0] != descending:
				times, a = append(times, a[0]), a[1:]
			default:
				times, b = append(times, b[0]), b[1:]
			}
		}
		times = append(append(times, a...), b...)
	}
	return times
}

// apply fills the nulls of an input, which has a value for each window. A count is 0 there, and integers stay whole numbers.
func (f Filling) apply(v []float64, counts, integers bool) {
	before := -1
	for i := range v {
		switch {
		case !math.IsNaN(v[i]):
			for k := before + 1; k < i && before >= 0 && f.Option == FillLinear; k++ {
				slope := (v[i] - v[before]) / float64(i-before)
				v[k] = whole(float64(slope*float64(k-before))+v[before], integers) // the conversion forbids a fused multiply-add
			}
			before = i
		case f.Option == FillPrevious && before >= 0:
			v[i] = v[before]
		case f.Option == FillNull && counts:
			v[i] = 0
		default:
			v[i] = whole(f.Number, integers)
		}
	}
}

func whole(v float64, integer bool) float64 {
	if integer {
		return math.Trunc(v) + 0 // not -0
	}
	return v
}

// of returns the filling of an input. Text takes no number, and has nothing between two values.
func (f Filling) of(in *Input) Filling {
	if in.GivesText() && (f.Option == FillNumber || f.Option == FillLinear) {
		return Filling{FillNull, math.NaN()}
	}
	return f
}
