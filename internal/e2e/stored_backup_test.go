package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/node/local"
)

// Each backup was written by a released version, in two groups. A new format adds a directory, and changes none.
func TestBackupOfEveryReleaseRestores(t *testing.T) {
	dirs := must(filepath.Glob("testdata/backups/*"))
	if len(dirs) == 0 {
		t.Fatal("testdata/backups is empty")
	}
	for _, stored := range dirs {
		for way, groups := range map[string]int{"adopted": 2, "rewritten": 3} {
			t.Run(filepath.Base(stored)+"/"+way, func(t *testing.T) {
				s, dir := openSite(t, local.Options{Nodes: 1, Groups: groups, Dir: t.TempDir()}), t.TempDir()
				s.check(os.CopyFS(dir, os.DirFS(stored)))
				s.shardline("backup", "verify", "--to", "file://"+dir)
				s.shardline("restore", "--from", "file://"+dir)
				s.wantText(s.shardline("admin", "retention"), "scratch", "1y")
				s.wantStoredCharts()
				s.wantCharts(longSelector, longStored(), longPoints)
				if filepath.Base(stored) != "0.3.0" { // which did not keep the IDs of deletes
					s.wantLongStored()
				}
				// The store goes on: the restored cluster adds its own backup, and drops the one that it came from.
				from := backupID.FindString(s.shardline("backup", "list", "--to", "file://"+dir))
				s.shardline("backup", "--to", "file://"+dir)
				s.shardline("backup", "prune", "--to", "file://"+dir, "--backup", from, "--unlisted", "--yes")
				s.shardline("backup", "verify", "--to", "file://"+dir)
				if images := filesUnder(dir, ".image"); len(images) != groups {
					t.Errorf("the store still has %q", images)
				}
			})
		}
	}
}

// TestWriteStoredBackup makes a directory for testdata/backups, at the absolute path in SHARDLINE_WRITE_BACKUP. It holds
// files with tiers, unsealed points, deletes and a retention rule.
func TestWriteStoredBackup(t *testing.T) {
	to := os.Getenv("SHARDLINE_WRITE_BACKUP")
	if to == "" {
		t.Skip("only a release with a new format needs this")
	}
	dir := t.TempDir()
	s := openSite(t, local.Options{Nodes: 1, Groups: 2, Dir: dir})
	must(s.client.WriteBulk(t.Context(), storedSeries()))
	s.writeLong(func(second int64) bool { return second < longPoints-200 })
	s.check(s.client.Seal(t.Context()))
	s.await("tiers", time.Minute, func() bool { return sieves(dir) >= 2 })
	s.writeLong(func(second int64) bool { return second >= longPoints-200 })
	s.deleteLong(0)
	s.deleteLong(1)
	s.writeLong(func(second int64) bool { return second == longRewritten })
	s.shardline("admin", "retention", "--keep", "1y", "--match", "scratch")
	s.check(os.MkdirAll(to, 0o750))
	s.shardline("backup", "--to", "file://"+to)
}
