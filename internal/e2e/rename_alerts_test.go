package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// alertsAndEpisodes lists the open alerts and the points of all episodes, with their hours before a time.
func (s *site) alertsAndEpisodes(now time.Time) string {
	var got struct {
		Alerts []struct {
			Rule   string
			Labels map[string]string
			Since  int64
		}
		Series []struct {
			Name   string
			Labels map[string]string
			T      []int64
			First  []float64
		}
	}
	for _, request := range []string{"GET /api/v1/alerts", `POST /api/v1/aggregate {"series": ["{_measurement=\"_alerts\"}"], "every": "1ns", "functions": ["first"]}`} {
		answer := s.ask(0, "", request)
		s.check(json.Unmarshal([]byte(answer[strings.Index(answer, "{"):]), &got))
	}
	var all []string
	for _, a := range got.Alerts {
		all = append(all, fmt.Sprint(a.Rule, " ", a.Labels["turbine"], " open ", int(now.Sub(time.Unix(0, a.Since)).Round(time.Hour).Hours())))
	}
	for _, e := range got.Series {
		all = append(all, fmt.Sprint(e.Name, " ", e.Labels["turbine"], " ", e.First))
	}
	slices.Sort(all)
	return "<" + strings.Join(all, ", ") + ">"
}

// The turbines died hot. All points of T1 and T3 have expired, while T2 still has one of another field.
func TestAlertsWhosePointsHaveExpiredFollowARenameAndADelete(t *testing.T) {
	t.Parallel()
	const rules = `rules:
  - {name: hot, alert: {devices: '{_measurement="m"}', when: x > 6}}
  - {name: silent, alert: {series: x, silent_for: 1s}}`
	s, now := newSite(t, 1), time.Now()
	state := func() string { return s.alertsAndEpisodes(now) }
	openOn := func(turbines ...string) string {
		var all []string
		for _, turbine := range turbines {
			all = append(all, "hot "+turbine+" [1]", "hot "+turbine+" open 101", "silent "+turbine+" [1]", "silent "+turbine+" open 100")
		}
		slices.Sort(all)
		return "<" + strings.Join(all, ", ") + ">"
	}
	for _, turbine := range []string{"T1", "T2", "T3"} {
		s.write(fmt.Sprintf("m,turbine=%s x=7 %d\nm,turbine=%[1]s x=8 %[3]d", turbine, now.Add(-101*time.Hour).UnixNano(), now.Add(-100*time.Hour).UnixNano()))
	}
	s.write("m,turbine=T2 y=1")
	s.shardline("rule", "apply", s.save("rules.yaml", rules))
	s.awaitText(state, openOn("T1", "T2", "T3"))
	s.shardline("admin", "retention", "--match", `{_measurement="m"}`, "--keep", "50h", "--yes")
	s.awaitText(func() string {
		return s.answerTo("/api/v1/states", `{"series": ["x{turbine!=\"T2\"}"], "start": "now-200h", "end": "now"}`)
	}, `"series":[]`)

	s.shardline("admin", "rename", `{turbine="T1"}`, "--label", "turbine=N1", "--yes")
	s.shardline("admin", "rename", `{turbine="T2"}`, "--label", "turbine=N2", "--yes")
	s.shardline("admin", "delete", `{turbine="T3"}`, "--yes")
	s.awaitText(state, openOn("N1", "N2"))
}

func TestARenameOfAFieldIsRefusedWhileAnAlertReadsIt(t *testing.T) {
	t.Parallel()
	const rules = `rules:
  - {name: hot, alert: {devices: '{_measurement="m"}', when: x > 6}}
  - {name: elsewhere, alert: {devices: '{_measurement="other"}', when: x > 6}}
  - {name: windy, alert: {devices: '{_measurement="m"}', when: y > 6}}`
	s := newSite(t, 1)
	s.write("m,turbine=T1 x=1,y=1")
	s.shardline("rule", "apply", s.save("rules.yaml", rules))
	s.fails("of these points: hot. Run", "admin", "rename", "x", "--name", "z", "--yes")
	if n := strings.Count(s.ask(0, "", "GET /api/v1/series"), `"z"`); n != 0 {
		t.Errorf("the refused rename has moved %d points", n)
	}
	s.shardline("rule", "delete", "hot")
	s.shardline("admin", "rename", "x", "--name", "z", "--yes")
	if n := strings.Count(s.ask(0, "", "GET /api/v1/series"), `"z"`); n != 1 {
		t.Errorf("the rename has moved %d points", n)
	}
}
