package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestABackupMendsTheChangedFilesThatItWouldShare(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 1), t.TempDir()
	stored := s.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 1)
	s.check(s.client.Seal(t.Context()))
	s.shardline("backup", "--to", "file://"+dir)
	files, later := must(filepath.Glob(dir+"/data/*/*/*.slice")), time.Now().Add(time.Second)
	for _, file := range files {
		data := must(os.ReadFile(file))
		data[len(data)/2]++
		s.check(os.WriteFile(file, data, 0o600))
		s.check(os.Chtimes(file, later, later)) // a file system's clock may be coarse
	}
	if len(files) == 0 {
		t.Fatal("the backup has no slices")
	}
	s.shardline("backup", "--to", "file://"+dir)
	other := newSite(t, 1)
	other.shardline("restore", "--from", "file://"+dir)
	other.wantStored("", stored)
}
