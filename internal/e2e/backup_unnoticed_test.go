package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
)

func TestABackupMendsAFileThatWasChangedWhileItsBaseRan(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t, 1), t.TempDir()
	s.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 1)
	s.check(s.client.Seal(t.Context()))
	s.shardline("backup", "--to", "file://"+dir)
	files := must(filepath.Glob(dir + "/data/*/*/*.slice"))
	if len(files) == 0 {
		t.Fatal("the backup has no slices")
	}
	data, uploaded := must(os.ReadFile(files[0])), must(os.Stat(files[0])).ModTime()
	data[len(data)/2]++
	s.check(os.WriteFile(files[0], data, 0o600))
	s.check(os.Chtimes(files[0], uploaded, uploaded.Add(1))) // as if just after its upload
	s.shardline("backup", "--to", "file://"+dir)
	var broken error
	if bytes.Equal(must(os.ReadFile(files[0])), data) && len(must(filepath.Glob(dir+"/data/*/*/*.slice"))) == len(files) {
		broken = fmt.Errorf("the backup succeeded, and neither mended nor replaced %s", filepath.Base(files[0]))
	}
	knownbug.Expect(t, "backup_misses_early_change", broken, ".* neither mended nor replaced .*")
}
