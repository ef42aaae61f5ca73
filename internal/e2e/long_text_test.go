package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

func TestASmallNodeImportsMuchLongText(t *testing.T) {
	t.Parallel()
	s := openSite(t, local.Options{Nodes: 1, Dir: t.TempDir(), Args: []string{"--memory", "256MiB"}})
	var lines strings.Builder
	notes := client.Points{Series: client.Series{Name: "note", Labels: map[string]string{"_measurement": "scada"}}}
	for i := range int64(10_000) {
		notes.T, notes.Text = append(notes.T, correctedFrom+i), append(notes.Text, fmt.Sprintf("%04000d", i))
		fmt.Fprintf(&lines, "scada note=%q %d\n", notes.Text[i], notes.T[i])
	}
	export := filepath.Join(t.TempDir(), "notes.arrows")
	s.shardline("import", s.save("notes.lp", lines.String()))
	s.shardline("export", "-o", export)
	s.shardline("admin", "rename", "note", "--name", "remark", "--yes")
	s.shardline("import", export)

	notes.Text[9000] = "another"
	for _, notes.Name = range []string{"note", "remark"} {
		w := s.client.NewBulkWriter(t.Context(), client.BulkOptions{})
		s.check(w.Send([]client.Points{notes}, nil))
		result, err := w.Close()
		if refusal, _ := errors.AsType[*client.Error](err); result.Replays != 9999 || refusal == nil || len(refusal.Refused) != 1 || refusal.Refused[0].Line != 9001 {
			t.Errorf("%s: got %+v and %#v", notes.Name, result, err)
		}
	}
}
