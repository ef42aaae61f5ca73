package sift

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const day = 86400e9

func must[T any](x T, err error) T {
	if err != nil {
		panic(err)
	}
	return x
}

// sensors returns a file with two days of some of the mixed fleet's sensors.
func sensors(names ...string) []byte {
	f, b := must(fleet.New("mixed", 1, 1)), slice.Builder{}
	for id, name := range names {
		i, _ := f.Find(name)
		t, v := f.Append(nil, nil, i, 20000*day, 20002*day)
		b.Add(uint32(id), t, v)
	}
	return b.Finish()
}

// chart walks a run in buckets of so many points, or of so many nanoseconds, and finds its gaps.
func chart(part *sample.Part, run slice.Run, aim sample.Aim) ([]sample.Point, error) {
	first, last := run.Span()
	part.Reset([]slice.Run{run}, nil, nil, first, last)
	part.Aim(aim)
	edges := []int{1}
	for i := 1; aim.Points > 0 && i+aim.Points < run.Len(); i += aim.Points {
		edges = append(edges, i+aim.Points)
	}
	var times []int64
	for t := first + aim.Nanos; aim.Nanos > 0 && t < last; t += aim.Nanos {
		times = append(times, t)
	}
	edges = append(part.AppendEdges(edges, times, run.Len()), run.Len())
	picks := part.AppendGaps(part.Walk(nil, edges, part.At(0), nil), 60e9, 100)
	return picks, part.Err()
}

func TestSiftingChangesNoPointAndNoChart(t *testing.T) {
	names := []string{"current_1", "cabinet_temp_1", "energy", "tower_strain_1", "brake_pressure", "vane_sector", "tower_tilt"}
	var part sample.Part
	plain := sensors(names...)
	data := must(File(t.Context(), plain))
	if again := must(File(t.Context(), data)); !bytes.Equal(again, data) {
		t.Fatal("sifting a second time changed the file")
	}
	for id, name := range names {
		before, after := must(must(slice.Open(plain)).Run(uint32(id))), must(must(slice.Open(data)).Run(uint32(id)))
		copied := must(must(slice.Open(must(after.Extract(len(data))))).Run(uint32(id)))
		if !after.HasTier() || len(copied.Sieves()) != len(after.Sieves()) {
			t.Fatalf("%s has %d sieves, and its copy %d", name, len(after.Sieves()), len(copied.Sieves()))
		}
		wantT, wantV, _ := before.AppendPoints(nil, nil, 0, before.Len())
		gotT, gotV, err := copied.AppendPoints(nil, nil, 0, copied.Len())
		if err != nil || !slices.Equal(gotT, wantT) || !slices.Equal(vector.Bits(gotV), vector.Bits(wantV)) {
			t.Fatalf("%s has other points: %v", name, err)
		}
		for _, aim := range []sample.Aim{{Points: 1728}, {Points: 5184}, {Nanos: 1731e9}, {Nanos: 5194e9}} {
			if got, want := must(chart(&part, copied, aim)), must(chart(&part, before, aim)); !slices.Equal(got, want) {
				t.Fatalf("%s, %+v: got %v, want %v", name, aim, got, want)
			}
		}
	}
}

func TestALongChartReadsLittle(t *testing.T) {
	data := must(File(t.Context(), sensors("current_1")))
	for _, aim := range []sample.Aim{{Points: 1728}, {Points: 5184}, {Nanos: 1731e9}, {Nanos: 5194e9}} {
		c := colddisk.New(data, 4096)
		c.Prompt = true
		must(chart(new(sample.Part), must(must(slice.OpenFrom(c, len(data))).Run(0)), aim))
		if c.Reads > 6 || c.Bytes > len(data)/5 {
			t.Errorf("%+v took %d reads, and %d of %d bytes", aim, c.Reads, c.Bytes, len(data))
		}
	}
}

var smallAims = []sample.Aim{{Points: 33}, {Points: 100}, {Nanos: 35e9}, {Nanos: 110e9}}

// smallFile has a run with two sieves, uneven times, an outage and a sentinel.
func smallFile() []byte {
	t, v := slicetest.Make(rand.New(rand.NewPCG(1, 2)), "jittered", "walk", 1500)
	for i := 700; i < len(t); i++ {
		t[i] += 300e9
	}
	v[1000] = 3e38
	return withSmallSieves(slice.Builder{}, t, v)
}

// linkedFile is like smallFile, with links of both kinds and arcs.
func linkedFile() []byte {
	t, v := slicetest.Make(rand.New(rand.NewPCG(1, 2)), "jittered", "integers", 1500)
	for i := 300; i < 1200; i++ {
		v[i] = float64(i / 70 % 3)
		if i > 700 {
			t[i], v[i] = t[i-1]+1e9, v[i]*float64(i)
		}
	}
	return withSmallSieves(slice.Builder{Format: slice.Version4}, t, v)
}

func withSmallSieves(b slice.Builder, t []int64, v []float64) []byte {
	b.Add(0, t, v)
	run := must(must(slice.Open(b.Finish())).Run(0))
	fine, coarse := slice.Sieve{Points: 30, Nanos: 30e9, BlockBits: 2}, slice.Sieve{Points: 90, Nanos: 90e9, BlockBits: 4}
	if run.MayLink() {
		fine.Reach, coarse.Arcs = 2, true
	}
	run = must(Run(&run, fine, coarse))
	return must(run.Extract(math.MaxInt))
}

func smallCharts(part *sample.Part, data []byte) (all []sample.Point, err error) {
	f, err := slice.Open(data)
	if err != nil {
		return nil, err
	}
	run, err := f.Run(0)
	for k := 0; k < len(smallAims) && err == nil; k++ {
		var picks []sample.Point
		picks, err = chart(part, run, smallAims[k])
		all = append(all, picks...)
	}
	return all, err
}

func TestDamageToATierChangesNoChart(t *testing.T) {
	for _, data := range [][]byte{smallFile(), linkedFile()} {
		checkDamage(t, data)
	}
}

func checkDamage(t *testing.T, data []byte) {
	var part sample.Part
	caught := 0
	want := must(smallCharts(&part, data))
	for i := range data {
		data[i] ^= 1 << (i % 8)
		got, err := smallCharts(&part, data)
		if errors.Is(err, slice.ErrDamaged) {
			caught++
		} else if err != nil || !slices.Equal(got, want) {
			t.Fatalf("damage at byte %d of %d gives other picks, or %v", i, len(data), err)
		}
		data[i] ^= 1 << (i % 8)
	}
	if caught < len(data)/2 {
		t.Fatalf("the charts read only %d of %d bytes", caught, len(data))
	}
}

// FuzzTier reaches the decoders with any bytes, as they run before a page's checksum is verified.
func FuzzTier(f *testing.F) {
	f.Add(uint16(40), []byte{0xff, 0xff, 0xff, 0xff})
	files := [][]byte{smallFile(), linkedFile()}
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		for _, sound := range files {
			data, want := slices.Clip(slices.Clone(sound)), must(smallCharts(new(sample.Part), sound))
			copy(data[int(at)%len(data):], damage)
			if got, err := smallCharts(new(sample.Part), data); err == nil && !slices.Equal(got, want) {
				t.Fatal("the picks changed")
			}
		}
	})
}

func TestTiersAreFrozen(t *testing.T) {
	const want = "3203998282d204475c6b4f17235f1b03137ad33066b3faf465aa7b48d8ede13e"
	defer vector.Limit(vector.AVX512)
	for tier := vector.Portable; tier <= vector.AVX512 && vector.Limit(tier) == tier; tier++ {
		data := slices.Concat(smallFile(), must(File(t.Context(), sensors("power", "status"))))
		if got := fmt.Sprintf("%x", sha256.Sum256(data)); got != want {
			t.Fatalf("the files' hash is %s, want %s; if what a reader expects has changed, that needs a new version", got, want)
		}
	}
}

func TestNewTiersAreTheSameOnEveryProcessor(t *testing.T) {
	defer vector.Limit(vector.AVX512)
	f, b := must(fleet.New("mix", 1, 1)), slice.Builder{Format: slice.Version4}
	for id, name := range []string{"quantised_1", "clamped_1", "clamped_jittered_1", "stepped_1", "counter_steady_1", "calculated_1"} {
		i, _ := f.Find(name)
		times, values := f.Append(nil, nil, i, 20000*day, 20002*day)
		b.Add(uint32(id), times, values)
	}
	plain := b.Finish()
	want := slices.Concat(linkedFile(), must(File(t.Context(), plain)))
	for tier := vector.Portable; tier < vector.AVX512; tier++ {
		vector.Limit(tier)
		if !bytes.Equal(slices.Concat(linkedFile(), must(File(t.Context(), plain))), want) {
			t.Errorf("the instructions of tier %d give other bytes", tier)
		}
	}
}

func BenchmarkFile(b *testing.B) {
	data := sensors("power", "current_1", "cabinet_temp_1", "energy", "vibration_1", "status")
	points := 0
	for k := range 6 {
		run := must(must(slice.Open(data)).RunAt(k))
		points += run.Len()
	}
	for b.Loop() {
		must(File(b.Context(), data))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
}
