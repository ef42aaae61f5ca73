// Command cold counts what charts read from a disk when nothing is cached, and times them when everything is.
//
// It runs the whole protocol, survey included, on weekly slice files in memory. Figures are for one series, and
// count the reads that a chart waits for in turn if all its pieces go side by side. They leave out the files' directories, which many series share.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	day    = int64(24 * time.Hour)
	origin = 2811 * 7 * day
)

var (
	names   = flag.String("series", "scada", "fleets, FLEET/SENSOR, or gzipped CSV files of time,value; with commas")
	days    = flag.String("days", "30,90", "the ranges, with commas")
	method  = flag.String("method", "lttb", "lttb, lttb-time or m4")
	points  = flag.Int("points", 1500, "in a chart")
	gaps    = flag.Bool("gaps", false, "also find the gaps that a chart would show")
	charts  = flag.Int("charts", 8, "of each range")
	plain   = flag.Bool("plain", false, "build no tiers")
	churn   = flag.Bool("churn", false, "the cache keeps nothing from one question to the next")
	price   = flag.Int("price", 32, "the KiB that cost as much as one more read; 128 for an object store")
	weeks   = flag.Int64("weeks", 14, "of history")
	shared  = flag.Int("shared", -1, "add a field with the same times, less so many of the first; sizes include it")
	format  = flag.Int("format", slice.Version4, "of the files; 2 is that of release 0.6.1")
	window  = flag.Int64("window", 7, "days in a file")
	tries   = flag.Int("tries", 9, "times that each chart is timed; the quickest counts")
	profile = flag.String("profile", "", "write a CPU profile to this file; charts have the label SERIES@DAYS")
	retime  = flag.Bool("retime", false, "speed a CSV file up to about 1 Hz, and repeat it")
	workers = flag.Int("workers", 8, "series at a time")
	each    = flag.Bool("each", true, "print a row for each series, and not only the mean")
)

// row is some figures about a series.
type row []float64

func must[T any](x T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return x
}

func main() {
	flag.Parse()
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	all := list(strings.Split(*names, ","))
	rows, turns := make([]row, len(all)), make(chan struct{}, *workers)
	var wg sync.WaitGroup
	for i, s := range all {
		wg.Go(func() {
			turns <- struct{}{}
			rows[i] = measure(s)
			<-turns
		})
	}
	wg.Wait()
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(out, "series\tMpoints\tMB\ttier MB\tbuild ms\t")
	for d := range strings.SplitSeq(*days, ",") {
		fmt.Fprintf(out, "| %sd KB\treads\tin turn\tedge\tmean\twhole\tns/bucket\t", d)
	}
	mean := make(row, len(rows[0]))
	for i, r := range rows {
		for k, x := range r {
			mean[k] += x / float64(len(rows))
		}
		if *each {
			fmt.Fprint(out, "\n", all[i].name, r)
		}
	}
	fmt.Fprint(out, "\nmean", mean, "\n")
	must(0, out.Flush())
}

func (r row) String() (s string) {
	for _, x := range r {
		digits := 0
		if x < 30 {
			digits = 2
		}
		s += "\t" + strconv.FormatFloat(x, 'f', digits, 64)
	}
	return s + "\t"
}

func measure(s source) row {
	h := store(s.load())
	r := row{float64(h.points) / 1e6, float64(h.bytes) / 1e6, float64(h.tierBytes) / 1e6, float64(h.sifting.Milliseconds())}
	for d := range strings.SplitSeq(*days, ",") {
		length := int64(must(strconv.ParseFloat(d, 64)) * float64(day))
		random, sum := rand.New(rand.NewPCG(1, 2)), make(row, 7)
		var took []time.Duration
		for range *charts {
			start := h.first + random.Int64N(h.last-h.first-length)
			spec := &stitch.Spec{Method: chart.Method(*method), Start: start, End: start + length, Points: *points, MaxGaps: 1000}
			if *gaps {
				spec.GapNanos = length / int64(*points)
			}
			cold := h.draw(spec, true)
			for k, x := range []int{cold.bytes / 1000, cold.reads, cold.chain, cold.edge, cold.mean, cold.whole} {
				sum[k] += float64(x) / float64(*charts)
			}
			pprof.Do(context.Background(), pprof.Labels("chart", s.name+"@"+d), func(context.Context) {
				took = append(took, h.time(spec))
			})
		}
		slices.Sort(took)
		sum[6] = float64(took[len(took)/2]) / float64(*points)
		r = append(r, sum...)
	}
	return r
}

// time returns the quickest of a few tries, as the machine may be busy.
func (h *history) time(spec *stitch.Spec) time.Duration {
	least := time.Hour
	for range *tries {
		began := time.Now()
		h.draw(spec, false)
		least = min(least, time.Since(began))
	}
	return least
}
