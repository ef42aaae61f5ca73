// Command meeting says how soon an lttb-time walk from a later start meets the one before, for each sensor of a fleet.
// That decides where a refresh's marks should lie.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	end       = int64(1_800_000_000 * time.Second)
	refreshes = 30
	every     = int64(10 * time.Second)
)

var limits = []int{2, 5, 14, 60, 300, 1400}

func main() {
	name, length := flag.String("fleet", "scada", "the fleet"), flag.Duration("range", 24*time.Hour, "the chart's range")
	flag.Parse()
	f, err := fleet.New(*name, 1, 1)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("walks that met by held pick", limits, "and never")
	total := make([]int, len(limits)+1)
	for i := range f.Len() {
		counts := meetings(f, i, int64(*length))
		for k, n := range counts {
			total[k] += n
		}
		if counts[len(limits)]+counts[len(limits)-1] > 0 {
			fmt.Println(f.Series(i).Name, counts)
		}
	}
	fmt.Println("all", total)
}

func meetings(f *fleet.Fleet, series int, length int64) []int {
	t, v := f.Append(nil, nil, series, end-length, end+refreshes*every)
	counts := make([]int, len(limits)+1)
	var held []int64
	for k := range int64(refreshes + 1) {
		picks, _ := reference.Chart(chart.LTTBTime, t, v, end-length+k*every, end+k*every, chart.DefaultPoints)
		met := slices.IndexFunc(held, func(t int64) bool {
			i, found := slices.BinarySearch(picks, t)
			return found && (i > 0) == (t > held[0])
		})
		if k > 0 && met < 0 {
			counts[len(limits)]++
		} else if k > 0 {
			at, _ := slices.BinarySearch(limits, met)
			counts[at]++
		}
		held = picks
	}
	return counts
}
