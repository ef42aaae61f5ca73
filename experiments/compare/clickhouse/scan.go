package main

import (
	"math"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// plainStore is the simplest rival: every point in memory, textbook LTTB in floating point, and no network.
type plainStore struct {
	fleet       *fleet.Fleet
	first, last int64
	t           [][]int64
	v           [][]float64
}

func newPlainStore(f *fleet.Fleet, first, last int64) *plainStore {
	s := &plainStore{f, first, last, make([][]int64, f.Len()), make([][]float64, f.Len())}
	inParallel(f.Len(), func(i int) {
		room := int(1.06 * f.Rate(i) * time.Duration(last-first).Seconds())
		s.t[i], s.v[i] = f.Append(make([]int64, 0, room), make([]float64, 0, room), i, first, last)
	})
	return s
}

func inParallel(n int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range parallel {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

func (s *plainStore) measure(class bench.Class, length time.Duration) (w bench.Phase) {
	var walls rig.Rounds
	var answers [rig.Series][]byte
	before := cpuSeconds()
	for began := time.Now(); len(walls) == 0 || time.Since(began) < length; {
		start, end := class.DrawRange(s.first, s.last)
		board, asked := bench.DrawSeries(s.fleet, rig.Series), time.Now()
		inParallel(len(board), func(k int) {
			t, v := s.t[board[k]], s.v[board[k]]
			i, j := sort.Search(len(t), func(i int) bool { return t[i] >= start }), sort.Search(len(t), func(i int) bool { return t[i] >= end })
			answers[k] = appendChart(answers[k][:0], t[i:j], v[i:j])
		})
		walls = append(walls, time.Since(asked).Seconds()*1000)
	}
	w.Dashboards.P50, w.CPUPerDashboard = walls.Median(), (cpuSeconds()-before)/float64(len(walls))
	return w
}

// appendChart appends the picks' numbers as text.
func appendChart(b []byte, t []int64, v []float64) []byte {
	pick := func(i int) {
		b = append(strconv.AppendFloat(append(strconv.AppendInt(b, t[i], 10), ','), v[i], 'g', -1, 64), ',')
	}
	if len(t) <= points {
		for i := range t {
			pick(i)
		}
		return b
	}
	edge := func(k int) int { return min(1+k*(len(t)-2)/(points-2), len(t)) }
	anchor := 0
	for k := range points - 2 {
		pick(anchor)
		i, j, end := edge(k), edge(k+1), edge(k+2)
		var run, rise, top float64
		anchorT, anchorV := t[anchor], v[anchor]
		for at := j; at < end; at++ {
			run, rise = run+float64(t[at]-anchorT), rise+(v[at]-anchorV)
		}
		for anchor = i; i < j; i++ {
			if area := math.Abs(run*(v[i]-anchorV) - rise*float64(t[i]-anchorT)); area > top {
				top, anchor = area, i
			}
		}
	}
	pick(anchor)
	pick(len(t) - 1)
	return b
}
