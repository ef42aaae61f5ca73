package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// awaitText repeats a question until its answer has all the parts. One that begins with ! must be absent.
func (s *site) awaitText(ask func() string, parts ...string) {
	s.t.Helper()
	for limit := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		got, isRight := ask(), true
		for _, part := range parts {
			text, absent := strings.CutPrefix(part, "!")
			isRight = isRight && strings.Contains(got, text) != absent
		}
		if isRight {
			return
		}
		if time.Now().After(limit) {
			s.t.Fatalf("got %s, want %q", got, parts)
		}
	}
}

func (s *site) asking(token, request string) func() string {
	return func() string { return s.ask(0, token, request) }
}

func (s *site) refusesRules(token, file string, parts ...string) {
	s.t.Helper()
	_, err := s.run(binary, "rule", "apply", s.save("refused.yaml", file), "--token", token)
	s.wantText(fmt.Sprint(err), parts...)
}

func TestAlertsReachARealAlertmanagerAfterItWasDown(t *testing.T) {
	t.Parallel()
	program, err := exec.LookPath("prometheus-alertmanager")
	if err != nil {
		t.Skip(err)
	}
	s, listener := newGuardedSite(t, 1), must(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	s.check(listener.Close())
	s.wantAnswer(0, rootToken, "POST /write?precision=s scada,turbine=T1,wind\\ farm=a heat=90 1700000000\nscada,turbine=T2 heat=20 1700000000", "204")
	s.asRoot("rule", "apply", s.save("rules.yaml", `rules: [{name: hot, alert: {devices: '{turbine!=""}', when: heat > 80}, notify: "http://`+address+`"}]`))
	s.awaitText(func() string { return s.asRoot("rule", "list") }, "cannot notify")
	s.wantAnswer(0, rootToken, "GET /metrics", "200", `shardline_rule_cannot_notify{rule="hot"} 1`, `shardline_alerts_open{rule="hot"} 1`)

	manager := s.command(program, "--config.file", s.save("am.yml", "route: {receiver: none}\nreceivers: [{name: none}]"),
		"--storage.path", t.TempDir(), "--web.listen-address", address, "--cluster.listen-address=")
	s.check(manager.Start())
	t.Cleanup(func() { _ = manager.Wait() }) // the test's context has killed it
	active := func() string {
		resp, err := http.Get("http://" + address + "/api/v2/alerts")
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		return string(must(io.ReadAll(resp.Body)))
	}
	s.awaitText(active, `"alertname":"hot"`, `"turbine":"T1"`, `"wind_farm":"a"`, `"startsAt":"2023-11-14T22:13:20`, `!"T2"`)
	s.wantAnswer(0, rootToken, "POST /write scada,turbine=T1,wind\\ farm=a heat=20", "204")
	s.awaitText(active, "[]", "!hot")
}

func TestARuleStaysInItsOwnersScope(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s m,site=north heat=90,price=90 60\nm,site=south heat=90 60", "204")
	reader := s.asRoot("token", "create", "reader", "--read", `heat{site="north"}`)
	writer := s.asRoot("token", "create", "writer", "--read", `{site="north"}`, "--write", `{site="north",_measurement="out"}`)
	const hot, store = `rules: [{name: hot, alert: {devices: '{site!=""}', when: heat > 80}}]`,
		`rules: [{name: means, store: {series: '{_measurement="m"}', every: 1m, functions: mean, into: out}}]`

	s.refusesRules(reader, strings.Replace(hot, "80}", `80}, notify: "http://127.0.0.1:1"`, 1), "line 1", "only an admin may set notify")
	s.refusesRules(reader, store, "outside the token's write scope")
	s.refusesRules(writer, strings.Replace(store, "into: out", "into: other", 1), "outside the token's write scope")
	s.shardline("rule", "apply", s.save("hot.yaml", hot), "--token", reader)
	s.shardline("rule", "apply", s.save("store.yaml", store), "--token", writer)
	s.asRoot("rule", "apply", s.save("dear.yaml", strings.NewReplacer("hot", "dear", "heat", "price").Replace(hot)))
	s.refusesRules(writer, hot, "another's rule")
	s.wantAnswer(0, writer, "DELETE /api/v1/rules/hot", "404")

	s.awaitText(func() string { return s.asRoot("rule", "list") }, "!catching up")
	s.awaitText(s.asking(rootToken, "GET /api/v1/alerts"), `"hot"`, `"dear"`, `"since":60000000000`, "!south")
	s.awaitText(s.asking(reader, "GET /api/v1/alerts"), `"hot"`, "!dear")
	s.awaitText(s.asking(reader, "GET /api/v1/rules"), `"hot"`, "!dear", "!means")
	s.awaitText(s.asking(rootToken, `GET /api/v1/series?match={_measurement="out"}`), "heat_mean", "price_mean", "!south")

	s.asRoot("token", "revoke", "reader")
	s.awaitText(func() string { return s.asRoot("rule", "list") }, "cannot evaluate: the token reader was revoked")
	s.awaitText(s.asking(rootToken, "GET /api/v1/admin/status"), "rule hot: cannot evaluate")
	s.awaitText(s.asking(rootToken, "GET /metrics"), `shardline_rule_cannot_evaluate{rule="hot"} 1`)
	s.wantAnswer(0, rootToken, "GET /api/v1/alerts", "200", `"hot"`)
	s.wantText(s.asRoot("audit"), "rule apply", "dear created")
}

func TestRulesThatWouldLoopOrOverwriteAreRefused(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write?precision=s a,id=1 x=1 60\ntaken,id=1 x_mean=5 60", "204")
	store := func(name, from, function, into string) string {
		return fmt.Sprintf("\n  - {name: %s, store: {series: '{_measurement=%q}', every: 1m, functions: %s, into: %s}}", name, from, function, into)
	}
	first := "rules:" + store("one", "a", "mean", "b") + store("two", "b", "max", "c")
	s.refusesRules(rootToken, first+store("three", "c", "min", "a"), "line 4", "feed on its own output")
	s.refusesRules(rootToken, first+store("three", "d", "mean", "b"), "line 4", "overwrite the points of another rule")
	s.refusesRules(rootToken, first+store("three", "a", "mean", "taken"), "line 4", "overwrite the points of x_mean")
	s.awaitText(s.asking(rootToken, "GET /api/v1/rules"), `"rules":[]`)

	file := s.save("rules.yaml", first+store("three", "a", "max", "taken"))
	s.wantText(s.asRoot("rule", "apply", file), "one: created")
	s.awaitText(s.asking(rootToken, "GET /api/v1/series"), "x_mean_max", `"x_max"`)
	s.wantText(s.asRoot("rule", "apply", file), "one: unchanged")
	s.asRoot("rule", "delete", "one")
	s.refusesRules(rootToken, "rules:"+store("other", "a", "mean", "b"), "overwrite the points of x_mean")
	s.wantText(s.asRoot("rule", "apply", file), "one: created")
}

func TestADryRunShowsYesterdayAndChangesNothing(t *testing.T) {
	t.Parallel()
	s, noon := newGuardedSite(t, 1), time.Now().Add(-time.Hour).Truncate(time.Hour).Add(-3*time.Hour)
	var lines string
	for i, heat := range []int{20, 90, 20, 90, 90, 20} {
		lines += fmt.Sprintf("m,id=1 heat=%d %d\n", heat, noon.Unix()+int64(i)*600)
	}
	s.wantAnswer(0, rootToken, "POST /write?precision=s "+lines, "204")
	s.wantText(s.asRoot("rule", "apply", "--dry-run", s.save("rules.yaml", `rules:
  - {name: hot, alert: {devices: '{id!=""}', when: heat > 80, for: 20m}}
  - {name: silent, alert: {series: heat, silent_for: 1h}}
  - {name: halves, store: {series: '{_measurement="m"}', every: 30m, functions: [mean, stddev], into: out}}`)),
		"hot: would have had 1 episodes on 1 devices", noon.Add(30*time.Minute).UTC().Format(time.RFC3339)+" to "+noon.Add(50*time.Minute).UTC().Format(time.RFC3339),
		"silent: would have had 1 episodes", "halves: would have stored 4 points in 2 series")
	s.awaitText(s.asking(rootToken, "GET /api/v1/rules"), `"rules":[]`)
	s.awaitText(s.asking(rootToken, "GET /api/v1/series"), "heat", `!"out"`, `!"hot"`)
}

func TestStddevAndMeanAngle(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 1)
	s.wantAnswer(0, rootToken, "POST /write m x=350 0\nm x=10 1\nm x=90 10\nm x=270 11\nm x=-90 20\nm x=1 30\nm x=2 31\nm x=3 32", "204")
	for range 2 {
		s.wantAnswer(0, rootToken, `POST /api/v1/aggregate {"series": ["x"], "every": 10, "end": "1970-01-01T00:00:00.00000003Z", "functions": ["mean_angle"]}`,
			"200", `"mean_angle":[0,null,270]`)
		s.wantAnswer(0, rootToken, `POST /api/v1/aggregate {"series": ["x"], "every": 10, "functions": ["stddev", "mean"]}`,
			"200", `"stddev":[240.41630560342617,127.27922061357856,null,1]`)
		s.wantText(s.asRoot("aggregate", "x", "--functions", "stddev,mean_angle"), "stddev", "mean_angle")
		s.wantAnswer(0, rootToken, "POST /api/v1/admin/seal", "204")
	}
}

// The rule meets the renamed points before their spared value, and no cut-off tells it that their first window has lost others.
func TestARenameKeepsAWindowFinalWhileRetentionIsRelaxed(t *testing.T) {
	t.Parallel()
	s, first := newSite(t, 1), time.Now().Truncate(24*time.Hour).Add(-72*time.Hour)
	at := func(hours int64) int64 { return first.UnixNano() + hours*int64(time.Hour) }
	sums := func(turbine string) func() string {
		return func() string {
			return s.answerTo("/api/v1/aggregate", `{"series": ["x_sum{turbine=\"`+turbine+`\"}"], "every": "1d", "functions": ["last"]}`)
		}
	}
	s.write(fmt.Sprintf("m,turbine=T1 x=1 %d\nm,turbine=T1 x=2 %d\nm,turbine=T1 x=4 %d", at(1), at(20), at(30)))
	s.shardline("rule", "apply", s.save("rules.yaml", `rules: [{name: days, store: {series: '{_measurement="m"}', every: 1d, functions: sum, into: days}}]`))
	s.awaitText(func() string { return s.shardline("rule", "list") }, " ok")
	s.shardline("admin", "retention", "--match", "x", "--keep", (time.Since(first).Round(time.Hour) - 10*time.Hour).String(), "--yes")
	s.shardline("admin", "retention", "--match", "x", "--keep", "forever", "--yes")
	s.write(fmt.Sprintf("days,turbine=T2 x_sum=3 %d", at(0)))

	var hasCopied atomic.Bool
	slow := s.proxyThat(func(r *http.Request) bool {
		for limit := time.Now().Add(time.Minute); hasCopied.Load() && r.URL.Path == "/api/v1/admin/move-spared" && !strings.Contains(sums("T2")(), "4]") && time.Now().Before(limit); {
			time.Sleep(100 * time.Millisecond)
		}
		hasCopied.CompareAndSwap(false, r.URL.Path == "/api/v1/bulk")
		return true
	})
	s.shardline("admin", "rename", "x", "--label", "turbine=T2", "--yes", "--url", slow)
	s.awaitText(sums("T1"), `"last":[3]`)
	s.wantText(sums("T2")(), `"last":[3,4]`)
}
