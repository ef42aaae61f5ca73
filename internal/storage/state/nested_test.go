package state

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// withFile returns a state of some devices, and the one file that a Compact has given it.
func withFile(nested bool, devices, fields int, runs []manifest.RunInfo) (*State, *file) {
	s, begin := New(0), &Begin{NestedTables: nested}
	for i := range devices * fields {
		device := series.NewDevice(map[string]string{"id": fmt.Sprint(i / fields)})
		begin.Define = append(begin.Define, series.Series{Name: fmt.Sprint("f", i%fields), Device: device})
	}
	built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: 1}}, Runs: manifest.JoinRuns(runs)}
	s.Apply(1, 1, Encode(begin, nil))
	s.Apply(2, 1, Encode(&Compact{Job: 1, Files: []manifest.Built{built}}, nil))
	return s, s.manifest.files[0]
}

// randomRuns gives each device its own times, unit and likeness of fields.
func randomRuns(rng *rand.Rand, devices, fields int) (runs []manifest.RunInfo) {
	for d := range devices {
		unit, base := packed.Unit(rng.IntN(4)), int64(rng.Uint64())>>(1+rng.IntN(40))
		change, gap, spread := 1<<rng.IntN(8), 1<<rng.IntN(12), int64(1)<<rng.IntN(30)
		var r manifest.RunInfo
		for f := range fields {
			if f == 0 || rng.IntN(change) == 0 {
				r.First = (unit.Count(base) + rng.Int64N(spread)) * unit.Nanos()
				r.Last, r.Count = r.First+rng.Int64N(spread)*unit.Nanos(), 1+rng.Uint32N(uint32(spread))
			}
			if r.Series = uint32(d*fields + f); f == 0 || rng.IntN(gap) > 0 {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

func TestNestedTablesKeepEveryRun(t *testing.T) {
	rng, nested := rand.New(rand.NewPCG(1, 2)), 0
	for range 300 {
		devices, fields := 1+rng.IntN(6), 1+rng.IntN(100)
		runs := randomRuns(rng, devices, fields)
		s, f := withFile(true, devices, fields, runs)
		_, plain := withFile(false, devices, fields, runs)
		restored := New(0)
		if err := restored.Restore(2, s.Snapshot()); err != nil || restored.hash() != s.hash() {
			t.Fatalf("the snapshot gives another state: %v", err)
		}
		if f.runs.nested() {
			nested++
		}
		if f = restored.manifest.files[0]; f.bytes() > plain.bytes() || f.runs.First != plain.runs.First || f.devices != plain.devices {
			t.Fatalf("got %+v, and a plain table %+v", f, plain)
		}
		if !slices.Equal(f.table().runInfos(), manifest.JoinRuns(runs)) || !slices.Equal((&LiveFile{runs: f.runs}).Stretches(), (&LiveFile{runs: plain.runs}).Stretches()) {
			t.Fatalf("got %v, want %v", f.table().runInfos(), runs)
		}
		for id := range uint32(devices * fields) {
			got, ok := f.table().runOf(id)
			want, wanted := plain.table().runOf(id)
			if got.file = want.file; got != want || ok != wanted {
				t.Fatalf("series %d has %+v, want %+v", id, got, want)
			}
		}
	}
	if nested < 100 {
		t.Errorf("only %d tables were nested", nested)
	}
}

func TestADamagedNestedTableIsRefusedOrReadable(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 100 {
		s, f := withFile(true, 4, 40, randomRuns(rng, 4, 40))
		whole := f.runs.Rows
		for range 100 {
			f.runs.Rows = slices.Clip(slices.Clone(whole[:len(whole)-rng.IntN(2)*rng.IntN(len(whole))]))
			f.runs.Rows[rng.IntN(len(f.runs.Rows))] = byte(rng.Uint32())
			if f.runs.sound() && s.index.hasSeriesOf(f.runs) && len(f.table().runInfos()) == 0 {
				t.Fatal("a sound table has no runs")
			}
		}
	}
}

func TestADevicesRowsAreNotWidenedByOthers(t *testing.T) {
	const devices, fields, perDevice = 48, 700, 128
	for name, shape := range map[string]struct {
		offset   func(field int) int64
		rowBytes int
	}{
		"fields share their times": {func(int) int64 { return 0 }, 0},
		"each field has its own":   {func(field int) int64 { return int64(field % 200) }, 2},
		"one field is later":       {func(field int) int64 { return int64(field/(fields-1)) * math.MaxUint32 }, 0},
	} {
		var runs []manifest.RunInfo
		for id := range devices * fields {
			at := int64(id/fields)*77_777_777_777 + shape.offset(id%fields)
			runs = append(runs, manifest.RunInfo{Series: uint32(id), Count: 1, First: at, Last: at})
		}
		if _, f := withFile(true, devices, fields, runs); f.bytes() > int64(tableBytes+devices*(perDevice+fields*shape.rowBytes)) {
			t.Errorf("%s: the file takes %d bytes", name, f.bytes())
		}
	}
}

// Replicas of 0.4.0 hash their snapshots, and know only plain tables.
func TestTablesStayPlainUntilABeginAllowsOthers(t *testing.T) {
	var runs []manifest.RunInfo
	for id := range int64(200) {
		runs = append(runs, manifest.RunInfo{Series: uint32(id), Count: 1, First: id / 100 << 40, Last: id / 100 << 40})
	}
	for _, allowed := range []bool{false, true} {
		s, f := withFile(allowed, 2, 100, runs)
		if f.runs.nested() != allowed || bytes.Contains(s.Snapshot(), []byte("NestedTables")) != allowed {
			t.Errorf("allowed: %v, and the table is %+v", allowed, f.runs)
		}
	}
}

// Each block of a device's fields has times of its own, as when they come from several loggers.
func TestBlocksOfFieldsTakeNoRows(t *testing.T) {
	const devices, blocks, perBlock = 200, 3, 32
	for block := 1; block <= 20; block++ {
		var runs []manifest.RunInfo
		for id := range devices * blocks * block {
			at := int64(id/block%blocks) * 777_777_777_777
			runs = append(runs, manifest.RunInfo{Series: uint32(id), Count: 1, First: at, Last: at})
		}
		if _, f := withFile(true, devices, blocks*block, runs); f.bytes() > int64(tableBytes+devices*(listingBytes+blocks*perBlock)) {
			t.Errorf("with blocks of %d the file takes %d bytes", block, f.bytes())
		}
	}
}
