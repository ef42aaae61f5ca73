package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/node/local"
)

func TestASmallNodeImportsMuchLongText(t *testing.T) {
	t.Parallel()
	s := openSite(t, local.Options{Nodes: 1, Dir: t.TempDir(), Args: []string{"--memory", "256MiB"}})
	var lines strings.Builder
	for i := range int64(10_000) {
		fmt.Fprintf(&lines, "scada note=\"%04000d\" %d\n", i, correctedFrom+i)
	}
	_, err := s.run(binary, "import", s.save("notes.lp", lines.String()))
	if err == nil {
		_, err = s.run(binary, "admin", "rename", "note", "--name", "remark", "--yes")
	}
	if err != nil && !strings.Contains(err.Error(), "smaller pieces") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "long_text_stops_rename_and_import", err)
}
