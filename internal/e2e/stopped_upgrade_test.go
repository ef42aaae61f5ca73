package e2e

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
)

// Three nodes of release 0.3.0 wrote the directory. They kept 100 old points of the bucket plant/raw, since a rule of a week
// for it matched nothing there. They also took oldDelete, and then a correction of its point.
func openStopped(t *testing.T) *site {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/stopped/0.3.0")); err != nil {
		t.Fatal(err)
	}
	s := openSite(t, local.Options{Nodes: 3, Dir: dir})
	s.await("newest version", time.Minute, func() bool {
		v, err := s.Admin(0).Version(t.Context(), nil)
		return err == nil && v.InUse == int(cluster.NewestVersion)
	})
	return s
}

const oldDelete = `{"series": ["power"], "start": 0, "end": "1970-01-01T00:00:01Z", "id": "wrong-zone-1"}`

func (s *site) valuesOf(name string) (values []float64) {
	for key, p := range s.export(s.client, func() {}) {
		if strings.HasPrefix(key, name+"{") {
			values = append(values, p.V...)
		}
	}
	return values
}

func TestAnUpgradeWithAllNodesStoppedExpiresNothing(t *testing.T) {
	t.Parallel()
	s := openStopped(t)
	s.shardline("admin", "retention", "--keep", "1y", "--match", "other") // it returns once all groups have logged the rules
	if got := len(s.valuesOf("energy")); got != 100 {
		t.Fatalf("%d of 100 points are left", got)
	}
	s.wantText(s.shardline("admin", "retention"), "unconfirmed")
	s.wantText(s.shardline("admin", "retention", "--resume", "--yes"), "100 points")
	if got := len(s.valuesOf("energy")); got != 0 {
		t.Errorf("once the rule is confirmed, %d points are left", got)
	}
}

func TestADeleteOfAnOldReleaseAppliesOnceAfterAnUpgradeAndARestore(t *testing.T) {
	t.Parallel()
	upgraded, restored, store := openStopped(t), newSite(t, 1), "file://"+t.TempDir()
	upgraded.shardline("backup", "--to", store)
	restored.shardline("restore", "--from", store)
	for _, s := range []*site{upgraded, restored} {
		answer, err := http.Post(s.URLs()[0]+"/api/v1/admin/delete", "application/json", strings.NewReader(oldDelete))
		s.check(err)
		s.check(answer.Body.Close())
		if got := s.valuesOf("power"); answer.StatusCode >= 500 || len(got) != 1 || got[0] != 2 {
			t.Errorf("the repeat got %d, and left %v of the correction", answer.StatusCode, got)
		}
	}
}
