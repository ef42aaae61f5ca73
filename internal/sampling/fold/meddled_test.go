package fold_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// meddled is a few devices on one clock, whose histories are erased and written again in spans of every length.
type meddled struct {
	*rand.Rand
	now    int
	ticks  [][]uint8 // of each device: bit 0 for a point on the tick, and three more for late ones after it
	jitter []bool
}

const meddledTick = 25e6

func (m *meddled) length(least, most int) int {
	return int(float64(least) * math.Pow(float64(most)/float64(least), m.Float64()))
}

func (m *meddled) span() (from, to int) {
	from = []int{m.now - m.length(4, m.now), m.IntN(m.now)}[m.IntN(3)/2]
	return from, min(m.now, from+[]int{1, m.length(1, 400), m.length(1, 1600)}[m.IntN(3)])
}

func (m *meddled) meddle(ticks []uint8) {
	from, to := m.span()
	fill := func(from, to int, late bool) {
		for k := from; k < min(to, m.now); k++ {
			if late {
				ticks[k] |= 2 << m.IntN(3)
			} else {
				ticks[k] |= 1
			}
		}
	}
	switch r := m.IntN(100); {
	case r < 20:
		for range 1 + m.IntN(20) {
			at, _ := m.span()
			at = []int{at, from}[m.IntN(2)]
			fill(at, at+1, m.IntN(4) > 0)
		}
	case r < 24:
		fill(from, from+12000, m.IntN(2) == 0)
	case r < 50:
		clear(ticks[from:to])
	case r < 75:
		clear(ticks[from:to])
		fill(from, to, false)
	case r < 85:
		clear(ticks[from:to])
		fill(from, (from+to)/2, false)
	case r < 88:
		clear(ticks[m.now-m.length(1, 300):])
	}
}

// step lets some time pass, and returns the points of a range.
func (m *meddled) step() (all []fold.Series) {
	const passed = 18
	m.now += passed
	from, to := m.span()
	together, last := m.IntN(6) == 0, []int{m.now, m.now - m.IntN(24000)}[m.IntN(2)]
	first := max(0, last-m.length(10, 4000))
	for d := range m.ticks {
		m.ticks[d] = append(m.ticks[d], slices.Repeat([]uint8{1}, m.now-len(m.ticks[d]))...)
		if m.meddle(m.ticks[d]); together && m.IntN(4) > 0 {
			clear(m.ticks[d][from:to])
		}
		s := fold.Series{Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(d), "team": "a"})}}
		for k := first; k < last; k++ {
			for bit := range 4 {
				after := int64(bit) * meddledTick / 5
				if bit == 0 && m.jitter[d] {
					after = int64(uint64(k) * uint64(k) * 0x9e3779b97f4a7c15 >> 20 % (meddledTick / 2))
				}
				if m.ticks[d][k]>>bit&1 != 0 {
					s.T = append(s.T, int64(k)*meddledTick+after)
				}
			}
		}
		if slices.Sort(s.T); len(s.T) > 0 {
			s.T = slices.Compact(s.T)
			s.V = slices.Repeat([]float64{1}, len(s.T))
			all = append(all, s)
		}
	}
	return all
}

func TestDevicesWithErasedSpansAndLatePointsAddUp(t *testing.T) {
	plan, _ := fold.NewPlan(&fold.Spec{Reducers: []fold.Reducer{{Op: fold.Integral, Arg: 1}}})
	for seed := range *fleetDays / 4 {
		m := &meddled{Rand: rand.New(rand.NewPCG(seed, 9)), now: 24000, ticks: make([][]uint8, 4)}
		for range m.ticks {
			m.jitter = append(m.jitter, m.IntN(3) == 0)
		}
		for step := range 1000 {
			all, want := m.step(), int64(0)
			for _, s := range all {
				want += s.T[len(s.T)-1] - s.T[0]
			}
			if rows, err := fold.Local(plan, all); err != nil || want > 0 && rows[0].Columns[0][0].V != float64(want) {
				t.Errorf("seed %d, step %d: got %v and %.20v, want %d", seed, step, rows, err, want)
			}
		}
	}
}
