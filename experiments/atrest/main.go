// Command atrest writes one window of a fleet as a holder would, in each format of the slice file. It prints the bytes
// for a point, and the time to write and to read one. The grid's levels are left out.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const origin = 2811 * 7 * 24 * time.Hour

var (
	names      = flag.String("fleets", "lines", "with commas")
	devices    = flag.Int("devices", 1, "in each fleet")
	length     = flag.Duration("length", 7*24*time.Hour, "of the runs")
	filePoints = flag.Int("file-points", 16<<20, "after which a file ends")
	missing    = flag.Float64("missing", 0, "the chance that a field lacks a point")
	tries      = flag.Int("tries", 3, "times that the formats are timed in turn; the quickest counts")
)

type series struct {
	t []int64
	v []float64
}

// cost is in bytes and nanoseconds.
type cost struct{ plain, sifted, write, read float64 }

func must[T any](x T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return x
}

func main() {
	flag.Parse()
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "fleet\tversion\tbytes\twith tiers\tns to write\tns to read\t")
	for name := range strings.SplitSeq(*names, ",") {
		all, points := load(must(fleet.New(name, *devices, 1)))
		formats := []int{slice.Version, slice.Version4}
		best := make([]cost, len(formats))
		for try := range *tries {
			for k, format := range formats {
				c := measure(all, format, try == 0)
				if try == 0 {
					best[k] = c
				}
				best[k].write, best[k].read = min(best[k].write, c.write), min(best[k].read, c.read)
			}
		}
		for k, c := range best {
			fmt.Fprintf(out, "%s\t%d\t%.3f\t%.3f\t%.1f\t%.2f\t\n", name, formats[k], c.plain/points, c.sifted/points, c.write/points, c.read/points)
		}
	}
	must(0, out.Flush())
}

func load(f *fleet.Fleet) (all []series, points float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range f.Len() {
		t, v := f.Append(nil, nil, i, int64(origin), int64(origin+*length))
		s := series{t[:0], v[:0]}
		for k := range t {
			if random.Float64() >= *missing {
				s.t, s.v = append(s.t, t[k]), append(s.v, v[k])
			}
		}
		if len(s.t) > 0 {
			all, points = append(all, s), points+float64(len(s.t))
		}
	}
	return all, points
}

func measure(all []series, format int, withTiers bool) (c cost) {
	for len(all) > 0 {
		b, runs, began := slice.Builder{Format: format}, 0, time.Now()
		for points := 0; runs < len(all) && points < *filePoints; runs++ {
			b.Add(uint32(runs), all[runs].t, all[runs].v)
			points += len(all[runs].t)
		}
		data := b.Finish()
		c.write, c.plain = c.write+float64(time.Since(began)), c.plain+float64(len(data))
		c.read += float64(read(data, all[:runs]))
		if withTiers {
			c.sifted += float64(len(must(sift.File(context.Background(), data))))
		}
		all = all[runs:]
	}
	return c
}

// read checks every point of a file, and returns how long they took to decode.
func read(data []byte, want []series) (took time.Duration) {
	const step = 8 << 10
	file := must(slice.Open(data))
	var got series
	var reader slice.Reader
	for id, s := range want {
		run := must(file.Run(uint32(id)))
		reader.Reset(&run)
		for i := 0; i < len(s.t); i += step {
			j, began := min(i+step, len(s.t)), time.Now()
			t, v, err := reader.AppendPoints(got.t[:0], got.v[:0], i, j)
			took, got = took+time.Since(began), must(series{t, v}, err)
			if !slices.Equal(t, s.t[i:j]) || !slices.Equal(vector.Bits(v), vector.Bits(s.v[i:j])) {
				log.Fatalf("series %d came back changed", id)
			}
		}
	}
	return took
}
