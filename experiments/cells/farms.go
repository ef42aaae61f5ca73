//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const boardLines, boardPoints = 200, 1500

var end = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// farmland is the fleet. Its series are numbered, with a turbine's fields in a row.
type farmland struct {
	signals  *fleet.Fleet
	turbines [][]int // by farm
	farmOf   []int
}

func newFarmland() *farmland {
	f, sizes := new(farmland), rand.New(rand.NewPCG(1, 1))
	for farm := range *farms {
		size := 10 + sizes.IntN(1+sizes.IntN(61))
		if f.turbines = append(f.turbines, nil); farm%16 == 0 || *alike {
			size = boardLines
		}
		for range size {
			f.turbines[farm], f.farmOf = append(f.turbines[farm], len(f.farmOf)), append(f.farmOf, farm)
		}
	}
	f.signals = get(fleet.New("sparse", f.count(), 7))
	return f
}

func (f *farmland) count() int { return len(f.farmOf) * *fields }

func (f *farmland) name(series int) client.Series {
	turbine := series / *fields
	return client.Series{Name: fmt.Sprint("s", series%*fields), Labels: map[string]string{"farm": fmt.Sprint("F", f.farmOf[turbine]), "turbine": fmt.Sprint(turbine)}}
}

func (f *farmland) points(series int) ([]int64, []float64) {
	return f.signals.Append(nil, nil, series, end.AddDate(0, 0, -*days).UnixNano(), end.UnixNano())
}

// board returns a request for up to 200 lines, over nearly all of history.
func (f *farmland) board(kind string, grid bool, random *rand.Rand) *client.ChartRequest {
	return f.request(f.choose(kind, random), grid, time.Duration(random.IntN(1440))*time.Minute)
}

func (f *farmland) choose(kind string, random *rand.Rand) (series []int) {
	some := func(first, of, most int) {
		for want := len(series) + min(of, most); len(series) < want; {
			if one := first + random.IntN(of); !slices.Contains(series, one) {
				series = append(series, one)
			}
		}
	}
	from := func(farm, most int) { some(f.turbines[farm][0]**fields, len(f.turbines[farm])**fields, most) }
	switch dice := random.IntN(100); {
	case kind == "1 farm":
		from(16*random.IntN((*farms+15)/16), boardLines)
	case kind == "20 farms" || kind == "mixed" && dice < 15:
		for _, farm := range random.Perm(*farms)[:20] {
			from(farm, boardLines/20)
		}
	case kind == "any" || kind == "mixed" && dice < 20:
		some(0, f.count(), boardLines)
	case kind == "popular" && dice < 50:
		from(0, boardLines)
	default: // every turbine is watched alike
		from(f.farmOf[random.IntN(len(f.farmOf))], boardLines)
	}
	return series
}

func (f *farmland) request(series []int, grid bool, late time.Duration) *client.ChartRequest {
	req := &client.ChartRequest{Scope: client.Scope{Start: client.At(end.AddDate(0, 0, -*days).Add(late)), End: client.At(end)}, Grid: grid}
	if grid {
		req.Method = client.LTTBTime
	}
	for _, one := range series {
		req.Series = append(req.Series, f.name(one))
	}
	return req
}

// check compares one of a chart's lines with the reference.
func (f *farmland) check(c *client.Chart) {
	line := c.Lines[rand.IntN(len(c.Lines))]
	t, v := f.points(get(strconv.Atoi(line.Labels["turbine"]))**fields + get(strconv.Atoi(line.Name[1:])))
	if c.Step == 0 {
		t, v = reference.Chart(chart.LTTB, t, v, c.Start, c.End, boardPoints)
	} else {
		t, v = reference.OnGrid(chart.LTTBTime, t, v, chart.Grid{Start: c.Start, End: c.End, Step: c.Step}, boardPoints)
	}
	if !slices.Equal(t, line.T) || !slices.Equal(v, line.V) {
		log.Panicf("the chart of %v is wrong", line.Series)
	}
}

func digestOf(c *client.Chart) uint64 {
	digest := xxhash.New()
	for _, line := range c.Lines {
		must(binary.Write(digest, binary.LittleEndian, line.T))
		must(binary.Write(digest, binary.LittleEndian, line.V))
	}
	return digest.Sum64()
}
