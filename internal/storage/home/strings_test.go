package home_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

func TestTheLastStringBeforeATimeComesWithoutTheRestOfItsRun(t *testing.T) {
	onOneNode(t, func(r *rig) {
		ctx, start := context.Background(), r.now()
		text := func(i int64) string { return fmt.Sprintf("a string that is long, number %d", i) }
		write := func(from, to int64) (index uint64) {
			var b batch.Builder
			for i := from; i < to; i++ {
				b.AddText(series.Series{Name: "f1", Device: series.NewDevice(map[string]string{"id": "a"})}, []int64{start + 10*i}, []string{text(i)}, 1)
			}
			_, err := r.Writer.Write(ctx, b.Split(1))
			r.must(err)
			return r.Home.LocalStats(0).Applied
		}
		wantLast := func(index uint64, upTo, want int64, most int) {
			sel := &home.Selection{
				Selectors: []selector.Selector{{}}, First: math.MinInt64, Last: start + upTo, OnlyLast: true,
				Kinds: new(series.OnlyText), Strings: new(manifest.Wanted),
			}
			reading, err := r.Home.Read(ctx, 0, index, sel)
			r.must(err)
			r.require(len(reading.Strings) <= most && slices.Contains(reading.Strings, text(want)), "up to %d, got %.200q", upTo, reading.Strings)
		}
		early := write(0, 30)
		write(30, 60)
		r.must(r.Leaders.Seal(ctx))
		for upTo := int64(0); upTo < 620; upTo += 5 {
			wantLast(early, upTo, min(upTo/10, 29), 1)
			wantLast(r.Home.LocalStats(0).Applied, upTo, min(upTo/10, 59), 1)
		}
		r.delete(chart.Deletion{Selectors: []string{"f1"}, Start: start + 200, End: start + 400})
		wantLast(r.Home.LocalStats(0).Applied, 395, 19, 1)
		wantLast(r.Home.LocalStats(0).Applied, 455, 45, 2)
	})
}
