package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
)

func (s *site) version() cluster.Version {
	return cluster.Version(must((&admin.Client{URL: s.URLs()[0]}).Version(s.t.Context(), nil)).InUse)
}

// Points expire all the time, a device has died, and a delete comes just before the backup. Rules run if the release has them.
func TestTheReleaseBeforeTakesTheBackupsOfAHeldUpgrade(t *testing.T) {
	older := os.Getenv("SHARDLINE_OLDER")
	if older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	start := func(nodes int) *site {
		return openSite(t, local.Options{Binary: older, Nodes: nodes, Groups: 2, Dir: t.TempDir()})
	}
	source, standby, held, to := start(3), start(1), start(1), "file://"+t.TempDir()
	for _, s := range []*site{source, standby, held} {
		s.shardline("admin", "upgrade", "--hold")
	}
	held.restartWith(0, held.Nodes(), older, binary)
	began := time.Now()
	var lines strings.Builder
	for second := range 600 {
		fmt.Fprintf(&lines, "m,turbine=T1 power=%d %d\n", second, began.Add(time.Duration(second)*time.Second-time.Hour).UnixNano())
	}
	fmt.Fprintf(&lines, "m,turbine=dead power=1 %d\nm,turbine=wrong power=1 %d", began.Add(-2*time.Hour).UnixNano(), began.Add(-time.Minute).UnixNano())
	source.write(lines.String())
	if source.version() >= cluster.Version7 {
		source.shardline("rule", "apply", source.save("rules.yaml", `rules: [{name: sums, store: {series: '{_measurement="m"}', every: 1s, functions: sum, into: sums}}]`))
		source.awaitText(source.asking("", "GET /api/v1/series"), "power_sum")
	}
	for i := range source.Nodes() {
		source.restartWith(i, source.Nodes()[i:i+1], older, binary)
	}
	source.shardline("admin", "retention", "--match", "power", "--keep", "1h", "--yes")
	backUp := func(fresh int) {
		source.write(fmt.Sprintf("other fresh=%d %d", fresh, fresh))
		source.shardline("admin", "delete", `power{turbine="wrong"}`, "--yes")
		time.Sleep(2 * time.Second) // so that points are due which have yet to expire
		source.shardline("backup", "--to", to)
	}

	backUp(1)
	restored := start(1)
	must(restored.run(older, "backup", "verify", "--to", to))
	must(restored.run(older, "restore", "--from", to))
	must(standby.run(older, "standby", "follow", "--from", to, "--wait"))
	for _, s := range []*site{restored, standby} {
		if fresh, power := s.valuesOf("fresh"), s.valuesOf("power"); len(fresh) != 1 || len(power) == 0 || power[len(power)-1] != 599 {
			t.Errorf("the older release shows %v of fresh, and %d points of power", fresh, len(power))
		}
	}

	source.shardline("admin", "upgrade", "--release")
	source.awaitVersion(cluster.NewestVersion)
	source.shardline("rule", "apply", source.save("more.yaml", `rules: [{name: hot, alert: {devices: '{_measurement="m"}', when: power > 1000}}]`))
	backUp(2)
	start(1).fails("later release", "restore", "--from", to)
	held.fails("finish the upgrade first", "restore", "--from", to)
	held.fails("finish the upgrade first", "restore", "--from", to, "--match", "fresh")
	held.fails("later release of Shardline: upgrade the standby, and end the hold", "standby", "follow", "--from", to)
}
