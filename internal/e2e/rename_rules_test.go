package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/tools/rename"
)

func (s *site) dailySums(turbine string) func() string {
	return func() string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["x_sum{turbine=\"`+turbine+`\"}"], "every": "1d", "functions": ["last"]}`)
	}
}

const dailyRule = `rules: [{name: days, store: {series: '{_measurement="m"}', every: 1d, functions: sum, into: days}}]`

// The restored cluster compares all results with their sources.
func TestStatisticsThatAreRenamedAloneStayFinal(t *testing.T) {
	t.Parallel()
	s, restored, to := newSite(t, 1), newSite(t, 1), "file://"+t.TempDir()
	s.write(fmt.Sprintf("m,turbine=T1 x=7 %d\nm,turbine=T3 x=5 %d", time.Now().Add(-100*time.Hour).UnixNano(), time.Now().Add(-50*time.Hour).UnixNano()))
	s.shardline("rule", "apply", s.save("rules.yaml", dailyRule))
	s.awaitText(s.dailySums("T1"), `"last":[7]`)
	s.shardline("admin", "retention", "--match", "x", "--keep", "75h", "--yes")
	s.shardline("admin", "rename", `x_sum{turbine="T1"}`, "--label", "turbine=T2", "--yes")
	s.shardline("backup", "--to", to)
	restored.shardline("restore", "--from", to)
	restored.awaitText(func() string { return restored.shardline("rule", "list") }, " ok")
	restored.shardline("admin", "delete", `x{turbine="T3"}`, "--yes")
	restored.awaitText(restored.dailySums("T3"), `"series":[]`)
	restored.wantText(restored.dailySums("T2")(), `"last":[7]`)
}

// The point's window has not ended, and it is older than its retention.
func TestARenameLeavesOutNoPointThatWaitsForItsStatistics(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	s.shardline("rule", "apply", s.save("rules.yaml", strings.Replace(dailyRule, "1d", "366d", 1)))
	s.write(fmt.Sprintf("m,turbine=T1 x=1 %d\nm,turbine=T1 x=2 %d", now.Add(-10*time.Second).UnixNano(), now.Add(time.Hour).UnixNano()))
	s.shardline("admin", "retention", "--match", "x", "--keep", "5s", "--yes")
	change := &rename.Change{
		Selectors: []string{"x"}, Labels: map[string]string{"turbine": "T2"}, Markers: true, Losses: true, Fresh: true,
		Retention: (&admin.Client{URL: s.URLs()[0]}).LookUpRetention,
	}
	job := &rename.Job{Cluster: s.client, Change: change, Patience: time.Second}
	s.wantText(fmt.Sprint(job.Run(t.Context(), must(change.Plan(t.Context(), s.client)).Moves)), "wait for their statistics")

	s.shardline("admin", "retention", "--match", "x", "--keep", "1d")
	s.shardline("admin", "rename", "x", "--label", "turbine=T2", "--yes")
	s.wantText(s.answerTo("/api/v1/aggregate", `{"series": ["x{turbine=\"T2\"}"], "functions": ["sum"]}`), `"sum":[3]`)
}

// T1's sum is the rule's, T2's was sent to its series, and T3's to another measurement.
func TestARenameTellsSentStatisticsFromARulesOwn(t *testing.T) {
	t.Parallel()
	s, day := newSite(t, 1), time.Now().Add(-100*time.Hour).Truncate(24*time.Hour).UnixNano()
	s.write(fmt.Sprint("m,turbine=T1 x=7 ", day))
	s.shardline("rule", "apply", s.save("rules.yaml", dailyRule))
	s.awaitText(s.dailySums("T1"), `"last":[7]`)
	s.awaitText(func() string { return s.shardline("rule", "list") }, " ok")
	s.write(fmt.Sprintf("days,turbine=T2 x_sum=2 %d\nold,turbine=T3 x_sum=3 %[1]d", day))
	s.shardline("rule", "delete", "days")
	s.shardline("admin", "rename", `{turbine=~"T1|T2"}`, "--label", "site=north", "--yes")
	s.shardline("admin", "rename", `{turbine="T3"}`, "--label", "_measurement=days", "--yes")
	s.shardline("admin", "delete", "x", "--yes")
	s.shardline("rule", "apply", s.save("rules.yaml", dailyRule))
	s.awaitText(s.dailySums("T1"), `"series":[]`)
	s.awaitText(func() string { return s.shardline("rule", "list") }, " ok")
	s.wantText(s.dailySums("T2")(), `"last":[2]`)
	s.wantText(s.dailySums("T3")(), `"last":[3]`)
}

// T1's results go to another device, and T3's from a deleted rule to a live one. T4's sum is followed by its point.
func TestResultsThatAreRenamedWithoutTheirPointsOutlastAChangeOfTheirRule(t *testing.T) {
	t.Parallel()
	const others = `rules:
  - {name: old, store: {series: '{_measurement="legacy"}', every: 1d, functions: sum, into: old}}
  - {name: hot, alert: {devices: '{_measurement="m"}', when: x > 6, hold: 1m}}`
	s, day := newSite(t, 1), time.Now().Add(-100*time.Hour).Truncate(24*time.Hour).UnixNano()
	episodes := func() string { return s.answerTo("/api/v1/aggregate", `{"series": ["hot"], "functions": ["count"]}`) }
	settle := func() {
		s.awaitText(func() string { return fmt.Sprint(strings.Contains(s.shardline("rule", "list"), "catching up")) }, "false")
	}
	s.write(fmt.Sprintf("m,turbine=T1 x=7 %d\nlegacy,turbine=T3 x=3 %[1]d\nm,turbine=T4 x=4 %[1]d", day))
	s.shardline("rule", "apply", s.save("rules.yaml", dailyRule))
	s.shardline("rule", "apply", s.save("others.yaml", others))
	s.awaitText(s.dailySums("T3"), `"last":[3]`)
	s.awaitText(episodes, `"count":[2]`)
	settle()

	s.shardline("rule", "delete", "old")
	s.shardline("admin", "rename", `{_measurement="old"}`, "--label", "_measurement=days", "--yes")
	s.shardline("admin", "rename", `{__name__=~"x_sum|hot",turbine="T1"}`, "--label", "turbine=T2", "--yes")
	s.shardline("admin", "rename", `x_sum{turbine="T4"}`, "--label", "turbine=T5", "--yes")
	s.shardline("admin", "rename", `x{turbine="T4"}`, "--label", "turbine=T5", "--yes")
	s.shardline("admin", "delete", `x{turbine=~"T1|T3"}`, "--yes")
	s.shardline("rule", "apply", s.save("rules.yaml", strings.Replace(dailyRule, "sum", "[sum, min]", 1)))
	s.shardline("rule", "apply", s.save("others.yaml", strings.Replace(others, "x > 6", "x > 5", 1)))
	settle()
	s.wantText(s.dailySums("T2")(), `"last":[7]`)
	s.wantText(s.dailySums("T3")(), `"last":[3]`)
	s.wantText(episodes(), `"count":[2]`)

	s.shardline("admin", "delete", "x", "--yes")
	s.awaitText(s.dailySums("T5"), `"series":[]`)
}

const chainOfDays = `rules:
  - {name: hours, store: {series: '{_measurement="m"}', every: 3h, functions: sum, into: hours}}
  - {name: days, store: {series: '{_measurement="hours"}', every: 1d, functions: sum, into: days}}`

// switchSender gives T1 a 1 in each hour of five days, of which those from some hour on come from its new site. It returns their start.
func (s *site) switchSender(hour int) time.Time {
	start := time.Now().Truncate(24 * time.Hour).Add(-6 * 24 * time.Hour)
	var lines strings.Builder
	for i := range 120 {
		site := map[bool]string{true: "a", false: "b"}[i < hour]
		fmt.Fprintf(&lines, "m,site=%s,turbine=T1 x=1 %d\n", site, start.Add(time.Duration(i)*time.Hour).UnixNano())
	}
	s.write(lines.String())
	s.shardline("rule", "apply", s.save("rules.yaml", chainOfDays))
	s.awaitText(s.sumsOfSums(`turbine=\"T1\"`, "sum"), fmt.Sprintf(`"sum":[%d]`, hour), fmt.Sprintf(`"sum":[%d]`, 120-hour))
	return start
}

func (s *site) sumsOfSums(match, function string) func() string {
	return func() string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["x_sum_sum{`+match+`}"], "functions": ["`+function+`"]}`)
	}
}

// expireUpTo lets the raw points go that are before half past some hour.
func (s *site) expireUpTo(hour time.Time, left int) {
	s.shardline("admin", "retention", "--match", "x", "--keep", fmt.Sprintf("%dm", int(time.Since(hour).Minutes())-30), "--yes")
	s.awaitText(func() string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["x"], "functions": ["count"], "by": []}`)
	}, fmt.Sprintf(`"count":[%d]`, left))
}

// The rules work between the move of the raw points and that of the statistics. The day of the cut-off stays whole under the old name,
// and is left out under the new.
func TestARenameMakesAChainWholeUnderTheNewName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.expireUpTo(s.switchSender(85).Add(36*time.Hour), 83)
	s.shardline("admin", "rename", `x{site="a"}`, "--label", "site=b", "--yes")
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "sum"), `"sum":[48]`)
	s.awaitText(func() string { return s.shardline("rule", "list") }, "LEFT OUT", "!catching up")
	s.wantText(s.sumsOfSums(`site=\"a\"`, "sum")(), `"sum":[48]`)
	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=b", "--yes")
	s.wantWholeDays()
}

func (s *site) wantWholeDays() {
	s.awaitText(s.sumsOfSums(`site=\"b\"`, "sum"), `"sum":[120]`)
	s.wantText(s.sumsOfSums(`site=\"b\"`, "min")(), `"min":[24]`)
	s.wantText(s.sumsOfSums(`site=\"a\"`, "sum")(), `"series":[]`)
	s.awaitText(func() string { return s.shardline("rule", "list") }, "!LEFT OUT")
}

func TestARenameJoinsTheStatisticsOfTheWindowInWhichTheSenderSwitched(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.expireUpTo(s.switchSender(85).Add(36*time.Hour), 83)
	s.fails("already has another value", "admin", "rename", `{site="a",_measurement!="m"}`, "--label", "site=b", "--yes")
	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=b", "--yes")
	s.wantWholeDays()
}

// The old name's statistic of that window is the only record of its points.
func TestARenameDropsNoFinalStatisticForTheNewNamesOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.expireUpTo(s.switchSender(13).Add(36*time.Hour), 83)
	s.wantText(s.fails("already has another value", "admin", "rename", `{site="a"}`, "--label", "site=b", "--yes"), "nothing was changed")
}

// No rule reads the new site. The rename is cut short after each step, and the rules then catch up.
func TestARenameOutOfTheRulesReachTakesAllTheirResults(t *testing.T) {
	t.Parallel()
	const rules = `rules:
  - {name: hours, store: {series: '{_measurement="m",site="a"}', every: 3h, functions: sum, into: hours}}
  - {name: days, store: {series: '{_measurement="hours",site="a"}', every: 1d, functions: sum, into: per_day}}
  - {name: hot, alert: {devices: '{_measurement="m",site="a"}', when: x > 0, hold: 1m}}`
	s, start := newSite(t, 1), time.Now().Truncate(24*time.Hour).Add(-6*24*time.Hour)
	for i := range 48 {
		s.write(fmt.Sprint("m,site=a,turbine=T1 x=1 ", start.Add(time.Duration(i)*time.Hour).UnixNano()))
	}
	s.shardline("rule", "apply", s.save("rules.yaml", rules))
	counts := func(site string) string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["{site=\"`+site+`\"}"], "functions": ["count"]}`)
	}
	all := []string{`"count":[48]`, `"count":[16]`, `"count":[2]`, `"count":[96]`}
	s.awaitText(func() string { return counts("a") }, all...)
	s.shardline("admin", "retention", "--match", "x", "--keep", "90d", "--yes")

	node := &admin.Client{URL: s.URLs()[0]}
	s.check(node.ChangeRename(t.Context(), admin.RenameChange{Command: "rename", SendsLost: true}))
	change := &rename.Change{
		Selectors: []string{`{site="a"}`}, Labels: map[string]string{"site": "b"}, Markers: true, Losses: true, Fresh: true,
		Retention: node.LookUpRetention, Following: node.LookUpFollowing,
	}
	for range all {
		moves := must(change.Plan(t.Context(), s.client)).Moves
		s.check((&rename.Job{Cluster: s.client, Change: change}).Run(t.Context(), moves[:min(1, len(moves))]))
		change.Fresh = false
		time.Sleep(2 * time.Second)
		s.awaitText(func() string { return s.shardline("rule", "list") }, "!catching up")
	}
	s.wantText(counts("b"), all...)
	s.awaitText(func() string { return counts("a") }, `"series":[]`)
}

// The second rule is deleted while its source is renamed, so the first comes to those windows before it.
func TestAChainThatIsRenamedLevelByLevelEndsWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.expireUpTo(s.switchSender(96).Add(60*time.Hour), 59)
	settle := func() { s.awaitText(func() string { return s.shardline("rule", "list") }, "!catching up") }
	s.shardline("admin", "rename", `x{site="a"}`, "--label", "site=b", "--yes")
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "sum"), `"sum":[72]`)
	settle()
	s.shardline("rule", "delete", "days")
	s.shardline("admin", "rename", `x_sum{site="a"}`, "--label", "site=b", "--yes")
	changed := strings.Replace(chainOfDays, "functions: sum", "functions: [sum, max]", 1)
	first, _, _ := strings.Cut(changed, "  - {name: days")
	s.shardline("rule", "apply", s.save("rules.yaml", first))
	settle()
	s.shardline("rule", "apply", s.save("rules.yaml", changed))
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "sum"), `"sum":[24]`)
	s.awaitText(s.sumsOfSums(`site=\"b\"`, "sum"), `"sum":[120]`)
	s.shardline("admin", "rename", `x_sum_sum{site="a"}`, "--label", "site=b", "--yes")
	s.wantText(s.sumsOfSums(`site=\"a\"`, "sum")(), `"series":[]`)
	s.wantText(s.sumsOfSums(`site=\"b\"`, "sum")(), `"sum":[120]`)
}
