package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/reference"
)

var interval = flag.Duration("interval", 10*time.Minute, "time between the dashboard's points; 1s makes 518 million")

const (
	dashboardSeries = 200
	month           = int64(30 * 24 * time.Hour)
	monthStart      = int64(1_700_000_000e9)
)

var methods = []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}

func sensor(i int) series.Series {
	return series.Series{Name: fmt.Sprintf("s%02d", i/10), Device: series.NewDevice(map[string]string{"site": "north", "turbine": fmt.Sprint(i % 10)})}
}

// readings returns a month of a noisy walk, with jittered times.
func readings(i int) (t []int64, v []float64) {
	random, level := rand.New(rand.NewPCG(uint64(i), 0)), 0.0
	for at := monthStart; at < monthStart+month; at += int64(*interval) {
		level += random.NormFloat64() - level/100
		t, v = append(t, at+random.Int64N(10)*1e6), append(v, math.Round(level*100)/100)
	}
	return t, v
}

func (c *cluster) bulk(node int, s series.Series, t []int64, v []float64) error {
	var body bytes.Buffer
	w := arrowio.NewWriter(&body, arrowio.Header{})
	if err := errors.Join(w.WritePoints(s, t, v), w.Close()); err != nil {
		return err
	}
	if a := c.try(node%len(c.Nodes), "POST /api/v1/bulk", body.String(), "Content-Type", arrowio.ContentType); a.status != 204 {
		return fmt.Errorf("load %v: %d %s", s, a.status, a.body)
	}
	return nil
}

func (c *cluster) loadSensor(i int) error {
	t, v := readings(i)
	return c.bulk(i, sensor(i), t, v)
}

func eachSensor(t *testing.T, do func(i int) error) {
	var group errgroup.Group
	group.SetLimit(4)
	for i := range dashboardSeries {
		group.Go(func() error { return do(i) })
	}
	must(t, group.Wait())
}

// ingest adds points to the dashboard's series, after its range, until the test ends. Failures are left
// to the history check.
func (c *cluster) ingest(t *testing.T) {
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	target := &cluster{Nodes: slices.Clone(c.Nodes)}
	writer.Go(func() {
		for i := 0; t.Context().Err() == nil; i++ {
			_ = target.bulk(i, sensor(i%dashboardSeries), []int64{monthStart + month + int64(i)}, []float64{1})
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func TestDashboardIsTheSameOnAnyCluster(t *testing.T) {
	t.Parallel()
	want := make([][dashboardSeries]chart.Line, len(methods))
	eachSensor(t, func(i int) error {
		times, values := readings(i)
		for m, method := range methods {
			want[m][i] = chart.Line{Series: sensor(i), RawPoints: int64(len(times))}
			want[m][i].T, want[m][i].V = reference.Chart(method, times, values, monthStart, monthStart+month, 1500)
		}
		return nil
	})
	dashboard := func(t *testing.T, c *cluster, node, m int) {
		t.Helper()
		request := fmt.Sprintf(`{"series":["{site=\"north\"}"],"start":%d,"end":%d,"method":%q}`, monthStart, monthStart+month, methods[m])
		got := c.try(node, "POST /api/v1/chart", request).expect(t, 200).decode(t).Series
		if len(got) != dashboardSeries {
			t.Fatalf("%s through node %d has %d series", methods[m], node, len(got))
		}
		sameBits := func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) }
		for i, line := range want[m] {
			if g := got[i]; g.Name != line.Series.Name || series.NewDevice(g.Labels) != line.Series.Device ||
				g.Raw != line.RawPoints || !slices.Equal(g.T, line.T) || !slices.EqualFunc(g.V, line.V, sameBits) {
				t.Fatalf("%s through node %d differs from the reference in %v", methods[m], node, line.Series)
			}
		}
	}
	for nodes, slice := range map[int]string{1: "168h", 3: "72h", 6: "24h"} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			c := up(t, nodes, slice)
			eachSensor(t, c.loadSensor)
			c.ingest(t)
			for m := range methods {
				dashboard(t, c, m%nodes, m)
			}
			c.try(0, "POST /api/v1/admin/seal", "").expect(t, 204)
			var all []int
			for i := range nodes {
				all = append(all, i)
				if nodes > 1 {
					c.kill(i)
					dashboard(t, c, (i+1)%nodes, i%len(methods))
					c.restart(i)
				}
			}
			c.kill(all...)
			c.restart(all...)
			for m := range methods {
				dashboard(t, c, m%nodes, m)
			}
		})
	}
}

func TestNoNodeHoldsAWholeSeries(t *testing.T) {
	t.Parallel()
	c := up(t, 6, "168h")
	must(t, c.loadSensor(0))
	c.try(0, "POST /api/v1/admin/seal", "").expect(t, 204)
	held := make([]int, len(c.Nodes))
	copies := map[string]int{}
	c.until("three copies of each slice", func() bool {
		clear(copies)
		for i, n := range c.Nodes {
			files, _ := os.ReadDir(filepath.Join(n.Dir, "slices")) // a node that holds none may lack the directory
			held[i] = len(files)
			for _, file := range files {
				copies[file.Name()]++
			}
		}
		for _, n := range copies {
			if n != 3 {
				return false
			}
		}
		return true
	})
	if len(copies) < 5 || slices.Max(held) >= len(copies) {
		t.Errorf("a month is %d files, of which the nodes hold %v", len(copies), held)
	}
}
