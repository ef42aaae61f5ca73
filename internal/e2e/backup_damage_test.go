package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// Such a catalogue looks like a prune's blank one, or like one that never arrived.
func TestAnEmptiedOrLostCatalogueCostsNoBackup(t *testing.T) {
	for name, spoil := range map[string]func(string) error{"emptied": func(path string) error { return os.Truncate(path, 0) }, "lost": os.Remove} {
		t.Run(name, func(t *testing.T) {
			s, dir := newSite(t, 1), t.TempDir()
			to, made := "file://"+dir, []string{}
			for _, line := range []string{"m power=1 1", "m power=2 2"} {
				s.write(line)
				made = append(made, backupID.FindString(s.shardline("backup", "--to", to)))
			}
			s.check(spoil(slices.Max(must(filepath.Glob(dir + "/backups/*.catalogue")))))
			s.fails("--take-over", "backup", "prune", "--to", to, "--keep", "5", "--yes")
			s.fails("--take-over", "backup", "--to", to)

			fresh := newSite(t, 1)
			fresh.wantText(fresh.shardline("backup", "verify", "--to", to), made[1])
			fresh.shardline("restore", "--from", to, "--backup", made[1])
			fresh.wantPoints(fresh.export(fresh.client, nil), s.export(s.client, nil))

			made = append(made, backupID.FindString(s.shardline("backup", "--to", to, "--take-over")))
			s.shardline("backup", "prune", "--to", to, "--keep", "5", "--yes")
			if left := s.listBackups(to); !slices.Equal(left, made) {
				t.Errorf("the store has %q, want %q", left, made)
			}
			s.shardline("backup", "verify", "--to", to, "--backup", made[1])
		})
	}
}
