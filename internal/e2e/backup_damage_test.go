package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/s3test"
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

// MinIO checks its own data, so it answers for a rotten object with an error. That case takes 90 s.
func TestADamagedObjectInMinIOCostsOnlyItsBackup(t *testing.T) {
	if !s3test.MinIO.Installed() {
		t.Skip("minio is not installed")
	}
	dir := t.TempDir()
	at, stop, err := s3test.MinIO.Run(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	useS3(t, at)
	s, bucket, points := newSite(t, 1), must(store.Open(at, nil, sched.Real)), 0
	backUp := func(kind string) (id string, added store.Object) {
		points++
		s.write(fmt.Sprintf("m power=1 %d", points))
		before := must(bucket.List(t.Context(), "data"))
		id = backupID.FindString(s.shardline("backup", "--to", at.URL))
		after := must(bucket.List(t.Context(), "data"))
		return id, after[slices.IndexFunc(after, func(o store.Object) bool {
			return strings.HasSuffix(o.Key, kind) && !slices.ContainsFunc(before, func(old store.Object) bool { return old.Key == o.Key })
		})]
	}
	zeros := func(o store.Object, size int64) error {
		return bucket.Put(t.Context(), o.Key, size, store.InMemory(make([]byte, size)))
	}
	for _, spoil := range []func(store.Object) error{
		func(o store.Object) error { return bucket.Delete(t.Context(), o.Key) },
		func(o store.Object) error { return zeros(o, 0) },
		func(o store.Object) error { return zeros(o, 1) },
		func(o store.Object) error { return zeros(o, o.Size) },
	} {
		good, _ := backUp(".slice")
		second, want := newSite(t, 1), s.export(s.client, nil)
		second.shardline("standby", "follow", "--from", at.URL, "--wait")
		second.shardline("standby", "promote")
		bad, file := backUp(".slice")
		s.check(spoil(file))
		s.fails(file.Key, "backup", "verify", "--to", at.URL)
		s.fails(file.Key, "backup", "prune", "--to", at.URL, "--keep", "1", "--yes")

		second.shardline("standby", "follow", "--from", at.URL, "--overwrite")
		second.await("the good backup", time.Minute, func() bool { return strings.Contains(second.shardline("standby"), "It shows backup "+good) })
		second.fails(bad, "standby", "promote")
		second.wantPoints(second.export(second.client, nil), want)
		s.shardline("backup", "prune", "--to", at.URL, "--backup", bad, "--yes")
	}

	_, image := backUp(".image")
	meta := filepath.Join(dir, "data", strings.TrimPrefix(at.URL, "s3://"), image.Key, "xl.meta")
	data := must(os.ReadFile(meta))
	data[len(data)-4] ^= 1 // a small object's bytes are at the end of that file
	s.check(os.WriteFile(meta, data, 0o600))
	backUp(".image")
	s.shardline("backup", "prune", "--to", at.URL, "--keep", "1", "--yes")
	s.shardline("backup", "verify", "--to", at.URL)
}
