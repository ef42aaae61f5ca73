package differ

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

const window = 10

var power = series.Series{Name: "power"}

func outlineOf(one archive.Series, files ...archive.File) Outline {
	o := Outline{}
	o.Add(&archive.Image{Series: []archive.Series{one}, Files: files}, func(series.Series) int64 { return math.MinInt64 })
	return o
}

func fileOf(n int, first, last int64) archive.File {
	return archive.File{
		Ref:  cluster.FileRef{ID: cluster.FileID{Job: uint64(n)}, Checksum: uint64(n)},
		Runs: []manifest.RunInfo{{Count: 1, First: first, Last: last}},
	}
}

func TestSpansHaveJustTheTimesWhoseFilesDiffer(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var all []archive.File
		for n := range 8 {
			first := r.Int64N(5*window) - 2*window
			all = append(all, fileOf(n, first, min(first+r.Int64N(window), (cluster.WindowOf(first, window)+1)*window-1)))
		}
		draw := func() (*archive.Image, map[int64]int) {
			one, bits := archive.Series{Name: power, KeepFrom: r.Int64N(2*window) - 3*window}, map[int64]int{}
			files := slices.DeleteFunc(slices.Clone(all), func(archive.File) bool { return r.IntN(5) == 0 })
			for i, f := range files {
				run := f.Runs[0]
				if r.IntN(6) == 0 {
					one.Hidden = append(one.Hidden, manifest.Hole{File: f.Ref.ID, First: run.First + 1, Last: run.First + 1 + r.Int64N(4)})
				}
				files[i].Whole = one.KeepFrom <= run.First && one.Hidden.In(f.Ref.ID) == nil
				for at := max(run.First, one.KeepFrom); at <= run.Last; at++ {
					if !one.Hidden.In(f.Ref.ID).Cover(at, at) {
						bits[at] |= 1 << f.Ref.Checksum
					}
				}
			}
			return &archive.Image{Series: []archive.Series{one}, Files: files}, bits
		}
		a, had := draw()
		b, wanted := draw()
		have, want := Pair(a, b, window, func(series.Series) int64 { return math.MinInt64 })
		spans := slices.Concat(Batches(Spans(have, want, window), 3)...)
		for at := int64(-3 * window); at < 4*window; at++ {
			in := len(slices.DeleteFunc(slices.Clone(spans), func(s Span) bool { return at < s.First || at > s.Last }))
			var listed int
			for _, p := range want[power].Pieces {
				if p.First <= at && at <= p.Last {
					listed |= 1 << p.File.Ref.Checksum
				}
			}
			if differs := had[at] != wanted[at]; in > 1 || in > 0 && listed != wanted[at] || differs && in == 0 || !differs && had[at] != 0 && in > 0 {
				t.Fatalf("seed %d: time %d, in files %b and %b, is in %d of %+v", seed, at, had[at], wanted[at], in, spans)
			}
		}
	}
}

func TestASeriesOfAnotherTypeDiffersEverywhere(t *testing.T) {
	f := fileOf(1, 2, 7)
	spans := Spans(outlineOf(archive.Series{Name: power}, f), outlineOf(archive.Series{Name: power, Type: uint8(series.Integer)}, f), window)
	if len(spans) != 1 || !spans[0].Anew || spans[0].First != 2 || spans[0].Last != 7 {
		t.Errorf("got %+v", spans)
	}
}

func TestHalvesHaveEachTimeOnce(t *testing.T) {
	for _, whole := range []Span{{First: math.MinInt64, Last: math.MaxInt64 - 1}, {First: -1, Last: 0}, {First: 4, Last: 6}} {
		if a, b := Halve([]Span{whole}); a[0].First != whole.First || a[0].Last < a[0].First || b[0].First != a[0].Last+1 || b[0].Last < b[0].First || b[0].Last != whole.Last {
			t.Errorf("%+v gives %+v and %+v", whole, a, b)
		}
	}
}

func TestAPatchGivesTheWantedBitsAndRepeatsNoPoint(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func() (p Points) {
			for at := range int64(8) {
				if r.IntN(8) > 0 {
					p.T, p.V = append(p.T, at), append(p.V, math.Copysign(0, float64(r.IntN(12)-1)))
				}
			}
			return p
		}
		have, want := draw(), draw()
		patch, got := Compare(have, want), map[int64]uint64{}
		for i, at := range have.T {
			if at < patch.First || at > patch.Last {
				got[at] = math.Float64bits(have.V[i])
			}
		}
		if len(got)+len(patch.Missing.T) != len(want.T) {
			t.Fatalf("seed %d: %+v does not turn %v into %v", seed, patch, have, want)
		}
		for i, at := range patch.Missing.T {
			got[at] = math.Float64bits(patch.Missing.V[i])
		}
		for i, at := range want.T {
			if bits, has := got[at]; !has || bits != math.Float64bits(want.V[i]) {
				t.Fatalf("seed %d: %+v does not turn %v into %v", seed, patch, have, want)
			}
		}
	}
}
