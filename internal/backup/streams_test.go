package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/sim"
)

// Nodes share one bottleneck with a plain queue, such as a link or a store, some way off.
func TestStreamsFillABottleneckButNotItsQueue(t *testing.T) {
	const seconds = 120
	for _, c := range []struct {
		name         string
		nodes        int
		rate, file   int64
		trip         time.Duration
		longestQueue time.Duration
		meanStreams  float64 // of one node, at most
	}{
		{"a slow link", 1, 12e6, 32 << 20, time.Millisecond, 80 * time.Millisecond, 3},
		{"a slow link and small files", 1, 30e6, 2 << 20, time.Millisecond, 80 * time.Millisecond, 8},
		{"a fast link", 1, 500e6, 32 << 20, time.Millisecond, 10 * time.Millisecond, mostStreams},
		{"a distant store", 1, 50e6, 16 << 20, 50 * time.Millisecond, 50 * time.Millisecond, mostStreams},
		{"a small store for many nodes", 16, 100e6, 32 << 20, time.Millisecond, 150 * time.Millisecond, 3},
	} {
		w := sim.NewWorld(1)
		rt := w.Main()
		var drained, longest, open, took time.Duration
		send := func() (int64, error) {
			began := rt.Now()
			for range c.file / tuning.StreamBytes {
				queue := max(0, drained-rt.Now())
				longest, drained = max(longest, queue), rt.Now()+queue+tuning.StreamBytes*time.Second/time.Duration(c.rate)
				rt.Sleep(drained - rt.Now() + c.trip)
			}
			open += rt.Now() - began
			return c.file, nil
		}
		files := int(c.rate * seconds / c.file / int64(c.nodes))
		err := w.Run(func() {
			_ = sched.Each(rt, c.nodes, c.nodes, func(int) error {
				s := newStreams(rt)
				return sched.Each(rt, files, 2*mostStreams, func(int) error { return s.move(context.Background(), send) })
			})
			took = rt.Now()
		})
		mean := open.Seconds() / took.Seconds() / float64(c.nodes)
		if err != nil || took > seconds*time.Second*5/4 || longest > c.longestQueue || mean > c.meanStreams {
			t.Errorf("%s: took %v with %.1f streams and a queue of up to %v: %v", c.name, took, mean, longest, err)
		}
	}
}

func TestStreamsGoOnAfterFailures(t *testing.T) {
	w := sim.NewWorld(1)
	rt, refused := w.Main(), errors.New("slow down")
	s, running := newStreams(rt), 0
	round := func(result error) (last int) {
		_ = sched.Each(rt, 100, mostStreams, func(int) error {
			return s.move(context.Background(), func() (int64, error) {
				running++
				last = running
				rt.Sleep(10 * time.Millisecond)
				running--
				return 1 << 20, result
			})
		})
		return last
	}
	var got [3]int
	err := w.Run(func() { got = [3]int{round(nil), round(refused), round(nil)} })
	if err != nil || got != [3]int{mostStreams, 1, mostStreams} {
		t.Errorf("streams at the end of a good, a failing and a good round: %v, %v", got, err)
	}
}
