package derived

import (
	"cmp"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// Words are the strings that the text among raw points may have. A point's value is its string's code.
var Words = []string{"RUN", "Bad", ""}

// NewHeld is New for raw points that include text, in a cluster that has stored some holds.
func NewHeld(rng *rand.Rand, devices string, raw []chart.Line, stored *cluster.Metadata) (*Question, bool) {
	numbers := slices.DeleteFunc(slices.Clone(raw), func(l chart.Line) bool { return l.Series != l.Series.Numbers() })
	q, ok := New(rng, devices, numbers)
	if !ok {
		return nil, false
	}
	someHold := func() int64 {
		other, _ := New(rng, devices, numbers)
		return oneOf(rng, 0, other.Hold, other.InputHold, cluster.HoldForever)
	}
	q.Metadata, q.Hold, q.InputHold = stored, someHold(), someHold()
	if rng.IntN(3) == 0 {
		q.Recipe, q.With = numberRecipes+rng.IntN(len(recipes)-numberRecipes), series.Series{}
	}
	q.OwnHolds = map[string]int64{}
	for _, name := range q.Names() {
		if hold := someHold(); hold != 0 && rng.IntN(2) == 0 {
			q.OwnHolds[name] = hold
		}
	}
	if q.Stored {
		q.Kinds = oneOf(rng, series.OnlyNumbers, series.OnlyText, series.NumbersAndText)
	}
	q.Coverage = q.Kind == Held
	q.Merged = q.Coverage && rng.IntN(3) == 0
	return q, true
}

// fleetShares has, for each name, the windows of every series in which a value holds or that has a point.
type fleetShares map[string][][]reference.HeldWindow

// addCoverage adds the mean of each name's shares.
func (a Answer) addCoverage(fleet fleetShares) {
	for name, members := range fleet {
		sums := map[int64]*big.Rat{}
		for _, w := range slices.Concat(members...) {
			sums[w.T] = new(big.Rat).Add(cmp.Or(sums[w.T], new(big.Rat)), w.Share)
		}
		for _, t := range slices.Sorted(maps.Keys(sums)) {
			mean, _ := sums[t].Quo(sums[t], big.NewRat(int64(len(members)), 1)).Float64()
			a.add(series.Series{Name: name}, "t", t)
			a.addValues(series.Series{Name: name}, "coverage", mean)
		}
	}
}

// signals has each stored series' points, and the times at which another series ends its value.
type signals map[series.Series]reference.Signal

func signalsOf(raw []chart.Line) signals {
	all := signals{}
	for _, l := range raw {
		if len(l.T) == 0 {
			continue
		}
		var stops []int64
		for _, other := range raw {
			if other.Series == l.Series || other.Series.Numbers() != l.Series.Numbers() {
				continue
			}
			isNumbers := other.Series == other.Series.Numbers()
			for _, t := range other.T {
				if _, tie := slices.BinarySearch(l.T, t); !tie || isNumbers {
					stops = append(stops, t)
				}
			}
		}
		slices.Sort(stops)
		all[l.Series] = reference.Signal{T: l.T, V: l.V, Stops: stops}
	}
	return all
}

// isRun returns the result of comparing text with the first of the Words.
func isRun(text reference.Signal) reference.Signal {
	text.V = slices.Clone(text.V)
	for i, code := range text.V {
		text.V[i] = truth(code == spell.Code(Words[0]))
	}
	return text
}

// firstHold returns the first of some holds that is stated, as package reference takes it.
func firstHold(holds ...int64) int64 {
	if hold := cmp.Or(holds...); hold != cluster.HoldForever {
		return hold
	}
	return 0
}

func (q *Question) fieldHold(name string) int64 { return q.Metadata.Field(name).Hold }
