package home_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// expireMostOfASpan lets old weeks merge into the widest span, and then expires 58 of them. It returns the share of the
// slices' bytes that is left an hour later, and what a write then gets.
func expireMostOfASpan(t *testing.T, onAFullDisk bool) (left float64, write error) {
	onOneNode(t, func(r *rig) {
		first := (r.now()/int64(week)/cluster.WidestSpan - 3) * cluster.WidestSpan * int64(week)
		for w := range int64(69) {
			r.must(r.noise(first+w*int64(week), 4000))
			r.must(r.Leaders.Seal(context.Background()))
		}
		r.process.Sleep(time.Hour)
		for w := range int64(8) { // on a full disk, their merge waits for space beside that span
			r.must(r.noise(first+(72+w)*int64(week), 10))
		}
		r.must(r.Leaders.Seal(context.Background()))
		before := r.metric("shardline_slice_bytes")
		for i := 0; onAFullDisk && i < 10; i++ { // the log gives some space back
			r.disk.Capacity = r.disk.Used() + diskReserve*7/8
			r.process.Sleep(10 * time.Second)
		}
		r.keepOnly(time.Duration(r.now()-first) - 58*week)
		r.process.Sleep(time.Hour)
		left, write = r.metric("shardline_slice_bytes")/before, r.noise(r.now(), 1)
	})
	return left, write
}

func TestAShorterRetentionFreesAFullDisk(t *testing.T) {
	for _, full := range []bool{false, true} {
		if left, err := expireMostOfASpan(t, full); left > 0.25 || err != nil {
			t.Errorf("with the disk full %v, %.2f of the bytes are left: %v", full, left, err)
		}
	}
}

// A read copies all that a series has in the head, so only a seal bounds its memory.
func TestOneBusySeriesIsSealedAmongManyQuietOnes(t *testing.T) {
	const sealPoints = 4096
	isSealedBeside := func(devices int) (sealed bool) {
		onTunedNode(t, home.Tuning{SealPoints: sealPoints}, func(r *rig) {
			for device := range devices {
				r.store(line{fmt.Sprint("quiet", device), 60, r.now()})
			}
			r.must(r.Leaders.Seal(context.Background()))
			var b batch.Builder
			times, values := make([]int64, 2*sealPoints), make([]float64, 2*sealPoints)
			for i := range times {
				times[i] = r.now() + int64(i)
			}
			b.AddColumn("", "vibration", times, values, 1)
			seals := r.metric("seal")
			_, err := r.Writer.Write(context.Background(), b.Split(1))
			r.must(err)
			r.process.Sleep(time.Minute)
			sealed = r.metric("seal") > seals
		})
		return sealed
	}
	if !isSealedBeside(1) {
		t.Fatal("it is not sealed even among few")
	}
	var broken error
	if !isSealedBeside(60) {
		broken = fmt.Errorf("%d points of one series stay in the head", 2*sealPoints)
	}
	knownbug.Expect(t, "chart_of_replayed_series_passes_memory", broken, "8192 points of one series stay in the head")
}
