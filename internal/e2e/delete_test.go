package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

// refused runs a command that must exit with 1, and returns all that it printed.
func (s *site) refused(args ...string) string {
	s.t.Helper()
	cmd := s.command(binary, args...)
	out, _ := cmd.CombinedOutput()
	if code := cmd.ProcessState.ExitCode(); code != 1 {
		s.t.Errorf("%v exited with %d: %s", args, code, out)
	}
	return string(out)
}

// writeDays gives two turbines a point at noon of each of the last 60 days.
func (s *site) writeDays() (noon func(daysAgo int) int64) {
	today := time.Now().Add(-12 * time.Hour)
	noon = func(daysAgo int) int64 { return today.Add(time.Duration(-daysAgo) * 24 * time.Hour).UnixNano() }
	var lines []byte
	for day := range 60 {
		lines = fmt.Appendf(lines, "m,turbine=A power=1 %d\nm,turbine=B power=1 %[1]d\n", noon(day))
	}
	must(s.client.Write(s.t.Context(), lines, client.WriteOptions{}))
	s.check(s.client.Seal(s.t.Context()))
	return noon
}

func (s *site) rawPoints(snapshot string) (n int64, token string) {
	c := must(s.client.Chart(s.t.Context(), &client.ChartRequest{
		Scope: client.Scope{Selectors: []string{"power"}, Start: "now-1y", End: "now", Snapshot: snapshot},
	}))
	for _, line := range c.Lines {
		n += line.RawPoints
	}
	return n, c.Snapshot
}

func (s *site) wantRawPoints(snapshot string, want int64) {
	s.t.Helper()
	if got, _ := s.rawPoints(snapshot); got != want {
		s.t.Errorf("there are %d points, want %d", got, want)
	}
}

func TestDeleteAndCorrect(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	noon := s.writeDays()
	_, before := s.rawPoints("")
	spell := func(daysAgo int) string { return string(client.At(time.Unix(0, noon(daysAgo)))) }
	command := []string{"admin", "delete", `power{turbine="A"}`, "--start", fmt.Sprint(noon(20)), "--end", fmt.Sprint(noon(10)), "--id", "fix"}
	s.wantText(s.refused(command...), "would delete 10 points of 1 series, from "+spell(20)+" until "+spell(10), "--yes")
	s.wantRawPoints("", 120)
	command = append(command, "--yes")
	s.wantText(s.shardline(command...), "Deleted 10 points of 1 series, from "+spell(20))
	s.wantRawPoints("", 110)
	s.wantRawPoints(before, 120)
	if out := s.shardline("series", "--start", fmt.Sprint(noon(15)), "--end", fmt.Sprint(noon(14))); strings.Contains(out, `"A"`) || !strings.Contains(out, `"B"`) {
		t.Errorf("the deleted range lists %s", out)
	}

	must(s.client.Write(t.Context(), fmt.Appendf(nil, "m,turbine=A power=2 %d", noon(15)), client.WriteOptions{}))
	s.wantText(s.shardline(command...), "Deleted 10 points")
	s.wantRawPoints("", 111)
	s.wantText(s.refused("admin", "delete", "power", "--id", "fix", "--yes"), "id: it has been used")
	s.wantText(s.refused("admin", "delete", `{turbine=""}`, "--yes"), "no name and no value")
	for _, side := range []string{"start", "end"} {
		for slip, why := range map[string]string{"": "it is blank", "1772323200": "an integer is nanoseconds", "20260301": "an integer is nanoseconds"} {
			s.wantText(s.refused("admin", "delete", "power", "--"+side, slip, "--yes"), side+": "+why)
			s.wantText(s.refused("restore", "--from", "file:///none", "--match", "power", "--"+side, slip), side+": "+why)
			for path, rest := range map[string]string{"delete": "", "backup": fmt.Sprintf(`,"action":"restore","store":{"url":"file://%s"}`, t.TempDir())} {
				body := fmt.Sprintf(`{"series":["power"],%q:%s%s}`, side, cmp.Or(slip, "null"), rest)
				r, err := http.Post(s.URLs()[0]+"/api/v1/admin/"+path, "application/json", strings.NewReader(body))
				s.check(err)
				s.wantText(string(must(io.ReadAll(r.Body))), "bad_request", side+": "+why)
				s.check(r.Body.Close())
			}
		}
	}
	s.wantRawPoints("", 111)

	b := client.Series{Name: "power", Labels: map[string]string{"_measurement": "m", "turbine": "B"}}
	if got := must(s.client.Delete(t.Context(), client.Deletion{Series: []client.Series{b}})); got != (client.Deleted{Series: 1, Points: 60, Start: math.MinInt64, End: math.MaxInt64}) {
		t.Errorf("deleted %+v", got)
	}
	if out := s.shardline("series", "--values", "turbine"); out != "A\n" {
		t.Errorf("the turbines are %q", out)
	}
}

func TestRetentionAsksAndCanBeUndone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := openSite(t, local.Options{Nodes: 1, Dir: dir})
	noon := s.writeDays()
	s.wantText(s.refused("admin", "retention", "--keep", "9d", "--match", "", "--yes"), "--match is blank")
	s.wantText(s.refused("admin", "retention", "--keep", "9d"), "would delete 102 points of 2 series", "--yes")
	s.shardline("admin", "retention", "--keep", "90d", "--match", `{turbine="B"}`)
	s.wantText(s.refused("admin", "retention", "--keep", "1y", "--match", `power{turbine="B"}`), "would never apply")
	s.wantRawPoints("", 120)

	s.wantText(s.shardline("admin", "retention", "--keep", "9d", "--yes"), "deletes 51 points of 1 series")
	s.wantRawPoints("", 69)
	old := fmt.Appendf(nil, "m,turbine=A power=2 %d", noon(30))
	if _, err := s.client.Write(t.Context(), old, client.WriteOptions{}); !errors.Is(err, client.RefusedPoints) {
		t.Errorf("an expired time got %v", err)
	}
	s.shardline("admin", "retention", "--delete")
	s.wantRawPoints("", 69)
	must(s.client.Write(t.Context(), old, client.WriteOptions{}))
	s.wantRawPoints("", 70)
	s.wantText(string(must(os.ReadFile(filepath.Join(dir, "node-0.log")))), `msg="administrative change" what=retention`, `keep_ns\":777600000000000`)
}

// Such a rule is from 0.2.0, which made the whole bucket the label _db.
func TestARuleForABucketKeepsItsSendersPoints(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.shardline("admin", "retention", "--keep", "9d", "--match", `{_db="plant"}`)
	s.shardline("admin", "retention", "--keep", "forever", "--match", `{_db="plant/long"}`)
	old := fmt.Appendf(nil, "m power=2 %d", time.Now().Add(-30*24*time.Hour).UnixNano())
	must(s.client.Write(t.Context(), old, client.WriteOptions{Database: "plant/long"}))
	if _, err := s.client.Write(t.Context(), old, client.WriteOptions{Database: "plant"}); !errors.Is(err, client.RefusedPoints) {
		t.Errorf("an expired time got %v", err)
	}
	s.shardline("admin", "retention", "--keep", "1d", "--match", `{_db="plant"}`)
	s.wantText(s.refused("admin", "retention", "--keep", "20d", "--match", `{_db="plant/long"}`), "would delete 1 point")
	s.wantText(s.refused("admin", "retention", "--delete", "--match", `{_db="plant/long"}`), "would delete 1 point")
}
