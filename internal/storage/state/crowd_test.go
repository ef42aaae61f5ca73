package state

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// BenchmarkCrowd times each step of many posts of 4 s that come at once, and are joined by fifties. The figures are
// medians, in nanoseconds a point.
func BenchmarkCrowd(b *testing.B) {
	const devices, joined, groups, period = 3000, 50, 12, 4e9
	for _, kind := range []string{"mixed", "scada", "lines"} {
		b.Run(kind, func(b *testing.B) {
			f, err := fleet.New(kind, devices, 1)
			if err != nil {
				b.Fatal(err)
			}
			g := &largeGroup{s: New(0), fleet: f, at: 1.8e18, took: map[string][]float64{}}
			g.s.CodeRows(0)
			for range 5 {
				g.post(period)
			}
			g.seal()
			var (
				lines   fleet.LineWriter
				parser  lineproto.Parser
				builder batch.Builder
				posts   = make([][]byte, devices)
				took    = map[string][]float64{}
			)
			timed := func(step string, do func()) {
				began := time.Now()
				do()
				took[step] = append(took[step], float64(time.Since(began))/float64(builder.Points()))
			}
			for ; b.Loop(); g.at += period {
				for i := range posts {
					posts[i], _ = lines.Append(posts[i][:0], f, i*61%devices, g.at, g.at+period)
				}
				for load := range slices.Chunk(posts, joined) {
					var (
						parts   []batch.Part
						entries [][]byte
						ends    []uint32
					)
					builder.Reset()
					timed("parse", func() {
						for _, text := range load {
							parser.Reset(&builder, new(batch.Report), lineproto.Options{})
							parser.Parse(text, true)
							ends = append(ends, uint32(builder.Points()))
						}
					})
					builder.ListFields()
					timed("split", func() { parts = builder.Split(groups) })
					timed("riders", func() {
						for _, part := range parts {
							builder.Requests(part, ends)
						}
					})
					timed("check", func() {
						for i, part := range parts {
							l, _ := g.s.Lookups(part.Data, nil)
							entries = append(entries, l.Encode(l.Write(WriteID{Low: g.s.Applied, High: uint64(i + 1)}, nil), part.Data))
						}
					})
					timed("apply", func() {
						for _, entry := range entries {
							g.apply(entry)
						}
					})
				}
			}
			for step, all := range took {
				b.ReportMetric(slices.Sorted(slices.Values(all))[len(all)/2], step)
			}
		})
	}
}
