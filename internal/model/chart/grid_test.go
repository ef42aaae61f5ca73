package chart_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

func TestUsualRangesFillTheChart(t *testing.T) {
	const day, now = 24 * time.Hour, 1_799_243_412_345_678_901
	for days, want := range map[int64]time.Duration{1: time.Minute, 7: 7 * time.Minute, 30: 30 * time.Minute, 90: 90 * time.Minute} {
		for _, method := range []chart.Method{chart.LTTBTime, chart.M4} {
			if g, _ := chart.GridOf(method, now-days*int64(day), now, 1500); g.Step != uint64(want) {
				t.Errorf("%d days by %s: got a step of %v, want %v", days, method, time.Duration(g.Step), want)
			}
		}
	}
}

func TestGridKeepsItsBounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 60_000 {
		ends := []int64{int64(rng.Uint64()) >> rng.IntN(64), 0}
		ends[1] = ends[0] + int64(rng.Uint64())>>rng.IntN(64)
		for i := range ends {
			if rng.IntN(10) == 0 {
				ends[i] = []int64{math.MinInt64, math.MaxInt64}[rng.IntN(2)]
			}
		}
		slices.Sort(ends)
		method := []chart.Method{chart.LTTBTime, chart.M4}[rng.IntN(2)]
		points := max(method.MinPoints(), []int{0, 190, 990, math.MaxInt32}[rng.IntN(4)]+rng.IntN(1<<rng.IntN(8)))
		if ends[0] < ends[1] {
			checkGrid(t, method, ends[0], ends[1], points)
		}
	}
}

func checkGrid(t *testing.T, method chart.Method, start, end int64, points int) {
	t.Helper()
	g, ok := chart.GridOf(method, start, end, points)
	want := func(holds bool, what string) {
		t.Helper()
		if !holds {
			t.Fatalf("%s of [%d, %d) at %d points got %+v, want %s", method, start, end, points, g, what)
		}
	}
	want(ok == (points > 1 || start >= 0 || end <= 0), "a grid unless one column crosses the epoch")
	if !ok {
		return
	}
	step := new(big.Int).SetUint64(g.Step)
	cell := func(t int64) *big.Int { return new(big.Int).Div(big.NewInt(t), step) }
	aligned := func(t int64) bool { return new(big.Int).Mod(big.NewInt(t), step).Sign() == 0 }
	want(slices.Contains(chart.Ladder, g.Step), "a step of the ladder")
	want(g.Start <= start && g.End >= end, "no less than the range")
	want((aligned(g.Start) || g.Start == math.MinInt64) && (aligned(g.End) || g.End == math.MaxInt64), "whole steps")
	want((float64(uint64(start-g.Start))+float64(uint64(g.End-end)))/float64(g.Step) <= 64, "at most 64 more steps")
	shown := cell(g.End-1).Sub(cell(g.End-1), cell(g.Start)).Int64() + 1
	if method == chart.LTTBTime {
		shown += 2
	}
	want(shown <= int64(points), "no more than the points")
	share := float64(uint64(end-start)) / float64(g.Step) / float64(points)
	want(g.Step == 1 || points < 200 || share >= 0.45 || points < 1000 && share >= 0.25, "more steps in the range")
}
