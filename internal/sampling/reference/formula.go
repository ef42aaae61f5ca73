package reference

import (
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
)

// Formula defines a derived series by plain functions of its inputs' values. One that holds none is NaN.
type Formula struct {
	Named int // the first so many inputs are those that Expr names
	Expr  func(in []float64) float64
	Where func(in []float64) bool // may be nil
	Hold  int64
	Holds map[int]int64 // of some inputs, in place of Hold
}

// Steps is a value that changes only at some ascending times. NaN stands for none.
type Steps struct {
	T []int64
	V []float64
	// Renewed has the ascending times from which a hold counts.
	Renewed []int64
}

func (s *Steps) at(t, hold int64) (v float64, holds bool) {
	i, k := lastUpTo(s.T, t), lastUpTo(s.Renewed, t)
	if i < 0 || k < 0 || hold > 0 && uint64(t-s.Renewed[k]) >= uint64(hold) {
		return 0, false
	}
	return s.V[i], !math.IsNaN(s.V[i])
}

func isFinite(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }

// moment is what the inputs have at a time.
type moment struct {
	t           int64
	values      []float64
	named, kept bool // an input of Expr has a point there, and one that has not expired
}

// moments yields one for each time at which an input may change.
func (f Formula) moments(inputs []Signal) func(yield func(moment) bool) {
	return func(yield func(moment) bool) {
		var times []int64
		for i, in := range inputs {
			times = append(times, in.changes(cmp.Or(f.Holds[i], f.Hold))...)
		}
		slices.Sort(times)
		values := make([]float64, len(inputs))
		for _, t := range slices.Compact(times) {
			m := moment{t: t, values: values}
			for i, in := range inputs {
				var holds bool
				if values[i], holds = in.At(t, cmp.Or(f.Holds[i], f.Hold)); !holds {
					values[i] = math.NaN()
				}
				if _, has := slices.BinarySearch(in.T, t); has && i < f.Named {
					m.named, m.kept = true, m.kept || !slices.Contains(in.Expired, t)
				}
			}
			if !yield(m) {
				return
			}
		}
	}
}

func (s *Signal) addPoint(m moment, v float64) {
	if s.T, s.V = append(s.T, m.t), append(s.V, v); !m.kept {
		s.Expired = append(s.Expired, m.t)
	}
}

// Derive returns the series. It holds a value wherever those that hold then give a finite result and a true condition.
func (f Formula) Derive(inputs ...Signal) Signal {
	out := Signal{Steps: new(Steps)}
	for m := range f.moments(inputs) {
		v := f.Expr(m.values)
		if !isFinite(v) || !slices.ContainsFunc(m.values[:f.Named], isFinite) || f.Where != nil && !f.Where(m.values) {
			v = math.NaN()
		}
		if out.Steps.T, out.Steps.V = append(out.Steps.T, m.t), append(out.Steps.V, v); !m.named {
			continue
		}
		if out.Steps.Renewed = append(out.Steps.Renewed, m.t); isFinite(v) {
			out.addPoint(m, v)
		}
	}
	return out
}

// DeriveBeforeVersion8 is Derive in a cluster that still has the version of release 0.7.0. There a value needs all inputs,
// begins only at a point, and outlasts a result that is not finite.
func (f Formula) DeriveBeforeVersion8(inputs ...Signal) (out Signal) {
	for m := range f.moments(inputs) {
		if slices.ContainsFunc(m.values, math.IsNaN) || f.Where != nil && !f.Where(m.values) {
			out.Stops = append(out.Stops, m.t)
		} else if v := f.Expr(m.values); m.named && isFinite(v) {
			out.addPoint(m, v)
		}
	}
	return out
}

// Line returns the line through the points in [start, end). It joins two only if a value holds for all the time between them.
func (s Signal) Line(start, end, hold int64) (l Line) {
	kept := s.Points()
	l.T, l.V = Clip(kept.T, kept.V, start, end)
	changes := s.changes(hold)
	slices.Sort(changes)
	for _, t := range changes {
		if _, holds := s.At(t, hold); !holds {
			l.Ends = append(l.Ends, t)
		}
	}
	return l
}

// Rises returns what a counter's readings in [start, end) add to each window, by its start. A rise counts in the window of the
// later reading, if the condition holds a value from the earlier one up to there. A nil condition always does.
func (s Signal) Rises(windows chart.Windows, start, end int64, condition *Signal) map[int64]*big.Rat {
	kept, rises := s.Points(), map[int64]*big.Rat{}
	t, v := Clip(kept.T, kept.V, start, end)
	var met []State
	if condition != nil {
		met = condition.States(start, end, 0, 0)
	}
	for i := 1; i < len(t); i++ {
		for len(met) > 0 && met[0].End < t[i] {
			met = met[1:]
		}
		if v[i] < v[i-1] || condition != nil && (len(met) == 0 || met[0].Start > t[i-1]) {
			continue
		}
		window, _ := windows.Of(t[i])
		rise := new(big.Rat).Sub(new(big.Rat).SetFloat64(v[i]), new(big.Rat).SetFloat64(v[i-1]))
		rises[window] = rise.Add(rise, cmp.Or(rises[window], new(big.Rat)))
	}
	return rises
}
