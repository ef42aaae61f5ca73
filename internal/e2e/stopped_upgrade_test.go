package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node/local"
)

// Three nodes of release 0.3.0 wrote the directory. They kept 100 old points of the bucket plant/raw, since a rule of a week
// for it matched nothing there. They also took oldDelete, and then a correction of its point.
func openStopped(t *testing.T) *site {
	s := openSite(t, local.Options{Nodes: 3, Dir: pinned(t, "0.3.0", ".")})
	s.awaitVersion(cluster.NewestVersion)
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

// pinned returns a copy of one of the folders that scripts/pin-stopped.sh has made.
func pinned(t *testing.T, release, name string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(filepath.Join("testdata/stopped", release, name))); err != nil {
		t.Fatal(err)
	}
	return dir
}

// The last seconds that the pinned backups and sources have.
const lastBackedUp, lastWritten = 110, 120

// wantSecondsUpTo expects what that script wrote: the first ten seconds were deleted, and then the fifth was corrected.
func (s *site) wantSecondsUpTo(last int) {
	s.t.Helper()
	want := []float64{5}
	for second := 11; second <= last; second++ {
		want = append(want, float64(second))
	}
	all := s.export(s.client, nil)
	for name, got := range all {
		if len(all) != 4 || !slices.Equal(got.V, want) || got.T[len(got.T)-1] != int64(last)*1e9 {
			s.t.Fatalf("%s of %d series has %v, want %v", name, len(all), got.V, want)
		}
	}
	if len(all) == 0 {
		s.t.Fatal("there is no series")
	}
}

func (s *site) writeSecond(second int) {
	for turbine := 1; turbine <= 4; turbine++ {
		s.write(fmt.Sprintf("m,turbine=T%d power=%d %d", turbine, second, int64(second)*1e9))
	}
}

func (s *site) awaitVersion(want cluster.Version) {
	s.t.Helper()
	s.await(fmt.Sprint("version ", want), time.Minute, func() bool {
		v, err := s.Admin(0).Version(s.t.Context(), nil)
		return err == nil && v.InUse == int(want)
	})
}

// upgradeHeld starts this build on a pinned cluster. Its hold stops the version only at the oldest that this build runs at.
func upgradeHeld(t *testing.T, release, name string) *site {
	s := openSite(t, local.Options{Nodes: 3, Dir: pinned(t, release, name)})
	s.awaitVersion(cluster.OldestVersion)
	return s
}

// catchUpWithMoved has a standby show a new backup of a pinned source. At its new addresses that begins a line of its own.
func (s *site) catchUpWithMoved(source *site, store string) {
	id := backupID.FindString(source.shardline("backup", "--to", store))
	line := regexp.MustCompile(`[0-9a-f]+-[0-9a-f]{8}\b`).FindString(source.shardline("backup", "list", "--to", store))
	s.wantText(s.shardline("standby", "follow", "--from", store, "--cluster", line, "--wait"), "shows backup "+id)
}

func TestAClusterThatWasStoppedAsAWholeGoesOn(t *testing.T) {
	for _, release := range []string{"0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			s, store := upgradeHeld(t, release, "source"), "file://"+pinned(t, release, "store")
			s.wantSecondsUpTo(lastWritten)
			s.writeSecond(lastWritten + 1)
			s.shardline("admin", "upgrade", "--release")
			s.awaitVersion(cluster.NewestVersion)
			s.check(s.client.Seal(t.Context()))
			s.wantSecondsUpTo(lastWritten + 1)

			standby := newSite(t, 1)
			standby.shardline("standby", "follow", "--from", store, "--wait")
			standby.wantSecondsUpTo(lastBackedUp)
			standby.catchUpWithMoved(s, store)
			standby.wantSecondsUpTo(lastWritten + 1)
		})
	}
}

// The standby's store is no longer where it was.
func TestAStandbyThatWasStoppedAsAWholeGoesOn(t *testing.T) {
	t.Parallel()
	standby, store := upgradeHeld(t, "0.6.0", "standby"), "file://"+pinned(t, "0.6.0", "store")
	standby.wantSecondsUpTo(lastBackedUp)
	status, err := standby.run(binary, "status")
	if standby.wantText(status, "Standby of cluster"); err != nil { // it may have found out that its store has moved
		standby.wantText(err.Error(), "problems found: 1")
		standby.wantText(status, "has no backup of cluster")
	}

	standby.catchUpWithMoved(upgradeHeld(t, "0.6.0", "source"), store)
	standby.wantSecondsUpTo(lastWritten)
	standby.shardline("standby", "promote")
	standby.writeSecond(lastWritten + 1)
	standby.wantSecondsUpTo(lastWritten + 1)
}

// runTooOld starts a pinned cluster at version 5, with the program that SHARDLINE_OLDER names: 0.6.0, or 0.6.1 under the hold.
func runTooOld(t *testing.T) (s *site, older string) {
	if older = os.Getenv("SHARDLINE_OLDER"); older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	t.Parallel()
	c := must(local.Start(t.Context(), local.Options{Binary: older, Nodes: 3, Dir: pinned(t, "0.6.0", "source")}))
	t.Cleanup(c.Stop)
	return &site{Cluster: c, t: t, dir: t.TempDir(), client: must(client.New(client.Config{URLs: c.URLs()[:2]}))}, older
}

// awaitAdvice waits for the last node to say why it is not ready.
func (s *site) awaitAdvice(advice string) {
	s.t.Helper()
	s.await("advice in /ready and the log", 30*time.Second, func() bool {
		err := s.Admin(2).Check(s.t.Context(), "/ready")
		log := must(os.ReadFile(s.Nodes()[2].LogFile()))
		return err != nil && strings.Contains(err.Error(), advice) && strings.Contains(string(log), advice)
	})
}

const wholeStopAdvice = "stop all nodes"

func TestANodeThatIsUpgradedAloneInTooOldAClusterSaysSoAndCanGoBack(t *testing.T) {
	s, older := runTooOld(t)
	s.StopNode(2)
	s.Nodes()[2].Argv[0] = binary
	s.check(s.StartNode(2))
	s.awaitAdvice(wholeStopAdvice)
	s.writeSecond(lastWritten + 1)
	s.wantSecondsUpTo(lastWritten + 1)

	s.restartWith(2, s.Nodes()[2:], binary, older)
	s.awaitVersion(cluster.Version5)
	s.StopNode(0) // so the node that went back is needed
	s.client = must(client.New(client.Config{URLs: s.URLs()[2:]}))
	s.wantSecondsUpTo(lastWritten + 1)
}

func TestANewNodeDoesNotJoinTooOldACluster(t *testing.T) {
	s, _ := runTooOld(t)
	s.StopNode(2)
	argv := s.Nodes()[2].Argv
	argv[0] = binary
	argv[slices.Index(argv, "--dir")+1] = t.TempDir()
	argv[slices.Index(argv, "--name")+1] = "newcomer"
	argv[slices.Index(argv, "--listen")+1] = fmt.Sprint("127.0.0.1:", must(child.FreePorts(1)))
	s.check(s.StartNode(2))
	s.awaitAdvice("see Upgrading in the operations guide")
	if status, _ := s.run(binary, "status", "--url", s.URLs()[0]); !strings.Contains(status, "node-1") || strings.Contains(status, "newcomer") {
		t.Errorf("the status is:\n%s", status)
	}
	s.wantSecondsUpTo(lastWritten)
}

// restartAllWith stops the cluster as a whole, and starts it at the same addresses.
func (s *site) restartAllWith(program string) {
	for i, node := range s.Nodes() {
		s.StopNode(i)
		node.Argv[0] = program
	}
	for i := range s.Nodes() {
		s.check(s.StartNode(i))
	}
	for i := range s.Nodes() {
		s.check(s.WaitReady(s.t.Context(), i))
	}
}

func TestAStandbyFollowsTooOldAClusterThroughItsWholeStop(t *testing.T) {
	s, older := runTooOld(t)
	standby, store := newSite(t, 1), "file://"+t.TempDir()
	_, err := s.run(older, "backup", "--to", store)
	s.check(err)
	standby.shardline("standby", "follow", "--from", store, "--wait")
	s.restartAllWith(binary)
	s.awaitVersion(cluster.OldestVersion)
	s.writeSecond(lastWritten + 1)
	s.shardline("backup", "--to", store)
	standby.shardline("standby", "promote")
	standby.wantSecondsUpTo(lastWritten + 1)
}
