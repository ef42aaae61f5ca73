package home_test

import (
	"context"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
)

func (r *rig) storeAs(kind series.Type, name series.Series, times []int64) {
	var b batch.Builder
	b.AddTyped(name, kind, times, make([]float64, len(times)), 1)
	_, err := r.Writer.Write(context.Background(), b.Split(1))
	r.must(err)
}

func (r *rig) replaceByIntegers(name series.Series, times []int64) {
	rows := 0
	_, err := r.Replace(context.Background(), &chart.Replacement{Next: func() (*chart.Line, series.Type, error) {
		if rows++; rows > 1 {
			return nil, series.Integer, io.EOF
		}
		return &chart.Line{Series: name, T: times, V: make([]float64, len(times))}, series.Integer, nil
	}}, 1<<20)
	r.must(err)
}

func (r *rig) typeAt(index uint64, name series.Series) series.Type {
	reading, err := r.Home.Read(context.Background(), 0, index, &home.Selection{Exact: []series.Series{name}, First: math.MinInt64, Last: math.MaxInt64})
	r.require(err == nil && len(reading.Views) == 1, "the read gave %v", err)
	return reading.Views[0].Type
}

// The floats are at the seconds 1, 3 and 5, and another series of their device lies around them.
func TestIntegersChangeATypeJustIfNoFloatIsLeft(t *testing.T) {
	device := series.NewDevice(map[string]string{"id": "typed"})
	name, neighbour := series.Series{Name: "k", Device: device}, series.Series{Name: "p", Device: device}
	for _, age := range []time.Duration{week, 50 * week} { // the latter is shelved
		for _, c := range []struct {
			deleted [][2]int64
			want    series.Type
		}{{[][2]int64{{1, 5}}, series.Integer}, {[][2]int64{{1, 3}, {5, 5}}, series.Integer}, {[][2]int64{{1, 1}, {5, 5}}, series.Float}, {[][2]int64{{3, 5}}, series.Float}} {
			for _, points := range []int{0, 1, 40_000} { // by a replacement of the last span, through the log, and straight into files
				onTunedNode(t, home.Tuning{ManifestBytes: 4}, func(r *rig) {
					start := (r.now()-int64(age))/int64(week)*int64(week) + int64(time.Hour)
					at := func(second int64) int64 { return start + second*int64(time.Second) }
					r.storeAs(series.Float, name, []int64{at(1), at(3), at(5)})
					r.storeAs(series.Float, neighbour, []int64{at(0), at(9), r.now()})
					r.must(r.Leaders.Seal(context.Background()))
					r.process.Sleep(time.Hour)
					r.require(len(r.files(".manifest")) > 0 == (age > week), "at the age of %v there are the manifests %v", age, r.files(".manifest"))
					before := r.Home.LocalStats(0).Applied
					for i, span := range c.deleted {
						if points > 0 || i < len(c.deleted)-1 {
							r.delete(chart.Deletion{Exact: []series.Series{name}, Start: at(span[0]), End: at(span[1]) + 1})
							continue
						}
						r.replaceByIntegers(name, slices.Compact([]int64{at(span[0]), at(span[1])}))
					}
					if times := make([]int64, points); points > 0 {
						for i := range times {
							times[i] = r.now() - int64(points-i)
						}
						r.storeAs(series.Integer, name, times)
					}
					got := r.typeAt(r.Home.LocalStats(0).Applied, name)
					r.require(got == c.want, "at the age of %v, erasing %v and writing %d integers gave the type %v", age, c.deleted, points, got)
					r.require(r.typeAt(before, name) == series.Float, "an earlier snapshot has changed")
				})
			}
		}
	}
}
