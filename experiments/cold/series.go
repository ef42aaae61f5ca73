package main

import (
	"compress/gzip"
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/fleet"
)

// source is a series that has yet to be made or read.
type source struct {
	name string
	load func() ([]int64, []float64)
}

func list(names []string) (all []source) {
	for _, name := range names {
		if file, ok := strings.CutSuffix(filepath.Base(name), ".csv.gz"); ok {
			all = append(all, source{file, func() ([]int64, []float64) { return readCSV(name) }})
			continue
		}
		kind, sensor, _ := strings.Cut(name, "/")
		f := must(fleet.New(kind, 1, 1))
		for i := range f.Len() {
			if own := f.Series(i).Name; sensor == "" || own == sensor {
				all = append(all, source{kind + "/" + own, func() ([]int64, []float64) {
					return f.Append(nil, nil, i, origin, origin+*weeks*7*day)
				}})
			}
		}
	}
	return all
}

func readCSV(path string) (t []int64, v []float64) {
	file := must(os.Open(path))
	defer func() { must(0, file.Close()) }()
	for _, fields := range must(csv.NewReader(must(gzip.NewReader(file))).ReadAll())[1:] {
		t, v = append(t, must(strconv.ParseInt(fields[0], 10, 64))), append(v, must(strconv.ParseFloat(fields[1], 64)))
	}
	if !*retime {
		return t, v
	}
	steps := make([]int64, len(t)-1)
	for i := range steps {
		steps[i] = t[i+1] - t[i]
	}
	usual := slices.Sorted(slices.Values(steps))[len(steps)/2]
	faster := max(1, usual/int64(time.Second))
	var fastT []int64
	var fastV []float64
	for i, at := 0, origin; at < origin+*weeks*7*day; i = (i + 1) % len(steps) {
		fastT, fastV = append(fastT, at), append(fastV, v[i])
		at += max(1, min(steps[i]/faster, int64(10*time.Minute))/1000) * 1000
	}
	return fastT, fastV
}
