package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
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
		for i := range int64(3) { // and that of the live window's layers fails time after time
			r.must(r.noise(r.now()-(3-i)*int64(time.Hour), 10))
			r.must(r.Leaders.Seal(context.Background()))
		}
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
