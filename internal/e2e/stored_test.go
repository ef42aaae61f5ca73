package e2e

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/sampling/reference"
)

const (
	storedStart  = int64(1_700_000_000e9)
	storedPoints = 20_000
)

// storedSeries is what every directory in testdata/stored holds: one series for each kind of encoding.
// It must never change.
func storedSeries() []client.Points {
	random := uint64(1)
	next := func() uint64 {
		random = random*6364136223846793005 + 1442695040888963407
		return random >> 11
	}
	var walk int64
	var all []client.Points
	for _, shape := range []struct {
		name   string
		points int
		jitter uint64
		value  func(i int) float64
	}{
		{"decimal", storedPoints, 1, func(int) float64 { walk += int64(next()%61) - 30; return float64(walk) / 100 }},
		{"counter", storedPoints, 1, func(i int) float64 { return float64(3*i + i%3) }},
		{"flat", storedPoints, 1, func(int) float64 { return math.Copysign(0, -1) }},
		{"float32", 2000, 20, func(int) float64 { return float64(float32(float64(next()%9999) / 10)) }},
		{"sentinel", 2000, 1, func(i int) float64 { return []float64{3e38, float64(i%50) / 10}[min(i%97, 1)] }},
		{"bits", 1000, 900, func(int) float64 { return math.Float64frombits(next() << 9) }},
	} {
		p := client.Points{Series: client.Series{Name: shape.name, Labels: map[string]string{"_measurement": "stored", "site": "Ørsted"}}}
		for i := range shape.points {
			p.T = append(p.T, storedStart+int64(i*(storedPoints/shape.points))*1e9+int64(next()%shape.jitter)*1e6)
			p.V = append(p.V, shape.value(i))
		}
		all = append(all, p)
	}
	return all
}

// storedApart is devices that each read all their fields at their own times, which gives a file a nested table in the index.
// Directories named *-nested or *-shelved hold it too.
func storedApart() (all []client.Points) {
	for device := range int64(20) {
		for field := range 20 {
			p := client.Points{Series: client.Series{Name: fmt.Sprint("f", field), Labels: map[string]string{"apart": fmt.Sprint(device)}}}
			for i := range 2 + device%3 {
				p.T, p.V = append(p.T, storedStart+device*123_456_789_012+i*(device+1)*1e9), append(p.V, float64(field))
			}
			all = append(all, p)
		}
	}
	return all
}

// Each directory was written by a released version. A new format adds a directory, and changes none.
func TestDataOfEveryReleaseOpens(t *testing.T) {
	dirs := must(filepath.Glob("testdata/stored/*"))
	if len(dirs) == 0 {
		t.Fatal("testdata/stored is empty")
	}
	for _, stored := range dirs {
		t.Run(filepath.Base(stored), func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, os.DirFS(stored)); err != nil {
				t.Fatal(err)
			}
			hasLong := !slices.Contains([]string{"0.1.0", "0.2.0"}, filepath.Base(stored))
			if hasLong && sieves(dir) == 0 {
				t.Fatal("the files have no sieves")
			}
			hasSides := hasLong && filepath.Base(stored) != "0.3.0"
			if hasSides && sideFiles(dir, "side") == 0 {
				t.Fatal("there are no side files")
			}
			s := openSite(t, local.Options{Nodes: 1, Dir: dir})
			if hasSides {
				s.wantLongFromLevels()
			}
			s.wantText(s.shardline("admin", "retention"), "scratch")
			if hasLong {
				s.wantLongStored()
				defer s.wantLongStored()
			}
			shelved := strings.HasSuffix(stored, "-shelved")
			if shelved {
				s.wantHistory(filepath.Base(stored))
			}
			if shelved || strings.HasSuffix(stored, "-nested") {
				s.wantCharts(`{apart!=""}`, storedApart(), storedPoints)
			}
			s.wantStoredCharts()
			result, err := s.client.WriteBulk(t.Context(), storedSeries())
			if want := 3*storedPoints + 5000; err != nil || result.Replays != want {
				t.Fatalf("writing it all again gave %d replays, want %d: %v", result.Replays, want, err)
			}
			s.check(s.client.Seal(t.Context()))
			s.wantStoredCharts()
			s.await("end to the rewriting", 2*time.Minute, func() bool {
				s.wantStoredCharts()
				return !strings.Contains(s.shardline("status"), "to be rewritten")
			})
			s.wantStoredCharts()
		})
	}
}

func (s *site) wantStoredCharts() {
	s.t.Helper()
	s.wantCharts(`{site="Ørsted"}`, storedSeries(), storedPoints)
}

func (s *site) wantCharts(selector string, stored []client.Points, seconds int) {
	s.t.Helper()
	s.wantChartsUntil(selector, stored, storedStart+int64(seconds)*1e9, seconds)
}

func (s *site) wantChartsUntil(selector string, stored []client.Points, end int64, mostPoints int) {
	s.t.Helper()
	for _, method := range []client.Method{client.LTTB, client.LTTBTime, client.M4} {
		for _, count := range []int{4, 12, 60, 300, mostPoints} {
			answer, err := s.client.Chart(s.t.Context(), &client.ChartRequest{
				Scope:  client.Scope{Selectors: []string{selector}, Start: client.Nanos(storedStart), End: client.Nanos(end)},
				Method: method, Points: count,
			})
			s.check(err)
			got, want := points{}, points{}
			for _, line := range answer.Lines {
				got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
			}
			for _, p := range stored {
				p.T, p.V = reference.Chart(chart.Method(method), p.T, p.V, storedStart, end, count)
				want.add(p)
			}
			s.wantPoints(got, want)
		}
	}
}

// TestWriteStoredData makes a directory for testdata/stored, at the path in SHARDLINE_WRITE_STORED. It leaves
// files with tiers and holes, side files and an overview, a manifest, a checkpoint with a head and tombstones, and log entries after it.
// Both have a delete's claim and a restore's epoch.
func TestWriteStoredData(t *testing.T) {
	dir := os.Getenv("SHARDLINE_WRITE_STORED")
	if dir == "" {
		t.Skip("only a release with a new format needs this")
	}
	s := openSite(t, local.Options{Nodes: 1, Groups: 1, Dir: dir})
	write := func(keep func(p *client.Points, i int) bool) {
		var batch []client.Points
		for _, p := range storedSeries() {
			part := client.Points{Series: p.Series}
			for i := range p.T {
				if keep(&p, i) {
					part.T, part.V = append(part.T, p.T[i]), append(part.V, p.V[i])
				}
			}
			batch = append(batch, part)
		}
		_, err := s.client.WriteBulk(t.Context(), batch)
		s.check(err)
	}
	// Points are dealt into rounds: the last of each series, some from the middle, and the rest in bulk.
	const bulk, sealed, head, lateHead, logged, last = 0, 1, 2, 3, 4, 5
	round := func(n int) {
		write(func(p *client.Points, i int) bool {
			switch left := len(p.T) - i; {
			case left <= 10:
				return n == last
			case left <= 60:
				return n == []int{head, lateHead}[left%2]
			case i%400 < 2 && p.Name != "flat":
				return n == []int{sealed, logged}[i%2]
			}
			return n == bulk
		})
	}
	s.writeHistory(dir)
	began := time.Now()
	round(bulk)
	round(sealed)
	must(s.client.WriteBulk(t.Context(), storedApart()))
	s.writeLong(func(second int64) bool {
		return second < longPoints-200 || second >= longPoints-100 && second < longPoints-75
	})
	must(s.client.Write(t.Context(), []byte("removed v=1 1"), client.WriteOptions{}))
	s.check(s.client.Seal(t.Context()))
	s.shardline("admin", "delete", `{_measurement="removed"}`, "--yes")
	round(head)
	round(lateHead)
	s.writeLong(func(second int64) bool { return second >= longPoints-200 && second < longPoints-140 })
	s.await("tiers", time.Minute, func() bool { return sieves(dir) >= 2 })
	s.await("overview", time.Minute, func() bool { return sideFiles(dir, "overview") > 0 })
	s.deleteAndRestore()
	s.deleteLong(0)
	s.writeLong(func(second int64) bool { return second == longRewritten })
	s.await("checkpoint", 6*time.Minute, func() bool {
		names := must(filepath.Glob(dir + "/node-0/log/group-0-*.checkpoint"))
		return slices.ContainsFunc(names, func(name string) bool { return filepath.Base(name) != "group-0-1.checkpoint" })
	})
	time.Sleep(time.Until(began.Add(75 * time.Second))) // until the floor has passed the removed series
	s.shardline("admin", "retention", "--keep", "1y", "--match", "scratch")
	s.deleteAndRestore()
	round(logged)
	s.check(s.client.Seal(t.Context()))
	round(last)
	s.wantStoredCharts()
	s.writeLong(func(second int64) bool { return second >= longPoints-140 })
	s.deleteLong(1)
	s.killAndTidy(dir) // before the files lose their holes
}

// deleteAndRestore leaves the points as they were, and some of them written by a restore.
func (s *site) deleteAndRestore() {
	to, start, end := "file://"+s.t.TempDir(), fmt.Sprint(storedStart), fmt.Sprint(storedStart+5e9)
	s.shardline("backup", "--to", to)
	s.shardline("admin", "delete", "flat", "--start", start, "--end", end, "--yes")
	s.shardline("restore", "--from", to, "--match", "flat", "--start", start, "--end", end)
}

// awaitCheckpoints waits until newer ones have replaced all that match.
func (s *site) awaitCheckpoints(pattern string) {
	before := must(filepath.Glob(pattern))
	s.await("checkpoints", 7*time.Minute, func() bool {
		return !slices.ContainsFunc(must(filepath.Glob(pattern)), func(name string) bool { return slices.Contains(before, name) })
	})
}

// killAndTidy leaves a lone node's directory as after a crash, without the files that belong to this host.
func (s *site) killAndTidy(dir string) {
	s.KillNode(0)
	s.Stop()
	for _, name := range []string{"LOCK", "cluster.json", "node-0.log", "node-0/LOCK", "node-0/ballast", "node-0/offloaded.cache"} {
		s.check(os.RemoveAll(filepath.Join(dir, name)))
	}
}

func copyOfStored(t *testing.T, stored, name string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(filepath.Join(stored, name))); err != nil {
		t.Fatal(err)
	}
	return dir
}
