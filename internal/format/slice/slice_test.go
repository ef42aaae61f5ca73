package slice

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

func openRun(tb testing.TB, data []byte, id uint32) Run {
	tb.Helper()
	f, err := Open(data)
	if err != nil {
		tb.Fatal(err)
	}
	run, err := f.Run(id)
	if err != nil {
		tb.Fatal(err)
	}
	return run
}

func build(t []int64, v []float64) []byte {
	var b Builder
	b.Add(7, t, v)
	return b.Finish()
}

func TestEveryShapeComesBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var b Builder // reused, which must not show
	for _, values := range slicetest.ValueShapes {
		for _, times := range slicetest.TimeShapes {
			for _, n := range []int{1, 2, 1 + r.IntN(600), 256 * (1 + r.IntN(40)), 1 + 256*r.IntN(40)} {
				ts, vs := slicetest.Make(r, times.Name, values.Name, n)
				for i := 0; i < n; {
					j := min(n, i+r.IntN(700))
					b.Add(7, ts[i:j], vs[i:j])
					i = j
				}
				data := b.Finish()
				if !bytes.Equal(data, build(ts, vs)) {
					t.Fatalf("%s %s: the bytes depend on how %d points were added", times.Name, values.Name, n)
				}
				if err := checkRun(r, openRun(t, data, 7), ts, vs); err != nil {
					t.Fatalf("%s %s, %d points: %v", times.Name, values.Name, n, err)
				}
			}
		}
	}
}

func checkRun(r *rand.Rand, run Run, ts []int64, vs []float64) error {
	t, v, err := run.AppendPoints(nil, nil, 0, run.Len())
	if err != nil || !slices.Equal(t, ts) || !slices.Equal(vector.Bits(v), vector.Bits(vs)) {
		return fmt.Errorf("points differ (%w)", err)
	}
	if err := checkOutlines(r, run); err != nil {
		return err
	}
	var asked []int64
	for range 50 {
		asked = append(asked, ts[r.IntN(len(ts))]+r.Int64N(3)-1)
	}
	slices.Sort(asked)
	found := map[int]float64{}
	if err := run.Find(asked, func(i int, v float64) { found[i] = v }); err != nil {
		return err
	}
	for i, at := range asked {
		want, there := slices.BinarySearch(ts, at)
		if got, err := run.Rank(at); got != want || err != nil {
			return fmt.Errorf("rank of %d is %d, want %d (%w)", at, got, want, err)
		}
		if v, ok := found[i]; ok != there || ok && math.Float64bits(v) != math.Float64bits(vs[want]) {
			return fmt.Errorf("at %d found %v, %v", at, v, ok)
		}
	}
	return nil
}

func TestEveryProcessorWritesTheSameBytes(t *testing.T) {
	defer vector.Limit(vector.AVX512)
	r := rand.New(rand.NewPCG(7, 8))
	for _, values := range slicetest.ValueShapes {
		for _, times := range slicetest.TimeShapes {
			ts, vs := slicetest.Make(r, times.Name, values.Name, 1+r.IntN(2000))
			want := build(ts, vs)
			for tier := vector.Portable; tier <= vector.AVX512; tier++ {
				vector.Limit(tier)
				if err := checkRun(r, openRun(t, want, 7), ts, vs); err != nil || !bytes.Equal(build(ts, vs), want) {
					t.Fatalf("%s %s differs at tier %d (%v)", times.Name, values.Name, tier, err)
				}
			}
		}
	}
}

func TestOddValuesAmongDecimals(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	odd := []float64{math.Copysign(0, -1), math.Pi, 1e-9, -9999, 1e15, 5e-324, -math.MaxFloat64, 0.12345}
	for range 300 {
		ts, vs := slicetest.Make(r, "regular", []string{"walk", "integers", "narrowed"}[r.IntN(3)], 1+r.IntN(600))
		for range r.IntN(1 << r.IntN(9)) {
			vs[r.IntN(len(vs))] = odd[r.IntN(len(odd))]
		}
		if err := checkRun(r, openRun(t, build(ts, vs), 7), ts, vs); err != nil {
			t.Fatal(err)
		}
	}
}

func TestManyRuns(t *testing.T) {
	var b Builder
	for id := range uint32(1000) {
		b.Add(3*id+1, []int64{int64(id)}, []float64{float64(id)})
	}
	f, err := Open(b.Finish())
	if err != nil {
		t.Fatal(err)
	}
	for id := range uint32(3003) {
		run, err := f.Run(id)
		if first, _ := run.Span(); (err == nil) != (id%3 == 1 && id < 3000) || errors.Is(err, ErrDamaged) || err == nil && first != int64(id/3) {
			t.Fatalf("series %d starts at %d: %v", id, first, err)
		}
	}
	f, err = Open(b.Finish())
	if err != nil || f.runs != 0 {
		t.Fatalf("an empty file gives %v", err)
	}
}

func TestBuilderRefusesDisorder(t *testing.T) {
	for name, add := range map[string]func(b *Builder){
		"falling ID":          func(b *Builder) { b.Add(1, []int64{9}, []float64{0}) },
		"repeat across calls": func(b *Builder) { b.Add(2, []int64{5}, []float64{0}) },
		"repeat in a call":    func(b *Builder) { b.Add(2, []int64{6, 6}, []float64{0, 0}) },
		"fall between leaves": func(b *Builder) {
			t := make([]int64, LeafLen+1)
			for i := range LeafLen {
				t[i] = int64(i)
			}
			b.Add(3, t, make([]float64, len(t)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("no panic")
				}
			}()
			var b Builder
			b.Add(2, []int64{5}, []float64{0})
			add(&b)
			b.Finish()
		})
	}
}

func TestSizes(t *testing.T) {
	for _, c := range []struct {
		times, values string
		most          float64
	}{
		{"regular", "walk", 1.35}, {"regular", "narrowed", 1.4}, {"regular", "sentinels", 1.55}, {"regular", "flat", 0.25},
		{"jittered", "float32", 3.7}, {"outages", "counter", 1.5},
	} {
		const n = 300_000
		got := float64(len(build(slicetest.Make(rand.New(rand.NewPCG(1, 2)), c.times, c.values, n)))) / n
		t.Logf("%s %s: %.3f", c.times, c.values, got)
		if got > c.most {
			t.Errorf("%s %s takes %.3f bytes a point, want at most %v", c.times, c.values, got, c.most)
		}
	}
}

// sampleFile has every kind of unit and column, and needs no function whose rounding varies by processor.
func sampleFile(longest int) []byte {
	var b Builder
	r := rand.New(rand.NewPCG(5, 6))
	for id, c := range []struct {
		times, values string
		n             int
	}{{"regular", "decimalramp", longest}, {"jittered", "tenths", 600}, {"vast", "bits", 20}, {"negative", "zeros", 1}} {
		t, v := slicetest.Make(r, c.times, c.values, c.n)
		v[c.n/2] = 3e38
		b.Add(uint32(id), t, v)
	}
	t, v := slicetest.Make(r, "regular", "flat", 513)
	for i := range v {
		v[i] = float64(float32(float64(i*i) / 10))
	}
	b.Add(4, t, v)
	return b.Finish()
}

// sampleInFormat1 is sampleFile(16400) in that format.
//
//go:embed testdata/format1.slice
var sampleInFormat1 []byte

func TestFormatIsFrozen(t *testing.T) {
	const want = "0c8f32fe431415b72a0d2222496eca3014ccf2f19b08f2895d524a13939c972a"
	if got := fmt.Sprintf("%x", sha256.Sum256(sampleFile(17000))); got != want {
		t.Errorf("the hash is %s, want %s; a new format needs a new version", got, want)
	}
}

func TestFormat1AndItsExtractsHaveTheSamePoints(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for id := range uint32(5) {
		want, old := openRun(t, sampleFile(16400), id), openRun(t, sampleInFormat1, id)
		ts, vs, err := want.AppendPoints(nil, nil, 0, want.Len())
		extract, failure := old.Extract(math.MaxInt)
		if err := errors.Join(err, failure, checkRun(r, old, ts, vs), checkRun(r, openRun(t, extract, id), ts, vs)); err != nil || old.file.version != 1 {
			t.Errorf("series %d, of version %d: %v", id, old.file.version, err)
		}
	}
}

// readAll decodes every unit of the runs with IDs below five, and goes on after errors.
func readAll(data []byte) (digest string, failed error) {
	f, err := Open(data)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	var r Reader
	for id := range uint32(5) {
		run, err := f.Run(id)
		failed = errors.Join(failed, err)
		if err != nil {
			continue
		}
		r.Reset(&run)
		if f.version >= Version4 {
			failed = errors.Join(failed, readInTurn(&r, hash))
		}
		for k := range unitsAt(0, run.n) {
			t, v, err := r.Leaf(k)
			failed = errors.Join(failed, err)
			if err == nil {
				rank, _ := r.Rank(t[0] + 1000)
				fmt.Fprint(hash, rank, t[0], v[0])
			}
			o, err := r.LeafOutline(k)
			failed = errors.Join(failed, err)
			if err == nil {
				fmt.Fprint(hash, o.Time(0), o.Value(0))
			}
		}
		for level := 1; level <= r.Levels(); level++ {
			for k := range unitsAt(level, run.n) {
				_, pageErr := r.Page(level, k)
				sums, err := r.Sums(level, k)
				o, outlineErr := r.PageOutline(level, k)
				failed = errors.Join(failed, pageErr, outlineErr, err)
				if outlineErr == nil {
					o.Extremes(0, o.Start(1))
				}
				if err == nil {
					sums.AddTo(new(exact.Int128), new(exact.Total), 0, 1)
				}
			}
		}
	}
	return string(hash.Sum(nil)), failed
}

func TestEveryByteIsChecked(t *testing.T) {
	checkEveryByte(t, slices.Clone(sampleInFormat1), 0)
	checkEveryByte(t, sampleFile(16400), footerSize)
}

func checkEveryByte(t *testing.T, data []byte, footer int) {
	want, err := readAll(data)
	if err != nil {
		t.Fatal(err)
	}
	for i := range data {
		data[i] ^= 1 << (i % 8)
		got, err := readAll(data)
		if padding := i >= len(data)-vector.Overread && i < len(data)-footer; padding && got != want || padding == errors.Is(err, ErrDamaged) {
			t.Fatalf("damage at byte %d of %d gives %v", i, len(data), err)
		}
		data[i] ^= 1 << (i % 8)
	}
	for size := range data {
		if _, err := Open(data[:size]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("the first %d bytes give %v", size, err)
		}
	}
}

func TestAWholeUnitInTheWrongPlaceIsDamage(t *testing.T) {
	data := sampleFile(2000)
	run := openRun(t, data, 0)
	table := data[run.table:]
	copy(table, table[offsetSize:3*offsetSize]) // leaf 0 now leads to leaf 1
	if _, _, err := run.AppendPoints(nil, nil, 0, 1); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// FuzzRead reaches the decoders with any bytes, as they run before a unit's checksum is verified.
func FuzzRead(f *testing.F) {
	f.Add(sampleInFormat1)
	f.Add(sampleFile(600))
	f.Add(pinnedInFormat4)
	f.Fuzz(func(t *testing.T, data []byte) {
		defer vector.Limit(vector.AVX512)
		fast, fastErr := readAll(slices.Clip(data))
		vector.Limit(vector.Portable)
		if slow, err := readAll(slices.Clip(data)); slow != fast || (err == nil) != (fastErr == nil) {
			t.Fatalf("assembly gives %v, and portable code %v", fastErr, err)
		}
	})
}

func BenchmarkBuilder(b *testing.B) {
	for _, values := range slicetest.ValueShapes {
		b.Run(values.Name, func(b *testing.B) {
			t, v := slicetest.Make(rand.New(rand.NewPCG(1, 2)), "regular", values.Name, 604_800)
			size := 0
			for b.Loop() {
				size = len(build(t, v))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(t)), "ns/point")
			b.ReportMetric(float64(size)/float64(len(t)), "B/point")
		})
	}
}

func BenchmarkShortRuns(b *testing.B) {
	const runs = 40_000
	for _, n := range []int{10, 100} {
		t, v := slicetest.Make(rand.New(rand.NewPCG(1, 2)), "regular", "walk", runs*n)
		buildAll := func() []byte {
			var builder Builder
			for id := range runs {
				builder.Add(uint32(id), t[id*n:(id+1)*n], v[id*n:(id+1)*n])
			}
			return builder.Finish()
		}
		b.Run(fmt.Sprint("build", n), func(b *testing.B) {
			for b.Loop() {
				buildAll()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(t)), "ns/point")
			b.ReportMetric(float64(len(buildAll()))/float64(len(t)), "B/point")
		})
		b.Run(fmt.Sprint("find", n), func(b *testing.B) {
			f, err := Open(buildAll())
			for i := uint32(0); b.Loop() && err == nil; i += 7919 {
				_, err = f.Run(i % runs)
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
