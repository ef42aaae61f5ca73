package api

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

func TestRepeatedStringsAreSpeltOutAtMostOnce(t *testing.T) {
	const states = 8000
	a := &chart.States{From: make([]int64, states), To: make([]int64, states), Strings: new(spell.Book)}
	a.V = slices.Repeat([]float64{a.Strings.Add(strings.Repeat("\x00", spell.MaxBytes))}, states)
	a.AddRow(series.Series{Name: "note"}.Text())
	for format, write := range map[string]func(io.Writer, *chart.States) error{"JSON": chartjson.WriteStates, "Arrow": arrowio.WriteStates} {
		chunks := newStreamSource(func(out io.Writer) { _ = write(out, a) })
		before, most := liveBytes(), int64(0)
		for range 50 {
			if chunk := chunks.next(); chunk != nil {
				most = max(most, liveBytes()-before)
				recycle(chunk)
			}
		}
		if chunks.close(); most > states*spell.MaxBytes*5/4 {
			t.Errorf("%s holds %d MiB", format, most>>20)
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := arrowio.WriteStates(io.Discard, a)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || took > states*spell.MaxBytes*2 {
		t.Errorf("Arrow's buffer grew through %d MiB: %v", took>>20, err)
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
