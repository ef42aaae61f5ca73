package client

import (
	"testing"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

func compactAnswer(lines ...chart.Line) []byte {
	var e compact.Encoder
	data := e.AppendHeader(nil, &chart.Basis{Start: 60e9, End: 120e9, Method: chart.LTTBTime, Points: 4, GapNanos: 5e9}, len(lines))
	for i := range lines {
		data = e.AppendLine(data, &lines[i])
	}
	return data
}

// FuzzPatch applies any answer to any chart, and then describes the result for the next refresh.
func FuzzPatch(f *testing.F) {
	gaps := []chart.Gap{{BeforeT: 61e9, AfterT: 70e9, BeforeV: 1.5, AfterV: -2}}
	whole := chart.Line{Key: 7, RawPoints: 9, T: []int64{61e9, 70e9, 72e9}, V: []float64{1.5, -2, 1.25}, Gaps: gaps}
	patch := chart.Line{RawPoints: 9, T: []int64{62e9}, V: []float64{3}, Patch: &chart.Patch{Of: 1, Until: 71e9, T: []int64{119e9}, V: []float64{4}}}
	f.Add(compactAnswer(whole, whole), compactAnswer(whole, patch))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var held Chart
		if held.decodeCompact(first) != nil {
			return
		}
		answer, err := compact.Parse(second, len(held.keys))
		if err != nil {
			return
		}
		held.apply(answer, func(int) columns { return columns{} })
		for _, l := range held.Lines {
			if len(l.T) != len(l.V) {
				t.Fatalf("a line has %d times and %d values", len(l.T), len(l.V))
			}
		}
		held.describe()
	})
}
