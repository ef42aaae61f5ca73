package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// replay writes so many points to each of a device's first fields.
func (r *rig) replay(fields, points int, from int64) error {
	times, values := make([]int64, points), make([]float64, points)
	for i := range times {
		times[i], values[i] = from+int64(i), float64(i%3)
	}
	var b batch.Builder
	for field := range fields {
		b.AddColumn(series.NewDevice(map[string]string{"id": "busy"}), fmt.Sprint("f", field), times, values, 1)
	}
	_, err := r.Writer.Write(context.Background(), b.Split(1))
	return err
}

func (r *rig) storeFleet(devices int) {
	for device := range devices {
		r.store(line{fmt.Sprint("quiet", device), 60, r.now()})
	}
}

// A read copies all that its series have in the head, so only a seal bounds its memory.
func TestBusySeriesAreSealedAmongManyQuietOnes(t *testing.T) {
	const sealPoints, quiet = 32 << 10, 60
	for name, c := range map[string]struct{ fields, busy, perPost int }{
		"alone on its device":       {1, 1, 10_000},
		"one of its device's":       {100, 1, 10_000},
		"all its device's, in rows": {12, 12, 100},
	} {
		t.Run(name, func(t *testing.T) {
			onTunedNode(t, home.Tuning{SealPoints: sealPoints}, func(r *rig) {
				r.storeFleet(quiet)
				r.store(line{"busy", c.fields, r.now()})
				start := r.now()
				for sent := 0; sent*c.busy < 3*sealPoints; sent += c.perPost {
					r.must(r.replay(c.busy, c.perPost, start+int64(sent)))
					r.process.Sleep(100 * time.Millisecond)
					unsealed := r.metric("shardline_head_points")
					r.require(unsealed < 2*sealPoints, "the head has %v points", unsealed)
					r.require(unsealed >= 60*quiet, "the quiet series were sealed too")
				}
			})
		})
	}
}

func TestASeriesThatCannotBeSealedHoldsUpOnlyLongWrites(t *testing.T) {
	const perPost, most = 20_000, 1<<20 + 2*20_000
	onOneNode(t, func(r *rig) {
		r.failPulls = true
		start, sent, err := r.now(), 0, error(nil)
		for ; err == nil && sent <= most; sent += perPost {
			err = r.replay(1, perPost, start+int64(sent))
		}
		r.require(cluster.Is(err, cluster.Overloaded) && sent > 1<<20, "after %d points: %v", sent, err)
		r.storeFleet(2)
		r.failPulls = false
		r.process.Sleep(10 * time.Second)
		r.must(r.replay(1, perPost, start+int64(sent)))
	})
}
