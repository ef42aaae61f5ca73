package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

const (
	longPoints   = 100_000
	longSelector = `{_measurement="long"}`
)

// longWritten returns what the stored directories also hold from 0.3.0 on: series that are long enough for
// tiers, one on an even clock and one not. It must never change.
func longWritten() []client.Points {
	random, walk := uint64(2), int64(0)
	next := func(n uint64) int64 {
		random = random*6364136223846793005 + 1442695040888963407
		return int64(random >> 11 % n)
	}
	labels := map[string]string{"_measurement": "long"}
	even, uneven := client.Points{Series: client.Series{Name: "even", Labels: labels}}, client.Points{Series: client.Series{Name: "uneven", Labels: labels}}
	for i := range int64(longPoints) {
		walk += next(61) - 30
		even.T, even.V = append(even.T, storedStart+i*1e9), append(even.V, float64(walk)/100)
		uneven.T, uneven.V = append(uneven.T, storedStart+i*1e9+next(4)*1e6), append(uneven.V, float64(walk/20+next(40))/10)
	}
	return []client.Points{even, uneven}
}

// longDeletes are the seconds that are deleted from the long series: before the checkpoint, and as the last log entry.
// Each takes sealed and unsealed points.
var longDeletes = [2][2]int64{{longPoints - 1500, longPoints - 150}, {longPoints - 140, longPoints - 50}}

// longRewritten is a second of the first delete that is then written again.
const longRewritten = longPoints - 1000

// longSeconds returns the points of the long series whose seconds pass a test.
func longSeconds(keep func(second int64) bool) []client.Points {
	var all []client.Points
	for _, p := range longWritten() {
		part := client.Points{Series: p.Series}
		for i := range p.T {
			if keep(int64(i)) {
				part.T, part.V = append(part.T, p.T[i]), append(part.V, p.V[i])
			}
		}
		all = append(all, part)
	}
	return all
}

func longStored() []client.Points {
	return longSeconds(func(second int64) bool {
		return second == longRewritten || !slices.ContainsFunc(longDeletes[:], func(d [2]int64) bool { return d[0] <= second && second < d[1] })
	})
}

func (s *site) writeLong(keep func(second int64) bool) {
	_, err := s.client.WriteBulk(s.t.Context(), longSeconds(keep))
	s.check(err)
}

// deleteLong may be repeated, as the delete has an ID.
func (s *site) deleteLong(n int) {
	s.t.Helper()
	from, to := longDeletes[n][0], longDeletes[n][1]
	got, err := s.client.Delete(s.t.Context(), client.Deletion{
		Selectors: []string{longSelector}, Start: client.Nanos(storedStart + from*1e9), End: client.Nanos(storedStart + to*1e9), ID: fmt.Sprint("long-", n),
	})
	if want := (client.Deleted{Series: 2, Points: 2 * (to - from), Start: storedStart + from*1e9, End: storedStart + to*1e9}); err != nil || got != want {
		s.t.Fatalf("delete %d took %+v, want %+v: %v", n, got, want, err)
	}
}

// wantLongStored also requires that the IDs of the deletes are remembered, and that a removed series stays away.
func (s *site) wantLongStored() {
	s.t.Helper()
	for range 2 {
		s.wantCharts(longSelector, longStored(), longPoints)
		s.deleteLong(0)
		s.deleteLong(1)
	}
	if listed := s.shardline("series"); strings.Contains(listed, "removed") {
		s.t.Errorf("a removed series is listed: %s", listed)
	}
}

// wantLongFromLevels asks until side files have helped. The stored ones do at once, unless their slices are rewritten first.
func (s *site) wantLongFromLevels() {
	s.t.Helper()
	s.await("use of side files", time.Minute, func() bool {
		s.wantLongOnGrid()
		return usedLevels.MatchString(s.metrics(0))
	})
	s.wantText(s.metrics(0), "shardline_side_files_damaged_total 0\n")
}

var usedLevels = regexp.MustCompile(`shardline_query_series_total\{source="(levels|both)"\} [1-9]`)

func (s *site) wantLongOnGrid() {
	s.t.Helper()
	scope := func(start, end int64) client.Scope {
		return client.Scope{Selectors: []string{longSelector}, Start: client.Nanos(start), End: client.Nanos(end)}
	}
	for _, method := range []client.Method{client.LTTBTime, client.M4} {
		for _, days := range []int64{1, 30} { // from side files, and from the overview
			end := storedStart + days*int64(24*time.Hour)
			grid, _ := chart.GridOf(chart.Method(method), storedStart, end, 1500)
			got, want := points{}, points{}
			for _, line := range must(s.client.Chart(s.t.Context(), &client.ChartRequest{Scope: scope(storedStart, end), Method: method, Points: 1500, Grid: true})).Lines {
				got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
			}
			for _, p := range longStored() {
				p.T, p.V = reference.OnGrid(chart.Method(method), p.T, p.V, grid, 1500)
				want.add(p)
			}
			s.wantPoints(got, want)
		}
	}
	const end = storedStart + longPoints*1e9
	sums := must(s.client.Aggregate(s.t.Context(), &client.AggregateRequest{Scope: scope(storedStart, end), Every: time.Hour, Functions: []client.Function{client.Sum}}))
	for i, p := range longStored() {
		var want []float64
		for _, w := range reference.Aggregate(p.T, p.V, storedStart, end, int64(time.Hour)) {
			want = append(want, w.Results[chart.Sum].V)
		}
		if got := sums.Series[i].Sum; !sameBits(got, want) {
			s.t.Errorf("the hourly sums of %s are %v, want %v", p.Name, got, want)
		}
	}
}

func sideFiles(dir, kind string) int {
	return len(must(filepath.Glob(dir + "/node-0/sides/*." + kind)))
}

// sieves counts those in a directory's files.
func sieves(dir string) (count int) {
	for _, path := range must(filepath.Glob(dir + "/node-0/slices/*.slice")) {
		data, err := os.ReadFile(path)
		if err != nil {
			continue // a merge has replaced it
		}
		file := must(slice.Open(data))
		for k := range file.Len() {
			run := must(file.RunAt(k))
			count += len(run.Sieves())
		}
	}
	return count
}

func (s *site) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			s.t.Fatalf("no %s in %v", what, limit)
		}
	}
}
