package server_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
)

// olderSite is a cluster of an older release whose version is held.
func olderSite(t *testing.T) (s *site, nodes []*process, older string) {
	if older = os.Getenv("SHARDLINE_OLDER"); older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	t.Parallel()
	s, nodes = newSiteOf(t, true, map[string]string{"a": older, "b": older, "c": older})
	mustRun(t, "admin", "upgrade", "--hold", "--url", nodes[0].url)
	return s, nodes, older
}

// roll restarts a directory at an address, with a program that is this build if it is empty.
func (s *site) roll(p *process, dir string, at int, program string, args ...string) *process {
	p.kill()
	s.programs[dir] = program
	p = s.start(dir, at, args...)
	ready(p)
	return p
}

func TestMembersOfBothReleasesMoveAndAreReplaced(t *testing.T) {
	s, nodes, older := olderSite(t)
	a, b := s.roll(nodes[0], "a", 0, ""), s.roll(nodes[1], "b", 3, "")
	c := s.roll(nodes[2], "c", 4, older) // b is no seed now, and must ask one where c is
	s.wantMembers(c, 0, 3, 4)
	c = s.roll(c, "empty", 5, "", "--name", "c")
	s.programs["c"] = older
	s.start("c", 4).wantStop("only one process may run as a member")
	c = s.roll(c, "empty too", 2, older, "--name", "c")
	s.programs["d"] = older
	ready(s.start("d", 4, "--name", "d"))
	s.wantMembers(b, 0, 3, 2, 4)
	ready(s.roll(a, "a", 0, older), s.roll(b, "b", 1, older), c)
	s.wantMembers(c, 0, 1, 2, 4)
}

func TestAHungNodeIsReplacedBesideAnOlderPeer(t *testing.T) {
	s, nodes, _ := olderSite(t)
	check(t, nodes[2].Signal(syscall.SIGSTOP))
	heir := s.start("empty", 3, "--name", "c")
	ready(heir)
	check(t, nodes[2].Signal(syscall.SIGCONT))
	nodes[2].wantStop(s.addr(3) + ", has taken the place of c")
	s.wantMembers(heir, 0, 1, 3)
}

func TestAClusterGoesBackAfterItHasMovedAsAWhole(t *testing.T) {
	s, nodes, older := olderSite(t)
	dirs := []string{"a", "b", "c"}
	for _, p := range nodes {
		p.kill()
	}
	s.seeds, s.programs = []string{s.addr(3), s.addr(4)}, map[string]string{}
	for i, dir := range dirs {
		nodes[i] = s.start(dir, 3+i)
	}
	ready(nodes...)
	nodes[0] = s.roll(s.roll(nodes[0], "a", 3, older), "a", 3, "")
	for _, program := range []string{older, ""} {
		for i, dir := range dirs {
			nodes[i] = s.roll(nodes[i], dir, 3+i, program)
			s.wantMembers(nodes[i], 3, 4, 5)
		}
	}
}

// The copy runs the older program.
func TestACopyCapturesNoUpgradedMember(t *testing.T) {
	s, nodes, older := olderSite(t)
	c := s.roll(nodes[2], "c", 2, "")
	other := &site{t: t, dir: s.dir, port: freePorts(t, 2*siteAddresses), count: 100, programs: map[string]string{"a copied": older, "b copied": older}}
	other.seeds = []string{other.addr(0), other.addr(1)}
	for at, dir := range []string{"a", "b"} {
		nodes[at].kill()
		s.copy(dir, dir+" copied")
	}
	c.kill()
	copies := []*process{other.start("a copied", 0), other.start("b copied", 1)}
	for _, p := range copies {
		p.opened()
	}
	c = s.start("c", 2)
	c.opened()
	time.Sleep(5 * time.Second) // for the copy's calls
	if (&admin.Client{URL: c.url}).Check(t.Context(), "/health") == nil {
		t.Fatal("the member has joined the copy")
	}
	for _, p := range copies {
		p.kill()
	}
	ready(s.start("a", 0), s.start("b", 1), c)
	s.wantMembers(c, 0, 1, 2)
}
