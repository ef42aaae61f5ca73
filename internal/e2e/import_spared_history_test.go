package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The old columns were sent only on change, so retention has left just their values.
func TestImportAsksAboutAHistoryThatIsOnlySpared(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now().UTC()
	s.write(fmt.Sprintf("limits rated=3000 %d\nlimits alive=1 %d", now.AddDate(0, 0, -100).UnixNano(), now.UnixNano()))
	s.shardline("admin", "retention", "--keep", "30d", "--yes")

	path := filepath.Join(t.TempDir(), "limits.csv")
	content := ",T1,T2\ntime,rated,rated\n" + now.Format(time.RFC3339) + ",2500,2000\n"
	s.check(os.WriteFile(path, []byte(content), 0o600))
	s.fails(`the cluster has "rated"`, "import", path)
	s.shardline("import", path, "--heading-line", "2")
}
