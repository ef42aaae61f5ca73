package home_test

import (
	"cmp"
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

// wantTextAfter gives the field f1 of a device text, which must come only once its numbers have been deleted in all of some spans.
func (r *rig) wantTextAfter(device string, spans ...[2]int64) {
	now := r.now() + int64(time.Second)
	var b batch.Builder
	b.AddText(series.Series{Name: "f1", Device: series.NewDevice(map[string]string{"id": device})}, []int64{now}, []string{"RUN"}, 1)
	_, err := r.Writer.Write(context.Background(), b.Split(1))
	r.must(err)
	wantSeries := func(want int) {
		sel := home.Selection{Selectors: []selector.Selector{{}}, First: now, Last: now, Kinds: new(series.NumbersElseText)}
		reading, err := r.Home.Read(context.Background(), 0, r.Home.LocalStats(0).Applied, &sel)
		r.must(err)
		r.require(len(reading.Views) == want, "%d series came, want %d", len(reading.Views), want)
	}
	for _, span := range spans {
		wantSeries(0)
		r.delete(chart.Deletion{Selectors: []string{"f1"}, Start: span[0], End: span[1]})
	}
	wantSeries(1)
}

func TestAFieldMeansItsTextOnceItsLastNumberIsGone(t *testing.T) {
	t.Run("shelved", func(t *testing.T) {
		onTunedNode(t, smallManifests, func(r *rig) {
			lines := r.scatteredHistory(100, 200)
			first := slices.MinFunc(lines, func(a, b line) int { return cmp.Compare(a.t, b.t) })
			lines[slices.Index(lines, first)].fields = 2
			r.storeAndSeal(lines...)
			r.process.Sleep(time.Hour)
			r.require(len(r.files(".manifest")) > 0, "no manifest was written")
			r.wantTextAfter(first.device, [2]int64{math.MinInt64, first.t + 1})
		})
	})
	t.Run("one run", func(t *testing.T) {
		onOneNode(t, func(r *rig) {
			at := r.now() - 1000
			r.storeAndSeal(line{"a", 2, at}, line{"a", 2, at + 10}, line{"a", 2, at + 20})
			r.wantTextAfter("a", [2]int64{at, at + 1}, [2]int64{at + 20, at + 21}, [2]int64{at + 10, at + 11})
		})
	})
}
