package e2e

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

var historyStart = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

const historySeries, historyPoints = 8, 60_000

func historyColumn(series int, t ...int64) client.Points {
	p := client.Points{Series: client.Series{Name: "power", Labels: map[string]string{"turbine": fmt.Sprint("T", series)}}, T: t}
	for _, t := range t {
		p.V = append(p.V, math.Round(1000*math.Sin(float64(t/1e9+int64(series))))/10)
	}
	return p
}

// loadHistory stores six weeks of minutes.
func (s *site) loadHistory() points {
	all, times := points{}, make([]int64, historyPoints)
	for i := range times {
		times[i] = historyStart.Add(time.Duration(i) * time.Minute).UnixNano()
	}
	for i := range historySeries {
		all.add(historyColumn(i, times...))
		_, err := s.client.WriteBulk(s.t.Context(), []client.Points{historyColumn(i, times...)})
		s.check(err)
	}
	return all
}

func (s *site) historyCharts() (lines [][]client.Line) {
	for _, req := range []client.ChartRequest{{Method: client.LTTB}, {Method: client.M4}, {Method: client.LTTBTime, Grid: true}} {
		for _, span := range []time.Duration{40 * time.Hour, 900 * time.Hour} {
			req.Scope = client.Scope{Selectors: []string{"power"}, Start: client.At(historyStart.Add(time.Hour)), End: client.At(historyStart.Add(span))}
			lines = append(lines, must(s.client.Chart(s.t.Context(), &req)).Lines)
		}
	}
	return lines
}

func (s *site) wantRefusal(part string, args ...string) {
	s.t.Helper()
	_, err := s.run(binary, args...)
	s.wantText(fmt.Sprint(err), part)
}

func TestHistoryInARealS3Server(t *testing.T) {
	if testing.Short() {
		t.Skip("takes two minutes")
	}
	store := s3test.NewProxy(s3test.SeaweedFS.Start(t)) // the history check has MinIO
	t.Cleanup(store.Close)
	for _, setting := range store.Environment() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	dir := t.TempDir()
	s := openSite(t, local.Options{Nodes: 3, Groups: 2, Dir: dir})
	want := s.loadHistory()
	charts := s.historyCharts()
	s.wantText(s.shardline("admin", "offload", "--to", store.URL, "--after", "30d", "--wait"), store.URL, "Due: 0 files")
	if left := must(filepath.Glob(filepath.Join(dir, "*", "slices", "*.slice"))); len(left) > 0 {
		t.Errorf("the nodes still have %q", left)
	}
	for _, fault := range []s3test.Fault{s3test.Hanging, s3test.Down} {
		store.Set(fault)
		s.serveWithoutTheStore(want)
	}
	store.Set(s3test.Well)
	if !reflect.DeepEqual(s.historyCharts(), charts) {
		t.Error("the charts have changed")
	}
	s.wantText(s.shardline("status"), "Offloaded: ", "caches hold")
	if o := must(s.Admin(0).Status(t.Context())).Offload; o.CacheMisses == 0 || o.CacheBytes == 0 {
		t.Errorf("the status has %+v", o)
	}
	rival := historyColumn(0, historyStart.Add(time.Hour).UnixNano())
	rival.V[0]++
	if _, err := s.client.WriteBulk(t.Context(), []client.Points{rival}); !strings.Contains(fmt.Sprint(err), "conflict") {
		t.Errorf("a point at an offloaded time got %v", err)
	}
	s.wantPoints(s.export(s.client, nil), want)

	s.wantRefusal("offloaded points", "backup", "--to", store.URL+"/backups")
	s.shardline("backup", "--to", "s3://bucket/backups")
	s.wantRefusal("has backups", "admin", "offload", "--to", "s3://bucket/backups/history")

	s.Stop()
	moved := openSite(t, local.Options{Nodes: 3, Dir: dir}) // on other ports, as a copy would be
	moved.wantRefusal("may only read", "admin", "offload", "--to", store.URL)
	moved.wantText(moved.shardline("admin", "offload", "--off", "--wait"), "Offloading is off")
	store.Set(s3test.Down)
	moved.wantPoints(moved.export(moved.client, nil), want)
}

// serveWithoutTheStore sends live points and charts them, beside many requests that need the store.
func (s *site) serveWithoutTheStore(stored points) {
	once := must(client.New(client.Config{URLs: s.URLs(), RetryFor: -1}))
	defer once.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 8*time.Second)
	defer cancel()
	var others sync.WaitGroup
	for i := range 16 {
		others.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				if _, err := once.WriteBulk(ctx, []client.Points{historyColumn(i%historySeries, historyStart.Add(time.Hour).UnixNano())}); err == nil {
					s.t.Error("a late point was taken unchecked")
				}
			}
		})
		others.Go(func() {
			scope := client.Scope{Selectors: []string{"power"}, Start: client.At(historyStart), End: client.At(historyStart.Add(time.Hour)), Timeout: 3 * time.Second}
			_, err := once.Chart(s.t.Context(), &client.ChartRequest{Scope: scope})
			if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.Unavailable || len(e.Unreachable) == 0 {
				s.t.Errorf("a chart of offloaded points got %v", err)
			}
		})
	}
	defer others.Wait()
	for i := 0; ctx.Err() == nil; i++ {
		live := historyColumn(i%historySeries, time.Now().UnixNano())
		_, err := once.WriteBulk(s.t.Context(), []client.Points{live})
		s.check(err)
		stored.add(live)
		_, err = once.Chart(s.t.Context(), &client.ChartRequest{Scope: client.Scope{Selectors: []string{"power"}, Start: "now-1h", End: "now"}})
		s.check(err)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestOffloadingRefusesAPlaceThatWouldNotKeepThePoints(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	s := newSite(t, 3)
	inNode, link, backups := filepath.Join(s.Nodes()[2].Dir, "cold"), filepath.Join(s.dir, "link"), "file://"+filepath.Join(s.dir, "backups")
	s.check(os.Symlink(s.Nodes()[1].Dir, link))
	s.shardline("backup", "--to", backups)
	for to, why := range map[string]string{
		"file://" + inNode:         "inside the node's own directory",
		"file://" + link + "/cold": "inside the node's own directory",
		backups:                    "has backups",
		backups + "/x/../cold/":    "has backups",
		"file://" + s.dir:          "has backups under backups",
		"s3://bucket/history":      "AWS_ACCESS_KEY_ID",
		s.dir:                      "file:///DIR",
	} {
		s.wantRefusal(why, "admin", "offload", "--to", to, "--after", "1d")
	}
	fine := "file://" + filepath.Join(s.dir, "backups-not")
	s.wantRefusal("both to and after", "admin", "offload", "--to", fine)
	s.wantRefusal("both to and after", "admin", "offload", "--after", "1d")
	s.wantRefusal("from a minute", "admin", "offload", "--to", fine, "--after", "1d", "--delete-after", "0s")
	s.wantText(s.shardline("admin", "offload", "--off", "--wait"), "Offloading is off")
	if _, err := os.Stat(inNode); err == nil {
		t.Error("a refused command has written to its place")
	}
	s.wantText(s.shardline("admin", "offload", "--to", fine, "--after", "2w", "--wait"), "2w after their end")
	s.wantRefusal("not around it", "backup", "--to", "file://"+s.dir)
}
