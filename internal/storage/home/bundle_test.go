package home_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// sendBundle sends a part for each time in one call, as a hub does. A gateway would join them into one part.
func (r *rig) sendBundle(times ...int64) []*home.WriteReceipt {
	var request []byte
	for _, at := range times {
		var b batch.Builder
		b.AddColumn(series.NewDevice(map[string]string{"id": "a"}), "f0", []int64{at}, []float64{1}, 1)
		header := home.WriteHeader{ID: state.WriteID{Low: r.process.Rand()}, Points: 1, Sent: r.Control.KnownCut()[0] + 1}
		parcel := home.Parcel{Header: header, Part: b.Split(1)[0].Data}
		request = parcel.Append(request)
	}
	reply, err := r.Home.Net.Call(context.Background(), 1, home.BundleMethod, request)
	r.must(err)
	return home.ReadReceipts(reply, len(times))
}

func TestEachPartOfABundleIsCheckedAgainstItsOwnFiles(t *testing.T) {
	onOneNode(t, func(r *rig) {
		var times []int64 // for each file, one that it has and one that it lacks
		for window := range int64(3) {
			start := r.now() - (3+window)*int64(week)
			r.store(line{"a", 1, start}, line{"a", 1, start + 3}, line{"a", 1, start + 10})
			times = append(times, start+3, start+4)
		}
		r.must(r.Leaders.Seal(context.Background()))
		for i, receipt := range r.sendBundle(times...) {
			r.require(receipt != nil && receipt.Outcome.Replays == 1-i%2, "part %d got %+v", i, receipt)
		}
	})
}

func TestABundledPointIsNotDroppedAfterAFastClock(t *testing.T) {
	onOneNode(t, func(r *rig) {
		r.process.Skew = year
		r.keepOnly(time.Hour)
		r.process.Sleep(2 * time.Minute)
		r.process.Skew = 0
		receipts := r.sendBundle(r.now(), r.now()-int64(year))
		r.require(receipts[0] == nil, "a live point got %+v, want it left to go alone", receipts[0])
		r.require(receipts[1] != nil && len(receipts[1].Outcome.TooOld) == 1, "an expired point got %+v", receipts[1])
	})
}
