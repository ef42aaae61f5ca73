package derived

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// A value outlasts its point's expiry, so raw points are not all that a snapshot has. States that hold for a nanosecond show
// each time that has a value. Those that have no raw point are spared.

// ErrSparedZero means that a question cannot be judged, since states show -0 as 0.
var ErrSparedZero = errors.New("a spared value is a zero of unknown sign")

// ErrWrongSpared means that the snapshot spares what it must not.
var ErrWrongSpared = errors.New("wrong spared value")

// Relaxing is what a cut-off that has gone back allows. The zero value is for one that has only gone forward.
type Relaxing struct {
	More int // how many spared values a series may have besides one
	// MayEnd, unless it is nil, reports whether lost points in the kept time can end a series' value of some time at a later one.
	MayEnd func(s series.Series, value, end int64) bool
}

// LearnSpared finds the numbers that the question's fields have spared before a time, and where lost points end values.
// ask must go to the snapshot of the raw points.
func (q *Question) LearnSpared(raw []chart.Line, before int64, relaxing Relaxing, ask func(*Question) (Answer, error)) error {
	q.Spared, q.stops = map[series.Series][]chart.Point{}, map[series.Series][]int64{}
	points := signalsOf(raw)
	for _, field := range slices.Compact(slices.Sorted(slices.Values(q.Fields[:]))) {
		probe := Question{Kind: States, Stored: true, Devices: q.Devices, Fields: [3]string{field}, Start: math.MinInt64, End: before, Hold: 1}
		states, err := ask(&probe)
		if err != nil {
			return err
		}
		for _, s := range slices.SortedFunc(maps.Keys(states), series.Compare) {
			if err := q.learnSparedOf(s, states[s], points[s].T, min(1+relaxing.More, retention.MaxValues)); err != nil {
				return err
			}
		}
		if relaxing.MayEnd == nil {
			continue
		}
		probe.Hold = cluster.HoldForever
		if states, err = ask(&probe); err != nil {
			return err
		}
		values := q.signals(raw)
		for _, s := range slices.SortedFunc(maps.Keys(states), series.Compare) {
			if err := q.learnStopsOf(s, states[s], values[s].T, before, relaxing); err != nil {
				return err
			}
		}
	}
	return nil
}

func (q *Question) learnSparedOf(s series.Series, states map[string][]int64, points []int64, most int) error {
	for i, start := range states["start"] {
		for t := start; t < states["end"][i]; t++ {
			if _, isPoint := slices.BinarySearch(points, t); isPoint {
				continue
			}
			spared := chart.Point{T: t, V: math.Float64frombits(uint64(states["v"][i]))}
			if q.Spared[s] = append(q.Spared[s], spared); len(q.Spared[s]) > most {
				return fmt.Errorf("%w: %v has %v, and may have only %d", ErrWrongSpared, s, q.Spared[s], most)
			}
			if spared.V == 0 {
				return ErrSparedZero
			}
		}
	}
	return nil
}

// learnStopsOf takes states with no hold, so one that ends where no other begins was ended by a lost point.
func (q *Question) learnStopsOf(s series.Series, states map[string][]int64, values []int64, before int64, relaxing Relaxing) error {
	for _, end := range states["end"] {
		if _, goesOn := slices.BinarySearch(states["start"], end); goesOn || end == before {
			continue
		}
		next, _ := slices.BinarySearch(values, end)
		if next == 0 || !relaxing.MayEnd(s, values[next-1], end) {
			return fmt.Errorf("%w: a value of %v ends at %d, where no lost point can end it", ErrWrongSpared, s, end)
		}
		q.stops[s] = append(q.stops[s], end)
	}
	return nil
}

// signals returns those of some raw points and the spared values.
func (q *Question) signals(raw []chart.Line) signals {
	all := signalsOf(raw)
	for name, values := range q.Spared {
		s := all[name]
		s.T, s.V = slices.Clone(s.T), slices.Clone(s.V)
		for _, spared := range values {
			at, _ := slices.BinarySearch(s.T, spared.T)
			s.T, s.V, s.Expired = slices.Insert(s.T, at, spared.T), slices.Insert(s.V, at, spared.V), append(s.Expired, spared.T)
		}
		all[name] = s
	}
	for name, stops := range q.stops {
		s := all[name]
		s.Stops = slices.Sorted(slices.Values(slices.Concat(s.Stops, stops)))
		all[name] = s
	}
	return all
}
