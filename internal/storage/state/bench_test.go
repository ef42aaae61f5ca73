package state

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// BenchmarkHead applies 200 rounds of one-point writes to 36,000 series, and then seals them.
func BenchmarkHead(b *testing.B) {
	for _, shape := range []struct {
		name             string
		devices, sensors int
	}{{"60 fields", 600, 60}, {"1 field", 36_000, 1}} {
		const rounds = 200
		entries := make([][]byte, rounds)
		for round := range entries {
			var builder batch.Builder
			for d := range shape.devices {
				device := builder.Device([]byte(series.NewDevice(map[string]string{"turbine": fmt.Sprint("T", d)})))
				builder.BeginLine(device, 1)
				for s := range shape.sensors {
					builder.Add(builder.Name([]byte{'s', byte('0' + s)}), int64(round*1e6+d), 1)
				}
			}
			entries[round] = Encode(&Write{}, builder.Split(1)[0].Data)
		}
		b.Run(shape.name, func(b *testing.B) {
			s, index := New(0), uint64(0)
			apply := func(entry []byte) {
				index++
				s.Apply(index, 1, entry)
				s.receipts.forget(index)
			}
			var (
				memory   runtime.MemStats
				snapshot int
			)
			for b.Loop() {
				for _, entry := range entries {
					apply(entry)
				}
				b.StopTimer()
				snapshot = len(s.Snapshot())
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.StartTimer()
				apply(Encode(&Begin{}, nil))
				_ = s.EachUnsealed(index, nil, func(Column) error { return nil })
				apply(Encode(&Seal{Job: index}, nil))
				apply(Encode(&Tidy{Floor: index}, nil))
			}
			points, input := float64(rounds*shape.devices*shape.sensors), 0
			for _, entry := range entries {
				input += cap(entry)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/points, "ns/point")
			b.ReportMetric(float64(int(memory.HeapAlloc)-input)/points, "heap-B/point")
			b.ReportMetric(float64(snapshot)/points, "snapshot-B/point")
		})
	}
}

// BenchmarkTidyUnderTombstones raises the floor of a group whose 150,000 series have all been deleted from 90 windows.
func BenchmarkTidyUnderTombstones(b *testing.B) {
	const devices, sensors, windows = 2500, 60, 90
	s, index := New(0), uint64(0)
	apply := func(e Entry, rest []byte) {
		index++
		s.Apply(index, 1, Encode(e, rest))
	}
	apply(&Write{}, fleetPart(devices, sensors, -1).Data)
	for window := range int64(windows) {
		apply(&Begin{}, nil)
		runs := []manifest.RunInfo{{Count: 2, First: 10 * window, Last: 10*window + 9, More: devices*sensors - 1}}
		file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: index}}, Window: window, Runs: runs}
		apply(&Bulk{Job: index, Checked: index, Files: []manifest.Built{file}, Receipt: Receipt{ID: WriteID{Low: index}}}, nil)
	}
	entry := &Delete{Checked: index, Last: 10 * windows, Newest: devices * sensors, Sealed: make([]int64, devices*sensors)}
	for id := range uint32(devices * sensors) {
		entry.Series = append(entry.Series, id)
	}
	apply(entry, nil)
	for b.Loop() {
		apply(&Tidy{Floor: index}, nil)
	}
	if len(s.entombed) != devices*sensors {
		b.Fatalf("%d series have tombstones", len(s.entombed))
	}
}
