package sample_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	day         = 24 * time.Hour
	weeks       = 14
	origin      = 1_700_000_000 * int64(time.Second)
	chartPoints = 1500
)

var ranges = []struct {
	name   string
	length time.Duration
}{{"1h", time.Hour}, {"4h", 4 * time.Hour}, {"1d", day}, {"7d", 7 * day}, {"14d", 14 * day}, {"30d", 30 * day}, {"90d", 90 * day}}

// history is many copies of a series in weekly files, mapped as a node maps them, and in all far larger
// than the processor's caches.
type history struct {
	file   *os.File
	mapped []byte
	copies [][]slice.Run
	points int
}

func generate(b *testing.B, shape string) ([]int64, []float64) {
	if shape == "walk+late" {
		shape = "walk"
	}
	if kind, name, ok := strings.Cut(shape, "-"); ok {
		f, err := fleet.New(kind, 1, 1)
		noError(b, err)
		for i := range f.Len() {
			if f.Series(i).Name == name {
				return f.Append(nil, nil, i, origin, origin+int64(weeks*7*day))
			}
		}
	}
	if f, err := fleet.New(shape, 0, 1); err == nil {
		return f.Append(nil, nil, 0, origin, origin+int64(weeks*7*day))
	}
	return slicetest.Make(rand.New(rand.NewPCG(1, 1)), "regular", shape, weeks*7*86400)
}

// weeklyFiles puts each week in a file, and if late, one point in a hundred in a second file.
func weeklyFiles(t []int64, v []float64, late bool) (files [][]byte) {
	for week := range weeks {
		var builders [2]slice.Builder
		i, j := slice.Search(t, origin+int64(week)*int64(7*day)), slice.Search(t, origin+int64(week+1)*int64(7*day))
		for ; late && i+100 < j; i += 100 {
			builders[0].Add(1, t[i:i+99], v[i:i+99])
			builders[1].Add(1, t[i+99:i+100], v[i+99:i+100])
		}
		builders[0].Add(1, t[i:j], v[i:j])
		files = append(files, builders[0].Finish())
		if late {
			files = append(files, builders[1].Finish())
		}
	}
	return files
}

func noError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newHistory(b *testing.B, shape string, bytes int) *history {
	t, v := generate(b, shape)
	files := weeklyFiles(t, v, shape == "walk+late")
	once := slices.Concat(files...)
	h := &history{points: len(t), copies: make([][]slice.Run, min(bytes/len(once)+1, 200))}
	var err error
	h.file, err = os.Create(filepath.Join(b.TempDir(), "history"))
	noError(b, err)
	for range h.copies {
		_, err = h.file.Write(once)
		noError(b, err)
	}
	h.mapped, err = unix.Mmap(int(h.file.Fd()), 0, len(once)*len(h.copies), unix.PROT_READ, unix.MAP_SHARED)
	noError(b, err)
	noError(b, unix.Madvise(h.mapped, unix.MADV_RANDOM))
	b.Cleanup(func() { noError(b, unix.Munmap(h.mapped)); noError(b, h.file.Close()) })
	noError(b, unix.Madvise(h.mapped, unix.MADV_POPULATE_READ))
	rest := h.mapped
	for k := range h.copies {
		for _, data := range files {
			f, err := slice.Open(rest[:len(data)])
			noError(b, err)
			run, err := f.Run(1)
			noError(b, err)
			h.copies[k], rest = append(h.copies[k], run), rest[len(data):]
		}
	}
	return h
}

// charter draws charts of random ranges.
type charter struct {
	part   sample.Part
	r      *rand.Rand
	edges  []int
	times  []int64
	values []float64
	picks  []sample.Point
}

func (c *charter) draw(b *testing.B, runs []slice.Run, method string, length time.Duration) {
	start := origin + c.r.Int64N(int64(weeks*7*day-length))
	c.part.Reset(runs, nil, nil, start, start+int64(length))
	n := c.part.Len()
	if n <= chartPoints && method != "m4" { // as in an outage: the chart is the points
		c.times, c.values = c.part.AppendPoints(c.times[:0], c.values[:0], 0, n)
		noError(b, c.part.Err())
		return
	}
	c.edges, c.times = c.edges[:0], c.times[:0]
	if method == "lttb" {
		step := math.Nextafter(float64(n-2)/float64(chartPoints-2), math.Inf(1))
		for i := range chartPoints - 1 {
			c.edges = append(c.edges, 1+int(float64(i)*step))
		}
	} else {
		for i := range int64(chartPoints) {
			c.times = append(c.times, start+i*(int64(length)/chartPoints))
		}
		c.edges = slices.Compact(c.part.AppendRanks(c.edges, c.times))
	}
	if method == "m4" {
		c.picks = c.part.AppendM4(c.picks[:0], c.edges)
	} else {
		c.picks = lttb(c.picks[:0], &c.part, c.edges[1:len(c.edges)-1])
	}
	noError(b, c.part.Err())
}

var tier = flag.Int("tier", int(vector.AVX512), "for benchmarks: 0 for portable code, 1 for AVX2, 2 for AVX-512")

func BenchmarkChart(b *testing.B) {
	vector.Limit(vector.Tier(*tier))
	defer vector.Limit(vector.AVX512)
	more := []string{"walk+late", "decimalramp", "floatramp", "sawtooth", "steps", "binary", "float32", "noise"}
	for _, sensor := range strings.Fields(`power torque energy status oil_pressure vibration_1 pitch_1 current_1
		winding_temp_1 bearing_temp_1 cabinet_temp_1`) {
		more = append(more, "scada-"+sensor)
	}
	for _, sensor := range strings.Fields(`power rotor_speed voltage_1 grid_power anemometer energy status
		winding_temp_1 bearing_temp_1 tower_tilt`) {
		more = append(more, "mixed-"+sensor)
	}
	for _, shape := range append(fleet.Shapes(), more...) {
		b.Run(shape, func(b *testing.B) {
			h := newHistory(b, shape, 600<<20)
			for _, method := range []string{"lttb", "time", "m4"} {
				for _, span := range ranges {
					b.Run(method+"/"+span.name, func(b *testing.B) {
						c := charter{r: rand.New(rand.NewPCG(1, 2))}
						var took []time.Duration
						for i := 0; b.Loop(); i++ {
							start := time.Now()
							c.draw(b, h.copies[i%len(h.copies)], method, span.length)
							took = append(took, time.Since(start))
						}
						slices.Sort(took)
						b.ReportMetric(float64(took[len(took)/2])/chartPoints, "median-ns/bucket")
						b.ReportMetric(float64(took[len(took)/20])/chartPoints, "quiet-ns/bucket") // with the core to itself
						b.ReportMetric(float64(len(h.mapped)/len(h.copies))/float64(h.points), "B/point")
					})
				}
			}
		})
	}
}

// BenchmarkCold empties the page cache before each chart, and reports what share of the range's bytes
// the chart brought back in.
func BenchmarkCold(b *testing.B) {
	for _, shape := range []string{"walk", "jitter", "counter", "arc"} {
		b.Run(shape, func(b *testing.B) {
			h := newHistory(b, shape, 0)
			noError(b, h.file.Sync())
			for _, span := range ranges[2:] {
				b.Run(span.name, func(b *testing.B) {
					c := charter{r: rand.New(rand.NewPCG(1, 2))}
					var read int64
					for b.Loop() {
						b.StopTimer()
						noError(b, unix.Madvise(h.mapped, unix.MADV_DONTNEED))
						noError(b, unix.Fadvise(int(h.file.Fd()), 0, 0, unix.FADV_DONTNEED))
						read -= usage(b).Inblock * 512
						b.StartTimer()
						c.draw(b, h.copies[0], "lttb", span.length)
						read += usage(b).Inblock * 512
					}
					stored := float64(len(h.mapped)) * float64(span.length) / float64(weeks*7*day)
					b.ReportMetric(100*float64(read)/float64(b.N)/stored, "%read")
				})
			}
		})
	}
}

func usage(b *testing.B) (u unix.Rusage) {
	noError(b, unix.Getrusage(unix.RUSAGE_SELF, &u))
	return u
}
