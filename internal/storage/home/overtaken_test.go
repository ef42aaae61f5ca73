package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// partSizes go through the log, and straight into files.
var partSizes = []int{1, 40_000}

func (r *rig) partOf(points int) []batch.Part {
	times := make([]int64, points)
	for i := range times {
		times[i] = r.now() - int64(points-i)
	}
	var b batch.Builder
	b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f0", times, make([]float64, points), 1)
	return b.Split(1)
}

// The write's only copy is held up until its sender has given up. It arrives at each moment of the delete, and after it.
func TestAWriteThatTimedOutUndoesNoDelete(t *testing.T) {
	for _, points := range partSizes {
		onOneNode(t, func(r *rig) {
			for lead := -100 * time.Millisecond; lead < 60*time.Millisecond; lead += 500 * time.Microsecond {
				var held []byte
				r.beforeWrite = func(ctx context.Context, request []byte) error {
					held = request
					return sched.Sleep(ctx, r.process, time.Hour)
				}
				ctx, cancel := r.process.WithTimeout(context.Background(), time.Second)
				_, err := r.Writer.Write(ctx, r.partOf(points))
				cancel()
				r.require(err != nil && held != nil, "the write was not held up")
				r.beforeWrite = nil
				r.must(sched.Each(r.process, 2, 2, func(i int) error {
					if i == 0 {
						r.process.Sleep(max(0, lead))
						r.delete(chart.Deletion{Selectors: []string{"f0"}})
					} else {
						r.process.Sleep(max(0, -lead))
						_, _ = r.Home.Net.Call(context.Background(), 1, home.WriteMethod, held) // a refusal is right
					}
					return nil
				}))
				r.store(line{"other", 1, r.now()}) // for a cut that covers the copy
				r.require(r.pointsLeft() == 1, "a copy of %d points that came %v before the delete is stored", points, lead)
			}
		})
	}
}

func TestAWriteWithdrawnOnItsWayUndoesNoDelete(t *testing.T) {
	for _, deleted := range []string{"f0", "other"} { // another node has stored it, so it goes either way
		onOneNode(t, func(r *rig) {
			left := false
			r.beforeWrite = func(context.Context, []byte) error {
				left = true
				r.delete(chart.Deletion{Selectors: []string{deleted}})
				return nil
			}
			err := r.post(write.Sender{Withdraws: true, Left: func() bool { return left }}, r.partOf(1))
			r.require(err != nil && r.pointsLeft() == 0, "it got %v, and %d points are stored", err, r.pointsLeft())
		})
	}
}

func TestSteadyDeletesFailNoWrite(t *testing.T) {
	const deleters, writes = 4, 20
	for _, points := range partSizes {
		onOneNode(t, func(r *rig) {
			r.beforeWrite = func(ctx context.Context, _ []byte) error { return sched.Sleep(ctx, r.process, 100*time.Millisecond) }
			done := false
			r.must(sched.Each(r.process, deleters+1, deleters+1, func(i int) error {
				for i < deleters && !done {
					r.delete(chart.Deletion{Selectors: []string{"other"}})
				}
				defer func() { done = true }()
				for n := 0; i == deleters && n < writes; n++ {
					if err := r.post(write.Sender{}, r.partOf(points)); err != nil {
						return err
					}
				}
				return nil
			}))
			r.require(r.pointsLeft() == int64(writes*points), "%d points are stored", r.pointsLeft())
		})
	}
}
