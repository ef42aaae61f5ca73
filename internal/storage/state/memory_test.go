package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

func liveHeap() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}

func TestIndexBytesIsCloseToTheHeap(t *testing.T) {
	const count = 30_000
	on := func(name string, labels ...any) series.Series {
		device := map[string]string{"_measurement": "scada"}
		for i, value := range labels {
			device[fmt.Sprint("label", i)] = fmt.Sprint(value)
		}
		return series.Series{Name: name, Device: series.NewDevice(device)}
	}
	for name, shape := range map[string]func(i int) series.Series{
		"one field":   func(i int) series.Series { return on("value", i/50, i) },
		"60 fields":   func(i int) series.Series { return on(fmt.Sprint("s", i%60), i/60) },
		"new names":   func(i int) series.Series { return on(fmt.Sprint("s", i)) },
		"many labels": func(i int) series.Series { return on("value", slices.Repeat([]any{i}, 30)...) },
		"long labels": func(i int) series.Series { return on("value", fmt.Sprint(i, strings.Repeat("x", 1100))) },
	} {
		s, before := New(0), liveHeap()
		for i := range count {
			s.define(shape(i))
		}
		// Ten files in which the series share their runs, and ten in which they don't.
		for job := range int64(20) {
			built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: uint64(job)}}}
			for id := range int64(count) {
				built.Runs = append(built.Runs, manifest.RunInfo{Series: uint32(id), Count: 1, First: job, Last: job + job%2*id})
			}
			built.Runs = manifest.JoinRuns(built.Runs)
			if job == 0 {
				checkEstimate(t, name, s, before)
			}
			s.addFiles([]manifest.Built{built}, Lifetime{})
		}
		checkEstimate(t, name+", with runs", s, before)
	}
}

func checkEstimate(t *testing.T, name string, s *State, before int64) {
	used, estimate := liveHeap()-before, s.IndexBytes()
	t.Logf("%s: %d bytes a series, estimated as %d", name, used/int64(s.SeriesCount()), estimate/int64(s.SeriesCount()))
	if used > estimate*5/4 || used < estimate*2/3 {
		t.Errorf("%s: the heap grew by %d bytes, but the estimate is %d", name, used, estimate)
	}
}

func TestAFullIndexRefusesOnlyNewSeries(t *testing.T) {
	const limit = 64 << 10
	s, index := New(0), uint64(0)
	write := func(id uint64, part batch.Part) *Receipt {
		l, err := s.Lookups(part.Data, nil)
		if err != nil {
			t.Fatal(err)
		}
		entry := l.Write(WriteID{Low: id}, nil)
		entry.MaxSeries = s.MaxSeries(l, limit)
		index++
		return s.Apply(index, 1, l.Encode(entry, part.Data)).(*Result).Receipt
	}
	var receipt *Receipt
	for round := range uint64(20) {
		before := s.Stats().HeadPoints
		receipt = write(round, fleetPart(100, 3, int64(round)))
		if stored := int(s.Stats().HeadPoints - before); stored != s.SeriesCount() || stored+len(receipt.NoRoom) != 300 {
			t.Fatalf("%d series took %d points of 300, and %d were refused", s.SeriesCount(), stored, len(receipt.NoRoom))
		}
	}
	if bytes := s.PromisedBytes(); bytes > limit || bytes < limit*9/10 || int(receipt.NoRoom[0]) != s.SeriesCount() {
		t.Errorf("%d series take %d bytes of %d, and the first refusal is %d", s.SeriesCount(), bytes, limit, receipt.NoRoom[0])
	}
	if err := s.Restore(index, s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	if again := write(19, fleetPart(100, 3, 19)); !reflect.DeepEqual(again, receipt) {
		t.Errorf("a repeated write got %+v, want %+v", again, receipt)
	}
}

func TestAnEntryLeavesOutLabelsOnlyOfKnownSeries(t *testing.T) {
	s, part := New(0), fleetPart(100, 1, 5).Data
	l, _ := s.Lookups(part, nil)
	if !slices.Equal(l.Encode(&Write{}, part), Encode(&Write{}, part)) {
		t.Error("a part of new series was changed")
	}
	s.Apply(1, 1, Encode(&Write{}, part))
	l, _ = s.Lookups(part, nil)
	if got := len(l.Encode(&Write{}, part)); got > 100*10 {
		t.Errorf("100 points of known series take %d bytes", got)
	}
}

func TestAFloodOfRefusalsForgetsTheOldestLists(t *testing.T) {
	var rs receipts
	everyOther := make([]uint32, 10_000)
	for i := range everyOther {
		everyOther[i] = uint32(2 * i)
	}
	rs.add(&Receipt{Replays: 3})
	for i := range uint64(100) {
		rs.add(&Receipt{ID: WriteID{Low: i + 1}, Index: i + 1, Conflicts: everyOther})
	}
	plain, oldest, newest := rs.find(WriteID{}), rs.find(WriteID{Low: 1}), rs.find(WriteID{Low: 100})
	if rs.listBytes > maxListBytes || plain.Replays != 3 || oldest.Replays != Forgotten || !slices.Equal(newest.Conflicts, everyOther) {
		t.Errorf("%d bytes of lists, %+v, %+v and %d conflicts", rs.listBytes, plain, oldest, len(newest.Conflicts))
	}
	rs.forget(100)
	if rs.listBytes != 0 || len(rs.listed)+len(rs.byID) != 0 {
		t.Errorf("%d bytes of lists are left", rs.listBytes)
	}
}

func TestAListingAllocatesLittleForEachSeries(t *testing.T) {
	const count, most = 50_000, 48
	s := New(0)
	for i := range count {
		r := s.define(series.Series{Name: "v", Device: series.NewDevice(map[string]string{"id": fmt.Sprint(i)})})
		s.heads.Add(&r.head, []int64{1}, []float64{1}, 1)
	}
	s.Applied = 1
	var before, after runtime.MemStats
	seen := 0
	runtime.ReadMemStats(&before)
	_, _, err := s.Read(1, &Selection{Selectors: []selector.Selector{{}}, Last: 9, NamesOnly: true, Visit: func(views []View) { seen += len(views) }})
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / count; err != nil || seen != count || each > most {
		t.Errorf("%d series took %d bytes each: %v", seen, each, err)
	}
}

func TestAReadFromBeforeASealOfManyWindowsAllocatesLittleForEach(t *testing.T) {
	const windows, most = 2000, 2048
	w := &world{t: t, s: New(0), term: 1, files: map[cluster.FileID]map[uint32]manifest.Points{}}
	var times []int64
	for i := range int64(4 * windows) {
		times = append(times, i*testWindow/4)
	}
	var b batch.Builder
	b.AddColumn(testSeries[0].Device, testSeries[0].Name, times, make([]float64, len(times)), 1)
	w.apply(&Write{}, b.Split(1)[0].Data)
	w.seal()
	for len(w.steps) > 0 {
		next := w.steps[0]
		w.steps = w.steps[1:]
		next()
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, unsealing, err := w.s.Read(1, &Selection{Exact: testSeries[:1], Last: math.MaxInt64})
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / windows; err != nil || len(unsealing.Files) != windows || each > most {
		t.Errorf("%d files took %d bytes each: %v", len(unsealing.Files), each, err)
	}
}

// Parts mix cheap and dear series, of new and known devices.
func TestNewSeriesArePricedByWhatTheyTake(t *testing.T) {
	const limit = 256 << 10
	for seed := range uint64(200) {
		s, random := New(0), rand.New(rand.NewPCG(seed, 0))
		text := func(kinds int) string {
			n := random.IntN(kinds)
			return fmt.Sprint(n, strings.Repeat("x", max(0, n-kinds+3)*int(seed)))
		}
		for index := uint64(1); index < 6; index++ {
			var b batch.Builder
			for range 1 + random.IntN(60) {
				device := series.NewDevice(map[string]string{"site": text(5), "id": text(40)})
				for range 1 + random.IntN(30) {
					b.AddColumn(device, text(50), []int64{int64(index)}, []float64{1}, 1)
				}
			}
			part := b.Split(1)[0].Data
			l, _ := s.Lookups(part, nil)
			entry, before := l.Write(WriteID{Low: index}, nil), s.SeriesCount()
			fresh := s.NewSeries(part, limit)
			entry.MaxSeries, entry.Fair, entry.NoRoom = before+fresh.Ahead+1, true, fresh.NoRoom
			s.Apply(index, 1, l.Encode(entry, part))
			bytes, added := s.PromisedBytes(), s.SeriesCount()-before
			if bytes > limit || added != fresh.Fitting || added < fresh.Count && limit-bytes > 50*l.maxSeriesCost {
				t.Fatalf("seed %d: %d series of %+v were added, and the index takes %d bytes of %d", seed, added, fresh, bytes, limit)
			}
		}
	}
}
