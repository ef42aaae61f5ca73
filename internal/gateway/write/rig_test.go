package write

import (
	"context"
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// bubble is the real runtime on the clock of package synctest.
type bubble struct {
	sched.Runtime
	began time.Time
}

func (b bubble) Now() time.Duration { return time.Since(b.began) }

// leaders is a Cluster in which each part lands by itself, as a function says. Times before zero are slow to check.
type leaders func(ctx context.Context, part batch.Part, standing func() Standing) (batch.Outcome, error)

func (store leaders) Send(ctx context.Context, trip *Trip) {
	for i, part := range trip.Parts {
		go func() {
			outcome, err := store(ctx, part, func() Standing { return trip.Standing(i) })
			trip.land(i, outcome, err)
		}()
	}
}

func (leaders) Tick() time.Duration      { return tick }
func (leaders) UntilTick() time.Duration { return tick - time.Duration(time.Now().UnixNano())%tick }
func (leaders) IsSlow(t int64) bool      { return t < 0 }
func (leaders) OnOutage(func())          {}

const lastNear = 1 << 62

func (leaders) NearPresent() (first, last int64) { return -lastNear, lastNear }

// lineTo must be called in a bubble, as must the function that it returns, at the end.
func lineTo(store leaders, cores, groups int, most int64, log slog.Handler) (_ *Line, end func()) {
	l := NewLine(bubble{sched.Real, time.Now()}, cores, memory.Share{Most: most}, slog.New(log))
	l.Use(Way{Cluster: store, Homes: func() cluster.Homes { return cluster.ByHash(groups) }})
	return l, func() { time.Sleep(time.Minute) }
}

func postOf(ids ...string) Parts {
	var b batch.Builder
	for _, id := range ids {
		b.AddColumn(series.NewDevice(map[string]string{"id": id}), "v", []int64{1}, []float64{1}, 1)
	}
	return b.Split(2)
}

func devicesOf(part batch.Part) (ids []string) {
	var r batch.Reader
	for r.Reset(part.Data); r.Next(); {
		ids = append(ids, series.Value(string(r.Device), "id"))
	}
	return ids
}
