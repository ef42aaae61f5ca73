package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestABackupMendsTheChangedFilesThatItWouldShare(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 1), t.TempDir()
	stored := s.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 1)
	s.check(s.client.Seal(t.Context()))
	s.shardline("backup", "--to", "file://"+dir)
	files := must(filepath.Glob(dir + "/data/*/*/*.slice"))
	for _, file := range files {
		data, uploaded := must(os.ReadFile(file)), must(os.Stat(file)).ModTime()
		data[len(data)/2]++
		s.check(os.WriteFile(file, data, 0o600))
		s.check(os.Chtimes(file, uploaded, uploaded.Add(1))) // as if while that backup still ran
	}
	if len(files) == 0 {
		t.Fatal("the backup has no slices")
	}
	s.shardline("backup", "--to", "file://"+dir)
	other := newSite(t, 1)
	other.shardline("restore", "--from", "file://"+dir)
	other.wantStored("", stored)
}
