package derived

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// A value outlasts its point's expiry, so raw points are not all that a snapshot has. States that hold for a nanosecond show
// each time that has a value. Those that have no raw point are spared.

// ErrSparedZero means that a question cannot be judged, since states show -0 as 0.
var ErrSparedZero = errors.New("a spared value is a zero of unknown sign")

// ErrWrongSpared means that the snapshot spares what it must not.
var ErrWrongSpared = errors.New("wrong spared value")

// LearnSpared finds the numbers that the question's fields have spared before a time. ask must go to the snapshot of the raw points.
func (q *Question) LearnSpared(raw []chart.Line, before int64, ask func(*Question) (Answer, error)) error {
	q.Spared, q.stops = map[series.Series]chart.Point{}, map[series.Series]int64{}
	all := signalsOf(raw)
	for _, field := range slices.Compact(slices.Sorted(slices.Values(q.Fields[:]))) {
		states, err := ask(&Question{
			Kind: States, Stored: true, Devices: q.Devices, Fields: [3]string{field}, Start: math.MinInt64, End: before, Hold: 1,
		})
		if err != nil {
			return err
		}
		for _, s := range slices.SortedFunc(maps.Keys(states), series.Compare) {
			if err := q.learnSparedOf(s, states[s], all[s].T); err != nil {
				return err
			}
			if err := q.learnStopOf(s, field, all[s].T, ask); err != nil {
				return err
			}
		}
	}
	return nil
}

func (q *Question) learnSparedOf(s series.Series, states map[string][]int64, points []int64) error {
	for i, start := range states["start"] {
		for t := start; t < states["end"][i]; t++ {
			if _, isPoint := slices.BinarySearch(points, t); isPoint {
				continue
			}
			if other, has := q.Spared[s]; has {
				return fmt.Errorf("%w: %v has one at %d and another at %d", ErrWrongSpared, s, other.T, t)
			}
			q.Spared[s] = chart.Point{T: t, V: math.Float64frombits(uint64(states["v"][i]))}
			if q.Spared[s].V == 0 {
				return ErrSparedZero
			}
		}
	}
	return nil
}

// learnStopOf is for points that were stored before a spared value, once a longer rule had made room. The last of them
// holds no value if it lies among expired ones, which is the open bug rename_to_longer_retention_keeps_ended_value. No other may end so.
func (q *Question) learnStopOf(s series.Series, field string, points []int64, ask func(*Question) (Answer, error)) error {
	spared, has := q.Spared[s]
	earlier, _ := slices.BinarySearch(points, spared.T)
	if !has || earlier == 0 {
		return nil
	}
	last := points[earlier-1]
	states, err := ask(&Question{Kind: States, Stored: true, Devices: q.Devices, Fields: [3]string{field}, Start: last, End: spared.T, Hold: spared.T - last})
	if err == nil && spared.T > last+1 && slices.Equal(states[s]["end"], []int64{last + 1}) {
		q.stops[s] = last + 1
	}
	return err
}

// signals returns those of some raw points and the spared values.
func (q *Question) signals(raw []chart.Line) signals {
	all := signalsOf(raw)
	for name, spared := range q.Spared {
		s := all[name]
		at, _ := slices.BinarySearch(s.T, spared.T)
		s.T, s.V = slices.Insert(slices.Clone(s.T), at, spared.T), slices.Insert(slices.Clone(s.V), at, spared.V)
		s.Expired = []int64{spared.T}
		if stop, has := q.stops[name]; has {
			s.Stops = slices.Sorted(slices.Values(append(slices.Clone(s.Stops), stop)))
		}
		all[name] = s
	}
	return all
}
