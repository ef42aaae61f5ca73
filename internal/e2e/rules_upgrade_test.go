package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
)

// The last release stores, seals and deletes the points. Once rules may run, they follow those, and come back from a backup.
func TestRulesBeginAfterARollingUpgrade(t *testing.T) {
	older := os.Getenv("SHARDLINE_OLDER")
	if older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	c := must(local.Start(t.Context(), local.Options{Binary: older, Nodes: 3, Dir: t.TempDir()}))
	t.Cleanup(c.Stop)
	s, to := &site{Cluster: c, t: t, dir: t.TempDir(), client: must(client.New(client.Config{URLs: c.URLs()}))}, "file://"+t.TempDir()
	const hour = int64(time.Hour)
	write := func(value int, at int64) { s.write(fmt.Sprintf("m,turbine=T1 x=%d %d", value, at)) }
	erase := func(from int64) {
		must(s.client.Delete(t.Context(), client.Deletion{Selectors: []string{"x"}, Start: client.At(time.Unix(0, from)), End: client.At(time.Unix(0, from+hour))}))
	}
	sums := func(s *site) func() string {
		return func() string {
			return s.answerTo("/api/v1/aggregate", `{"series": ["x_sum"], "every": "1h", "functions": ["last"]}`)
		}
	}
	for i := range int64(4) {
		write(1+int(i), (1+i)*hour)
	}
	s.check(s.client.Seal(t.Context()))
	erase(2 * hour)
	file := s.save("rules.yaml", `rules: [{name: hours, store: {series: '{_measurement="m"}', every: 1h, functions: sum, into: hours}},
  {name: hot, alert: {devices: '{_measurement="m"}', when: x > 3}}]`)

	s.shardline("admin", "upgrade", "--hold")
	knowsRules := s.version() >= cluster.Version7
	for i, url := range s.URLs() {
		s.restartWith(i, s.Nodes()[i:i+1], older, binary)
		write(10, hour+1+int64(i))
		if knowsRules {
			s.shardline("rule", "apply", file, "--url", url)
		} else {
			s.fails("finish the upgrade first", "rule", "apply", file, "--url", url)
		}
		s.shardline("rule", "list", "--url", url)
	}
	s.shardline("admin", "upgrade", "--release")
	s.await("the new version", time.Minute, func() bool {
		return strings.Contains(s.shardline("admin", "upgrade"), fmt.Sprint("is at version ", cluster.NewestVersion))
	})
	s.shardline("rule", "apply", file)
	s.awaitText(sums(s), `"last":[31,3,4]`)
	s.awaitText(s.asking("", "GET /api/v1/alerts"), fmt.Sprint(`"since":`, 4*hour))

	erase(3 * hour)
	s.awaitText(sums(s), `"last":[31,4]`)
	write(3, 3*hour)
	s.awaitText(sums(s), `"last":[31,3,4]`)

	// Until then a backup cannot tell a deleted point from one that the last release lost.
	s.await("the rules to catch up", time.Minute, func() bool { return strings.Count(s.shardline("rule", "list"), " ok") == 2 })
	erase(4 * hour)
	s.shardline("backup", "--to", to)
	fresh := newSite(t, 1)
	fresh.shardline("restore", "--from", to)
	for _, one := range []*site{s, fresh} {
		one.awaitText(sums(one), `"last":[31,3]`)
		one.awaitText(one.asking("", "GET /api/v1/alerts"), `"alerts":[]`)
	}
}
