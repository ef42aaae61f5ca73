package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

// The offloaded points expire while their store is away, first some and then all. Prunes come in between.
func TestBackupsGoOnWithoutTheOffloadStore(t *testing.T) {
	t.Parallel()
	s, to := openSite(t, local.Options{Nodes: 1, Groups: 1, Dir: t.TempDir()}), "file://"+t.TempDir()
	history := filepath.Join(t.TempDir(), "history")
	s.check(os.Mkdir(history, 0o700))
	began := time.Now().Add(-100 * 24 * time.Hour).Truncate(24 * time.Hour)
	var lines strings.Builder
	for hour := range 10 {
		fmt.Fprintf(&lines, "m power=%d,mode=\"a mode that was set at %[1]d o'clock\" %d\n", hour, began.Add(time.Duration(hour)*time.Hour).UnixNano())
	}
	s.write(fmt.Sprint(lines.String(), "m wind=1 ", time.Now().UnixNano()))
	s.check(s.client.Seal(t.Context()))
	s.shardline("admin", "offload", "--to", "file://"+history, "--after", "14d", "--wait")
	s.shardline("backup", "--to", to)
	s.check(os.Rename(history, history+"-gone"))
	s.restartWith(0, nil, "", "") // which empties its cache

	for i, hour := range []int{4, 9, 9} {
		cutoff := began.Add(time.Duration(hour)*time.Hour + 30*time.Minute)
		if i < 2 { // the command would wait in vain for a count
			must(s.Admin(0).Retention(t.Context(), &admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: time.Since(cutoff)}}))
		}
		s.shardline("backup", "--to", to)
		s.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes")
		restored := newSite(t, 1)
		restored.shardline("restore", "--from", to)
		held := restored.answerTo("/api/v1/states", fmt.Sprintf(`{"series": ["power", "mode"], "start": %d, "end": %d}`, cutoff.UnixNano(), cutoff.UnixNano()+1))
		restored.wantText(held, fmt.Sprintf(`"v":[%d]`, hour), fmt.Sprint("set at ", hour))
		if points := restored.valuesOf("power"); len(points) != 9-hour {
			t.Errorf("after hour %d there are the points %v", hour, points)
		}
		restored.Stop()
	}
}
