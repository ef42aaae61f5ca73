package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const alertRules, alertTests = "../../deploy/alerts.yml", "../../deploy/alerts_test.yml"

func (s *site) metrics(node int) string {
	resp, err := http.Get(s.URLs()[node] + "/metrics")
	s.check(err)
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	for _, args := range [][]string{{"check", "rules", alertRules}, {"test", "rules", alertTests}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args[0], err, out)
		}
	}
}

func TestAlertsAreTestedAndNameRealMetrics(t *testing.T) {
	s := newSite(t, 1)
	s.shardline("rule", "apply", s.save("rules.yaml", "rules: [{name: silent, alert: {series: power, silent_for: 1m}}]"))
	s.awaitText(func() string { return s.metrics(0) }, `rule="silent"`)
	rules, tests, metrics := string(must(os.ReadFile(alertRules))), string(must(os.ReadFile(alertTests))), s.metrics(0)
	for _, name := range regexp.MustCompile(`Shardline[A-Z]\w+`).FindAllString(rules, -1) {
		if !strings.Contains(tests, `"`+name+`"`) {
			t.Errorf("no test makes %s fire", name)
		}
	}
	for _, name := range regexp.MustCompile(`(shardline|process)_\w+`).FindAllString(rules, -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") && !strings.Contains(name, "certificate") { // that needs HTTPS
			t.Errorf("a node has no metric %s", name)
		}
	}
}
