package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// proxyThat returns the URL of a proxy to the first node. A request goes on only if pass says so.
func (s *site) proxyThat(pass func(*http.Request) bool) string {
	node := httputil.NewSingleHostReverseProxy(must(url.Parse(s.URLs()[0])))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pass(r) {
			node.ServeHTTP(w, r)
		} else {
			http.Error(w, "refused by the test", http.StatusForbidden)
		}
	}))
	s.t.Cleanup(proxy.Close)
	return proxy.URL
}

func isErasure(r *http.Request) bool {
	return r.URL.Path == "/api/v1/admin/replace" && r.URL.Query().Has("start")
}

// unfinishedRename returns the command that status prints, with no --yes.
func (s *site) unfinishedRename() string {
	s.t.Helper()
	out, err := s.run(binary, "status")
	_, command, found := strings.Cut(out, "in place of --yes: ")
	if err == nil || !found {
		s.t.Fatalf("status printed %s, and ended with %v", out, err)
	}
	return strings.TrimSuffix(strings.TrimSpace(command), " --yes")
}

// paste runs a command as a user's shell would.
func (s *site) paste(command string) {
	s.t.Helper()
	out, err := s.command("sh", "-c", binary+strings.TrimPrefix(command, "shardline")).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s printed %s: %v", command, out, err)
	}
}

func TestStatusFailsUntilAnInterruptedRenameIsFinishedOrGivenUp(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("sh"); err != nil {
		t.Skip("there is no shell")
	}
	s := newSite(t, 1)
	stored := s.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 10)
	broken := s.proxyThat(func(r *http.Request) bool { return !isErasure(r) })
	s.fails("under both names", "admin", "rename", `{turbine="T1"}`, "--label", "site=south", "--end", "now-1h", "--yes", "--url", broken)
	first := s.unfinishedRename()
	s.shardline("admin", "rename", `{turbine="T2"}`, "--label", "site=west", "--yes")
	s.fails("no such rename", "admin", "rename", `{turbine="T1"}`, "--label", "site=west", "--abandon")
	s.paste(s.unfinishedRename() + " --yes")
	s.shardline("status")
	stored.rename("north,turbine=T1", "south,turbine=T1")
	stored.rename("north,turbine=T2", "west,turbine=T2")
	s.wantStored("", stored)
	s.wantText(first, "--end=20")

	s.fails("under both names", "admin", "rename", "mode", "--name", "it's a state", "--merge", "--yes", "--url", broken)
	s.wantText(s.unfinishedRename(), "--merge")
	s.paste(s.unfinishedRename() + " --abandon")
	s.shardline("status")
}

func TestARenameFailsWhileOldPointsRemain(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 1), time.Now()
	s.shardline("admin", "retention", "--keep", "1h", "--yes")
	s.write(fmt.Sprint("m power=1 ", now.UnixNano()))
	late := s.proxyThat(func(r *http.Request) bool {
		if isErasure(r) {
			s.answerTo("/write", fmt.Sprint("m power=2 ", now.UnixNano()+1))
		}
		return true
	})
	s.fails("the old names still have 1 point", "admin", "rename", "power", "--name", "output", "--yes", "--url", late)
	s.unfinishedRename()
	s.shardline("admin", "rename", "power", "--name", "output", "--yes")
	s.shardline("status")
}

func TestABackupKeepsTheRecordOfAnUnfinishedRename(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("sh"); err != nil {
		t.Skip("there is no shell")
	}
	s, restored, promoted, following, to := newSite(t, 1), newSite(t, 1), newSite(t, 1), newSite(t, 1), "file://"+t.TempDir()
	stored := s.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 10)
	s.shardline("backup", "--to", to)
	promoted.shardline("standby", "follow", "--from", to, "--wait")
	broken := s.proxyThat(func(r *http.Request) bool { return !isErasure(r) })
	s.fails("under both names", "admin", "rename", `{turbine="T1"}`, "--label", "site=south", "--yes", "--url", broken)
	s.shardline("backup", "--to", to)
	s.wantText(restored.shardline("restore", "--from", to), "made during a rename")
	promoted.shardline("standby", "promote")
	following.shardline("standby", "follow", "--from", to, "--wait")
	said, _ := following.run(binary, "status")
	s.wantText(said, "made during a rename")

	stored.rename("north,turbine=T1", "south,turbine=T1")
	for _, one := range []*site{s, restored, promoted} {
		one.paste(one.unfinishedRename() + " --yes")
		one.wantStored("", stored)
	}
	s.shardline("backup", "--to", to)
	following.await("the end of the rename", time.Minute, func() bool {
		_, err := following.run(binary, "status")
		return err == nil
	})
}
