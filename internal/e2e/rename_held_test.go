package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

var varying = regexp.MustCompile(`"snapshot":"[^"]*"|"cost":\{[^}]*\}`)

// heldAnswers returns the states, held means and means of lines of a selector's series.
func (s *site) heldAnswers(selector string, start, end time.Time) (all string) {
	s.t.Helper()
	for _, q := range [][2]string{
		{"states", `"type": "all"`},
		{"aggregate", `"interpolate": "previous", "every": "6h", "functions": ["time_weighted_mean", "coverage"]`},
		{"aggregate", `"every": "6h", "functions": ["time_weighted_mean"]`},
	} {
		answer := s.answerTo("/api/v1/"+q[0], fmt.Sprintf(`{"series": [%q], "start": %d, "end": %d, %s}`, selector, start.UnixNano(), end.UnixNano(), q[1]))
		if !strings.HasPrefix(answer, "200") {
			s.t.Fatal(answer)
		}
		all += varying.ReplaceAllString(answer, "") + "\n"
	}
	return all
}

// The rule: under the new name, answers about held values are those that the old name gave.
func TestARenameChangesNoHeldValue(t *testing.T) {
	t.Parallel()
	s, rng, now := newSite(t, 1), rand.New(rand.NewPCG(1, 2)), time.Now().Truncate(time.Second)
	hour := func(i int) time.Time { return now.Add(time.Duration(i-100) * time.Hour) }
	writer, north := s.client.NewBulkWriter(t.Context(), client.BulkOptions{}), map[string]string{"_measurement": "m", "site": "north"}
	for f := range 15 {
		for _, i := range rng.Perm(20 + 40*(f%3))[:2+f] { // some fields have only expired points
			p := client.Points{Series: client.Series{Name: fmt.Sprint("f", f), Labels: north}, T: []int64{hour(i).UnixNano()}, V: []float64{0}}
			switch rng.IntN(5) {
			case 0:
				p.Type = client.Stale
			case 1:
				p.Type, p.V, p.Text = client.Text, nil, []string{"no reading at present"}
			default:
				p.V[0] = float64(rng.IntN(9))
			}
			s.check(writer.Send([]client.Points{p}, nil))
		}
	}
	must(writer.Close())
	s.shardline("field", "set", "f5", "--hold", "3h")
	answers := func(site string) string {
		integrals := fmt.Sprintf(`SELECT integral(f5), integral(f8), integral(f14) FROM m WHERE site = '%s' AND time >= %d AND time < %d`,
			site, hour(51).UnixNano(), now.UnixNano())
		return s.heldAnswers(fmt.Sprintf("{site=%q}", site), hour(51), now) + s.answerTo("/query?q="+url.QueryEscape(integrals), "")
	}
	want := answers("north")
	s.wantText(want, `"integral_2"`, "no reading")
	s.shardline("admin", "retention", "--keep", "49h30m", "--yes")
	s.shardline("admin", "retention", "--keep", "70h", "--match", `{site="west"}`, "--yes")
	s.shardline("admin", "retention", "--keep", "forever", "--match", `{site="east"}`, "--yes")
	from := "north"
	for _, to := range []string{"south", "west", "east", "north"} {
		s.shardline("admin", "rename", fmt.Sprintf("{site=%q}", from), "--label", "site="+to, "--yes")
		got := answers(to)
		if strings.ReplaceAll(got, to, "north") != want {
			t.Fatalf("the site %s has\n%s\nand should have\n%s", to, got, want)
		}
		if left := answers(from); strings.Contains(left, from) {
			t.Fatalf("the old name has %s", left)
		}
		from = to
	}
}

func TestARenameThatWouldChangeAHeldValueIsRefused(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	ago := func(hours int) int64 { return now.Add(-time.Duration(hours) * time.Hour).UnixNano() }
	s.write(fmt.Sprintf(`m,turbine=T1 running=1,pitch=3 %[1]d
m,turbine=T1 power=1,wind=1,speed=1 %[2]d
m,turbine=T1 noisy="Bad",early=5 %[3]d
m,turbine=T1 power=2,wind=2,speed=2,pitch=4 %[4]d
m,turbine=T2 rated=3000 %[1]d
m,turbine=T4 output=1,breeze=1 %[4]d
m,turbine=T2 power=7 %[4]d
m,turbine=T2,part=gear oil=7 %[4]d`, ago(100), ago(5), ago(4), ago(3)))
	s.wantText(s.scrape("", "up", sampleAt(int(now.Unix()-markedFrom-9), 1), sampleAt(int(now.Unix()-markedFrom-1), 1)), "204")
	s.wantText(s.scrape("", "down", sampleAt(int(now.Unix()-markedFrom-5), staleMarker)), "204")
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	s.shardline("field", "set", "power", "--hold", "10m")
	s.shardline("field", "set", "wind", "--unit", "m/s")
	want := s.heldAnswers(`{__name__=~".+"}`, now.Add(-9*time.Hour), now)
	for says, args := range map[string][]string{
		"field set output --hold=10m":           {"power", "--name", "output"},
		"field set speed --hold=10m":            {"speed", "--name", "power"},
		"field set breeze --unit=m/s":           {"wind", "--name", "breeze"},
		"other text among":                      {"speed", "--name", "noisy"},
		"other stale markers among":             {"up", "--name", "down"},
		"other numbers among":                   {"pitch", "--name", "early"},
		"would both become":                     {"speed", "noisy", "--name", "both"},
		"field set running --hold=forever":      {"running", "--label", "turbine=T3"},
		"shardline field set rated --hold=fore": {`power{turbine="T2"}`, "--label", "turbine=T3"},
	} {
		s.wantText(s.fails(says, append([]string{"admin", "rename", "--yes"}, args...)...), "nothing was changed")
	}
	if got := s.heldAnswers(`{__name__=~".+"}`, now.Add(-9*time.Hour), now); got != want {
		t.Fatalf("the answers were\n%s\nand are\n%s", want, got)
	}
	s.shardline("status")
	out, _ := s.run(binary, "admin", "rename", "running", "--name", "active")
	s.wantText(out, "1 value that retention has spared")

	s.shardline("field", "set", "output", "--hold=10m")
	s.shardline("admin", "rename", `power{turbine="T1"}`, "--name", "output", "--yes")
	s.shardline("admin", "rename", "speed", "--name", "noisy", "--merge", "--yes")
	s.shardline("admin", "rename", "running", "--label", "turbine=T2", "--yes")
	s.shardline("field", "set", "rated", "--hold=forever")
	s.shardline("admin", "rename", `power{turbine="T2"}`, "running", "--label", "turbine=T3", "--yes")
}

// A step of a rename gives the time of the foremost group, which the old series' own may not have reached.
func TestTheClusterListsTheValuesThatAreDueByATime(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	at := now.Add(-30 * time.Minute).UnixNano()
	s.write(fmt.Sprintf("m running=1 %d\nm power=1 %d", at, now.UnixNano()))
	s.shardline("admin", "retention", "--keep", "1h", "--yes")
	for dueBy, want := range map[int64]int{0: 0, at + int64(time.Hour): 0, at + int64(time.Hour) + 1: 1} {
		got := must(s.client.ListSpared(t.Context(), client.SparedMove{Selectors: []string{"running"}, DueBy: dueBy}))
		if len(got) != want || want == 1 && got[0].T != at {
			t.Errorf("by %d, these are due: %v", dueBy, got)
		}
	}
}

// The sender uses the new name already.
func TestANewNameGetsTheHoldAndUnitOfTheOld(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	start, end := now.Add(-9*time.Hour), now.Add(-time.Hour)
	s.write(fmt.Sprintf("m,turbine=T1 power=1 %d\nm,turbine=T1 output=2 %d", now.Add(-5*time.Hour).UnixNano(), now.UnixNano()))
	s.shardline("field", "set", "power", "--hold", "10m", "--unit", "kW")
	want := strings.ReplaceAll(s.heldAnswers("power", start, end), "power", "output")
	s.fails("add --yes", "admin", "rename", "power", "--name", "output")
	if fields := s.shardline("field", "list"); strings.Contains(fields, "output") {
		t.Fatalf("a count has left %s", fields)
	}
	s.shardline("admin", "rename", "power", "--name", "output", "--yes")
	if got := s.heldAnswers("output", start, end); got != want || strings.Count(s.shardline("field", "list"), "kW") != 2 {
		t.Fatalf("the answers were\n%s\nand are\n%s", want, got)
	}
}

// Each case is tried while all its points are kept, and again once those that are over 50 hours old have expired.
func TestExpiryLetsNoRefusedRenameThrough(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	type sample struct {
		value string
		hours int
	}
	cases := []struct {
		from, to []sample
		says     string
	}{
		{[]sample{{"1", 100}}, []sample{{"2", 100}}, "another value"},
		{[]sample{{`"RUN"`, 100}}, []sample{{`"STOP"`, 100}}, "another value"},
		{[]sample{{"0", 100}}, []sample{{"-0.0", 100}}, "another value"},
		{[]sample{{"1", 100}, {"1", 10}}, []sample{{"2", 70}}, "--merge"},
		{[]sample{{"1", 100}, {"1", 10}}, []sample{{`"Bad"`, 70}}, "--merge"},
		{[]sample{{"1", 100}}, []sample{{"1", 100}}, "add --yes"},
		{[]sample{{"1", 100}}, []sample{{"2", 70}, {"3", 10}}, "add --yes"},
		{[]sample{{"1", 70}, {"3", 10}}, []sample{{"2", 100}}, "add --yes"},
	}
	for i, c := range cases {
		for site, samples := range map[string][]sample{"from": c.from, "to": c.to, "kept": c.to} {
			s.write(fmt.Sprintf("m,site=%s,case=%d power=1 %d", site, i, now.UnixNano()))
			for _, p := range samples {
				s.write(fmt.Sprintf("m,site=%s,case=%d x=%s %d", site, i, p.value, now.Add(-time.Duration(p.hours)*time.Hour).UnixNano()))
			}
		}
	}
	try := func(pairs ...[2]string) {
		for _, pair := range pairs {
			for i, c := range cases {
				s.fails(c.says, "admin", "rename", fmt.Sprintf(`x{site=%q,case="%d"}`, pair[0], i), "--label", "site="+pair[1])
			}
		}
	}
	try([2]string{"from", "to"})
	s.shardline("admin", "retention", "--keep", "forever", "--match", `{site="kept"}`)
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	try([2]string{"from", "to"}, [2]string{"from", "kept"})
}

func TestEndingAHoldOfForeverCountsItsSparedValues(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	s.write(fmt.Sprintf("m,turbine=T1 rated=1 %[1]d\nm,turbine=T2 rated=2 %[1]d", now.Add(-100*time.Hour).UnixNano()))
	for _, field := range []string{"rated", "unused"} {
		s.shardline("field", "set", field, "--hold", "forever")
	}
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	s.shardline("admin", "retention", "--keep", "forever")
	s.fails("has spared 2", "field", "unset", "rated", "--hold")
	s.shardline("field", "unset", "unused", "--hold")
	s.shardline("field", "unset", "rated", "--hold", "--yes")
}

// spareALimit leaves a series with a value of 100 hours ago, and with points before and after that, under no retention.
func (s *site) spareALimit() (ago func(hours int) int64) {
	now := time.Now()
	ago = func(hours int) int64 { return now.Add(-time.Duration(hours) * time.Hour).UnixNano() }
	s.write(fmt.Sprintf("m limit=2000 %d\nm limit=2500 %d", ago(100), ago(2)))
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	s.shardline("admin", "retention", "--keep", "forever")
	s.write(fmt.Sprint("m limit=3000 ", ago(200)))
	return ago
}

func TestAMergingRenameKeepsTheNewNamesSparedValue(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	ago := s.spareALimit()
	s.write(fmt.Sprintf("m old=2800 %d\nm old=2600 %d", ago(300), ago(1)))
	s.shardline("admin", "rename", "old", "--name", "limit", "--merge", "--yes")
	s.wantText(s.answerTo("/api/v1/states", fmt.Sprintf(`{"series": ["limit"], "start": %d, "end": %d}`, ago(400), ago(0))), `"v":[2800,3000,2000,2500,2600]`)
}

func TestPreviewsCountTheSparedValuesThatWouldGo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	ago := s.spareALimit()
	file := s.save("fixed.lp", fmt.Sprintf("m limit=1 %d\nm limit=1 %d\n", ago(101), ago(99)))
	s.wantText(s.refused("admin", "delete", "limit", "--start", "now-150h", "--end", "now-60h"), "0 points of 0 series and 1 held value")
	s.wantText(s.refused("import", file, "--replace", "--across-gaps"), "0 points of 0 series and 1 held value")
	s.wantText(s.refused("admin", "delete", "limit", "--end", "now-150h"), "1 point of 1 series, ")
}

func TestAnOlderCommandsRenameIsRefusedAndLosesNothing(t *testing.T) {
	older := os.Getenv("SHARDLINE_OLDER")
	if older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	s := newSite(t, 1)
	ago := s.spareALimit()
	args := []string{"admin", "rename", "limit", "--label", "site=new", "--yes"}
	_, err := s.run(older, args...)
	s.wantText(fmt.Sprint(err), "older than the cluster")
	s.shardline(args...)
	states := s.answerTo("/api/v1/states", fmt.Sprintf(`{"series": ["limit{site=\"new\"}"], "start": %d, "end": %d}`, ago(400), ago(0)))
	s.wantText(states, `"v":[3000,2000,2500]`)
}

func TestPreviewsCountTheValuesOfADeviceThatWouldDie(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	ago := func(hours int) int64 { return now.Add(-time.Duration(hours) * time.Hour).UnixNano() }
	s.shardline("field", "set", "serial", "--hold", "forever")
	s.write(fmt.Sprintf(`m,turbine=T1 rated=1,serial=1,wind=1 %[1]d
m,turbine=T2 rated=2,rpm=2 %[1]d
m,turbine=T1 wind=2 %[2]d
m,turbine=T1 wind=3 %[3]d
m,turbine=T2 wind=4 %[2]d
m,turbine=T2 rpm=5 %[4]d`, ago(100), ago(30), ago(20), ago(1)))
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	for range 2 {
		s.wantText(s.refused("admin", "delete", "wind"), "3 points of 2 series and 2 held values")
		s.wantText(s.refused("admin", "delete", "wind", "--start", "now-40h"), "3 points of 2 series and 2 held values")
		s.wantText(s.refused("admin", "delete", "wind", "--start", "now-40h", "--end", "now-25h"), "2 points of 2 series, ")
		s.wantText(s.refused("admin", "delete", "wind", "--start", "now-25h"), "1 point of 1 series, ")
		s.wantText(s.refused("admin", "retention", "--keep", "10h"), "3 points of 2 series and 2 held values")
		s.check(s.client.Seal(t.Context()))
	}
}

func TestARestoreSparesTheLastPointThatIsTooOld(t *testing.T) {
	t.Parallel()
	s, now, to := newSite(t, 1), time.Now(), "file://"+t.TempDir()
	ago := func(hours int) int64 { return now.Add(-time.Duration(hours) * time.Hour).UnixNano() }
	s.write(fmt.Sprintf("m valve=\"OPEN\" %d\nm valve=\"SHUT\" %d\nm power=1 %d", ago(100), ago(30), ago(0)))
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	s.shardline("backup", "--to", to)
	s.shardline("admin", "delete", "valve", "--yes")
	s.shardline("admin", "retention", "--keep", "10h", "--yes")
	s.refused("restore", "--from", to, "--match", "valve")
	s.wantText(s.answerTo("/api/v1/states", fmt.Sprintf(`{"series": ["valve"], "start": %d, "end": %d}`, ago(5), ago(0))), `"v":["SHUT"]`)
}
