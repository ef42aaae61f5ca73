package e2e

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/storage/store/s3test"
)

func (s *site) wantExportOf(source *site) {
	s.t.Helper()
	export := func(of *site) string { return of.asRoot("export", "--format", "csv") }
	if got, want := export(s), export(source); got != want || strings.Count(want, "\n") == 0 {
		s.t.Fatalf("the standby exports %d bytes, and its source %d others", len(got), len(want))
	}
}

func TestASecondSiteTakesOverAndGivesBack(t *testing.T) {
	if testing.Short() {
		t.Skip("needs an S3 server")
	}
	store := s3test.NewProxy(s3test.SeaweedFS.Start(t))
	t.Cleanup(store.Close)
	for _, setting := range store.Environment() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	first, second := newGuardedSite(t, 1), newGuardedSite(t, 3)
	post := func(s *site, lines, status string, parts ...string) {
		t.Helper()
		s.wantAnswer(0, rootToken, "POST /write "+lines, status, parts...)
	}
	catchUp := func(standby, source *site, flags ...string) {
		t.Helper()
		id := backupID.FindString(source.asRoot("backup", "--to", store.URL))
		standby.wantText(standby.asRoot(append([]string{"standby", "follow", "--from", store.URL, "--tokens", "--wait"}, flags...)...), "shows backup "+id)
		standby.wantExportOf(source)
	}
	const deletion = `POST /api/v1/admin/delete {"series": ["power"], "start": "2023-11-14T22:13:21Z", "id": "once"}`

	second.fails("has no whole backup", "standby", "follow", "--from", store.URL, "--token", rootToken)
	post(first, "m,turbine=T1 power=1,starts=3i,mode=\"running at full power\" 1700000000000000000\nm,turbine=T1 power=2 1700000001000000000", "204")
	ann := first.asRoot("token", "create", "ann", "--read", "power")
	first.wantAnswer(0, rootToken, `PUT /api/v1/boards/south {"title": "South", "view": {}, "public": true}`, "200")
	catchUp(second, first)
	second.wantAnswer(1, ann, "GET /api/v1/boards/south", "200", "South")
	second.wantText(second.asRoot("status"), "Standby of cluster", "lags by")
	second.wantAnswer(2, rootToken, "GET /metrics", "200", "shardline_standby_lag_seconds")

	post(second, "m power=9 5", "503", "is a standby")
	second.wantAnswer(0, rootToken, deletion, "400", "is a standby")
	second.wantAnswer(0, rootToken, `PUT /api/v1/boards/east {"title": "East", "view": {}}`, "400", "is a standby")
	for _, change := range []string{"admin retention --keep 30y --yes", "backup --to " + store.URL, "restore --match power --from " + store.URL, "token revoke ann"} {
		second.fails("is a standby", append(strings.Fields(change), "--token", rootToken)...)
	}

	first.wantAnswer(0, rootToken, deletion, "200")
	post(first, "m,turbine=T1 power=5,mode=\"stopped for a repair\" 1700000001000000000", "204")
	first.asRoot("admin", "retention", "--keep", "1d", "--match", "starts", "--yes")
	first.asRoot("token", "revoke", "ann")
	catchUp(second, first)
	second.wantAnswer(1, ann, "GET /api/v1/boards/south", "401")
	second.wantText(second.asRoot("audit"), "revoke", "standby follow")

	store.Set(s3test.Down)
	second.fails("left behind any later backup", "standby", "promote", "--token", rootToken)
	second.wantText(second.asRoot("standby"), "takes writes", "went on from backup")
	store.Set(s3test.Well)
	second.wantAnswer(0, rootToken, deletion, "200") // a repeat, which spares the correction
	second.wantExportOf(first)
	post(second, "m,turbine=T1 power=6 1700000002000000000", "204")

	post(first, "m,turbine=T1 power=7 1700000002000000000\nm,turbine=T2 power=8 1700000003000000000", "204") // no backup has these
	first.fails("--overwrite", "standby", "follow", "--from", store.URL, "--token", rootToken)
	second.asRoot("backup", "--to", store.URL)
	refusal := first.fails("--cluster", "standby", "follow", "--from", store.URL, "--overwrite", "--token", rootToken)
	_, name, _ := strings.Cut(refusal, "the newest of cluster ")
	name, _, _ = strings.Cut(name, ",")
	catchUp(first, second, "--overwrite", "--cluster", name)
}

// A round that meets a damaged file has already changed other groups.
func TestAStandbyKeepsItsBackupWhileTheNextIsDamaged(t *testing.T) {
	dir, standbyDir := t.TempDir(), t.TempDir()
	source := openSite(t, local.Options{Nodes: 1, Groups: 3, Dir: t.TempDir()})
	standby := openSite(t, local.Options{Nodes: 3, Groups: 2, Dir: standbyDir})
	want := source.loadHistory()
	charts := source.historyCharts()
	id := backupID.FindString(source.shardline("backup", "--to", "file://"+dir))
	standby.shardline("standby", "follow", "--from", "file://"+dir, "--wait")
	standby.Stop()

	before := strings.Join(filesUnder(dir, ".slice"), " ")
	source.shardline("admin", "delete", "power", "--end", "2020-01-20T00:00:00Z", "--yes")
	for i := range historySeries {
		source.write(fmt.Sprintf("m,turbine=T%d other=1 5", i))
	}
	source.shardline("backup", "--to", "file://"+dir)
	var added string
	for _, path := range filesUnder(dir, ".slice") {
		if !strings.Contains(before, path) {
			added = cmp.Or(added, path)
		}
	}
	source.check(os.Truncate(added, 10))

	standby = openSite(t, local.Options{Nodes: 3, Groups: 2, Dir: standbyDir})
	for deadline := time.Now().Add(3 * time.Minute); !strings.Contains(standby.ask(0, "", "GET /api/v1/admin/standby"), "is damaged"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the standby reports no damage")
		}
	}
	check := func() {
		t.Helper()
		if standby.wantPoints(standby.export(standby.client, nil), want); fmt.Sprint(standby.historyCharts()) != fmt.Sprint(charts) {
			t.Error("the standby's charts are not those of its backup")
		}
	}
	check()
	standby.fails("is damaged", "standby", "promote")
	standby.wantText(standby.shardline("standby"), "takes writes", id)
	check()
	standby.write("m other=2 5")
}
