package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAHeldValueOutlastsItsPoint(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 3), time.Now()
	ago := func(days int) int64 { return now.AddDate(0, 0, -days).UnixNano() }
	s.write(fmt.Sprintf(`m,turbine=T1 running=0 %[1]d
m,turbine=T1 running=1,rated=3000,mode="running at full power",pitch=4 %[2]d
m,turbine=T1 pitch="Bad" %[3]d
m,turbine=T1 power=1500 %[4]d
m,turbine=T2 running=1,rated=2000 %[2]d
m,mast=M1 height=80 %[2]d
m,mast=M1 wind=7 %[4]d`, ago(110), ago(100), ago(95), ago(1)))
	s.wantText(s.answerTo("/api/v1/admin/seal", ""), "204")
	s.shardline("field", "set", "rated", "--hold", "forever")
	s.shardline("admin", "retention", "--keep", "90d", "--yes")

	ask := func(path string, from int, members string) string {
		answer := s.answerTo("/api/v1/"+path, fmt.Sprintf(`{"start": %d, "end": %d, %s}`, ago(from), now.UnixNano(), members))
		if !strings.HasPrefix(answer, "200") {
			t.Fatalf("%s gave %s", members, answer)
		}
		return answer
	}
	const none, share = `"series":[]`, `{"name": "share", "expr": "power / rated", "where": "mode =~ /full/", "devices": "{}"}`
	states := func(selector string) string { return ask("states", 2, fmt.Sprintf(`"series": [%q]`, selector)) }
	s.wantText(states(`running{turbine="T1"}`), `"v":[1]`)
	s.wantText(states("mode"), `"v":["running at full power"]`)
	s.wantText(states(`rated{turbine="T2"}`), `"v":[2000]`)
	s.wantText(states(`running{turbine="T2"}`), none)
	s.wantText(ask("states", 2, `"series": ["pitch"], "type": "number"`), none)
	s.wantText(ask("states", 2, `"series": ["running"], "hold": "97d"`), none)
	s.wantText(ask("states", 2, `"series": ["running"], "hold": "99d"`), fmt.Sprintf(`"end":[%d]`, ago(100)+int64(99*24*time.Hour)))
	s.wantText(ask("aggregate", 200, `"series": ["running"], "interpolate": "previous", "functions": ["count", "time_weighted_mean"]`),
		`"count":[0]`, `"time_weighted_mean":[1]`)
	s.wantText(ask("aggregate", 200, `"series": [`+share+`], "functions": ["count", "mean"]`), `"count":[1]`, `"mean":[0.5]`)
	s.wantText(ask("aggregate", 2, `"series": ["power"], "bins": {"of": "rated", "width": 1000}, "functions": ["count"]`), `"bin":[3]`)
	s.wantText(ask("aggregate", 2, `"series": [{"name": "h", "expr": "power + h", "with": {"h": "height"}, "devices": "{}"}], "functions": ["max"]`), `"max":[1580]`)
	s.wantRows("", map[string]string{`SELECT count(power) FROM m WHERE previous(running) = 1`: "[[0 1]]"})

	for _, members := range []string{`"series": ["rated"]`, `"series": [{"name": "r", "expr": "rated * running", "devices": "{}"}]`} {
		s.wantText(ask("chart", 200, members), none)
		s.wantText(ask("chart", 2, members+`, "neighbours": true`), none)
		s.wantText(ask("aggregate", 200, members+`, "functions": ["count", "last"]`), none)
	}
	if listed := s.shardline("series"); strings.Contains(listed, "rated") || !strings.Contains(listed, "power") {
		t.Errorf("these are listed: %s", listed)
	}

	s.shardline("admin", "rename", `{turbine="T1"}`, "--label", "turbine=T01", "--yes")
	s.wantText(states(`{turbine="T1"}`), none)
	s.wantText(states(`mode{turbine="T01"}`), `"v":["running at full power"]`)
	s.wantText(s.shardline("admin", "rename", "running", "--name", "active", "--yes"), "Moved 1 value")
	s.wantText(states("running"), none)
	s.wantText(states(`active{turbine="T01"}`), `"v":[1]`)

	s.shardline("admin", "delete", "active", "--start", "now-99d", "--yes")
	s.wantText(states("active"), `"v":[1]`)
	s.shardline("admin", "delete", "active", "--yes")
	s.wantText(states("active"), none)
	s.shardline("field", "set", "rated", "--hold", "200d", "--yes")
	s.await("the end of a dead device's value", time.Minute, func() bool { return strings.Contains(states(`rated{turbine="T2"}`), none) })
	s.wantText(states(`rated{turbine="T01"}`), `"v":[3000]`)
}

func TestAConditionalFormulaHoldsAfterItsPointHasExpired(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	ago := func(days int) int64 { return now.AddDate(0, 0, -days).UnixNano() }
	s.write(fmt.Sprintf("m running=1 %d\nm cap=5 %d\nm running=1 %d\nm power=1 %d", ago(110), ago(100), ago(90), ago(1)))
	const request = `{"series": [{"name": "f", "expr": "cap", "where": "running = 1", "devices": "{}"}], "start": "now-1d", "end": "now"}`
	s.wantText(s.answerTo("/api/v1/states", request), `"v":[5]`)
	s.shardline("admin", "retention", "--keep", "30d", "--yes")
	s.await("the expiry", time.Minute, func() bool {
		return strings.Contains(s.answerTo("/api/v1/aggregate", `{"series": ["cap"], "functions": ["count"]}`), `"series":[]`)
	})
	s.wantText(s.answerTo("/api/v1/states", request), `"v":[5]`)
}

// The mode's last expired point is spared, and lies at the time of a reading that is kept.
func TestASparedValuePassesNoConditionOnPoints(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	ago := func(hours int) int64 { return now.Add(-time.Duration(hours) * time.Hour).UnixNano() }
	s.write(fmt.Sprintf("m p=10,mode=\"RUN\" %d\nm p=20,mode=\"RUN\" %d\nm p=30,mode=\"RUN\" %d", ago(100), ago(2), ago(1)))
	s.shardline("admin", "retention", "--match", "mode", "--keep", "2d", "--yes")
	s.await("the expiry", time.Minute, func() bool {
		return strings.Contains(s.answerTo("/api/v1/aggregate", `{"series": ["mode"], "functions": ["count"]}`), `"count":[2]`)
	})
	for function, want := range map[string]string{"count": "[2]", "increase": "[10]", "energy": "[25]"} {
		request := `{"series": ["{_measurement='m'}"], "fields": ["p"], "where": "mode = 'RUN'", "functions": ["` + function + `"]}`
		s.wantText(s.answerTo("/api/v1/aggregate", request), `"`+function+`":`+want)
	}
}
