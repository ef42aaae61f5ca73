package reference

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"
	"strconv"

	"github.com/shardline/shardline/internal/model/chart"
)

// Signal is a series whose values hold.
type Signal struct {
	T []int64
	V []float64
	// Stops has the ascending times at which no value may hold.
	Stops []int64
	// Expired has those of T whose values hold, but are no points.
	Expired []int64
	// Steps, if not nil, has the values that hold, in place of the points and the Stops.
	Steps *Steps
}

// Points returns the series without what has expired.
func (s Signal) Points() (kept Signal) {
	for i, t := range s.T {
		if !slices.Contains(s.Expired, t) {
			kept.T, kept.V = append(kept.T, t), append(kept.V, s.V[i])
		}
	}
	return kept
}

// At returns the value that holds at a time. A hold of zero is no limit.
func (s Signal) At(t, hold int64) (v float64, holds bool) {
	if s.Steps != nil {
		return s.Steps.at(t, hold)
	}
	i := lastUpTo(s.T, t)
	if i < 0 || hold > 0 && uint64(t-s.T[i]) >= uint64(hold) {
		return 0, false
	}
	k, _ := slices.BinarySearch(s.Stops, s.T[i])
	return s.V[i], k == len(s.Stops) || s.Stops[k] > t
}

// lastUpTo returns the place of the last of some ascending times that is not after t, or -1.
func lastUpTo(times []int64, t int64) int {
	return sort.Search(len(times), func(i int) bool { return times[i] > t }) - 1
}

// changes returns, in no order, the times at which At may give something else than just before.
func (s Signal) changes(hold int64) []int64 {
	times, renewed := slices.Concat(s.T, s.Stops), s.T
	if s.Steps != nil {
		times, renewed = slices.Clone(s.Steps.T), s.Steps.Renewed
	}
	for _, t := range renewed {
		if t+hold > t {
			times = append(times, t+hold)
		}
	}
	return times
}

// State is a value that holds in [Start, End).
type State struct {
	Start, End int64
	V          float64
}

// States returns the longest spans of [start, end) in which one value holds, without those shorter than minLength.
func (s Signal) States(start, end, hold, minLength int64) (states []State) {
	times := slices.DeleteFunc(append(s.changes(hold), start, end), func(t int64) bool { return t < start || t > end })
	slices.Sort(times)
	times = slices.Compact(times)
	for i, t := range times[:len(times)-1] {
		v, holds := s.At(t, hold)
		if n := len(states) - 1; holds && n >= 0 && states[n].End == t && states[n].V == v {
			states[n].End = times[i+1]
		} else if holds {
			states = append(states, State{t, times[i+1], v})
		}
	}
	return slices.DeleteFunc(states, func(s State) bool { return uint64(s.End-s.Start) < uint64(minLength) })
}

// HeldWindow is a window in which some value holds, or that has a point.
type HeldWindow struct {
	chart.Window                   // if it has no points, the results that need one are infinite
	Durations    map[float64]int64 // of each value
	Share        *big.Rat          // of the window, in which one holds
}

// HeldWindows is Aggregate for held values.
func (s Signal) HeldWindows(start, end, every, hold int64) (windows []HeldWindow) {
	var area, span *big.Rat
	var unheld []chart.Window
	kept := s.Points()
	points := Aggregate(kept.T, kept.V, start, end, every)
	for _, state := range s.States(start, end, hold, 0) {
		for from := state.Start; from < state.End; {
			first, to := start, state.End
			if every > 0 {
				past := new(big.Int).Mod(big.NewInt(from), big.NewInt(every)).Uint64()
				first, to = from-int64(min(past, uint64(from-start))), windowEnd(from, to, every)
			}
			if len(windows) == 0 || windows[len(windows)-1].T != first {
				w := emptyWindow(first)
				for len(points) > 0 && points[0].T < first {
					unheld, points = append(unheld, points[0]), points[1:]
				}
				if len(points) > 0 && points[0].T == first {
					w, points = points[0], points[1:]
				}
				windows, area, span = append(windows, HeldWindow{Window: w, Durations: map[float64]int64{}}), new(big.Rat), new(big.Rat)
			}
			w, nanos := &windows[len(windows)-1], new(big.Rat).SetInt(difference(to, from))
			span.Add(span, nanos)
			area.Add(area, nanos.Mul(nanos, new(big.Rat).SetFloat64(state.V)))
			w.Results[chart.TimeWeightedMean].V, _ = new(big.Rat).Quo(area, span).Float64()
			w.Durations[state.V] += to - from
			w.Share = new(big.Rat).Quo(span, new(big.Rat).SetInt(difference(windowEnd(first, end, every), first)))
			w.Results[chart.Coverage].V, _ = w.Share.Float64()
			from = to
		}
	}
	return withUnheld(windows, slices.Concat(unheld, points))
}

// windowEnd returns that of the window of a time, cut to a range's end.
func windowEnd(t, end, every int64) int64 {
	if every == 0 {
		return end
	}
	past := new(big.Int).Mod(big.NewInt(t), big.NewInt(every)).Uint64()
	return t + int64(min(uint64(every)-past, uint64(end-t)))
}

// withUnheld adds the windows that have points, though no value holds in them.
func withUnheld(windows []HeldWindow, unheld []chart.Window) []HeldWindow {
	for _, w := range unheld {
		windows = append(windows, HeldWindow{Window: w, Share: new(big.Rat)})
	}
	slices.SortFunc(windows, func(a, b HeldWindow) int { return cmp.Compare(a.T, b.T) })
	return windows
}

func emptyWindow(start int64) chart.Window {
	w := chart.Window{T: start}
	for f := chart.Mean; f <= chart.Last; f++ {
		w.Results[f].V = math.Inf(1)
	}
	return w
}

// Edge returns the float64 nearest to k times the shortest decimal of a width.
func Edge(k int64, width float64) float64 {
	decimal, _ := new(big.Rat).SetString(strconv.FormatFloat(width, 'g', -1, 64))
	edge, _ := decimal.Mul(decimal, new(big.Rat).SetInt64(k)).Float64()
	return edge
}

// Bin returns the k for which x is at least Edge k, and below the next. It must fit 64 bits.
func Bin(x, width float64) int64 {
	if guess := math.Floor(x / width); math.Abs(guess) < 1<<53 && Edge(int64(guess), width) <= x && x < Edge(int64(guess)+1, width) {
		return int64(guess)
	}
	k := int64(math.MinInt64)
	for step := uint64(1 << 63); step > 0; step /= 2 {
		if Edge(k+int64(step), width) <= x {
			k += int64(step)
		}
	}
	return k
}

// Bins is Aggregate for the bins of another series' held values. Each window's T is its bin.
func (s Signal) Bins(of Signal, width float64, start, end, hold int64) (windows []chart.Window) {
	bins := map[int64]Signal{}
	for i, t := range s.T {
		if x, holds := of.At(t, hold); holds && start <= t && t < end {
			number := Bin(x, width)
			bins[number] = Signal{T: append(bins[number].T, t), V: append(bins[number].V, s.V[i])}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(bins)) {
		w := Aggregate(bins[number].T, bins[number].V, start, end, 0)[0]
		w.T = number
		windows = append(windows, w)
	}
	return windows
}
