package server_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

// site is a cluster whose processes can be started with any directory at any of a few addresses.
type site struct {
	t     *testing.T
	dir   string
	port  int
	seeds []string
	count int // of processes so far

	programs map[string]string // by directory, where it is not this build
}

const siteAddresses = 6

type process struct {
	*local.Child
	site     *site
	url, log string
}

// newSite creates a cluster of the directories a, b and c at the first three addresses, and gives it one write.
func newSite(t *testing.T, named bool) (*site, []*process) { return newSiteOf(t, named, nil) }

func newSiteOf(t *testing.T, named bool, programs map[string]string) (*site, []*process) {
	s := &site{t: t, dir: t.TempDir(), port: freePorts(t, 2*siteAddresses), programs: programs}
	s.seeds = []string{s.addr(0), s.addr(1)}
	t.Cleanup(func() { showLogs(t, s.dir) })
	var nodes []*process
	for at, dir := range []string{"a", "b", "c"} {
		var args []string
		if named {
			args = []string{"--name", dir}
		}
		nodes = append(nodes, s.start(dir, at, args...))
	}
	eventually(t, func() error {
		_, err := run(t, nil, "create", "--url", nodes[0].url, "--nodes", "3", "--groups", "2")
		return err
	})
	ready(nodes...)
	check(t, write(nodes[0].url, 0))
	return s, nodes
}

func (s *site) addr(at int) string { return fmt.Sprint("127.0.0.1:", s.port+siteAddresses+at) }

func (s *site) path(names ...string) string { return filepath.Join(s.dir, filepath.Join(names...)) }

func (s *site) start(dir string, at int, args ...string) *process {
	s.count++
	web := fmt.Sprint("127.0.0.1:", s.port+at)
	p := &process{site: s, url: "http://" + web, log: s.path(fmt.Sprintf("%d-%s.log", s.count, dir))}
	cmd := exec.Command(cmp.Or(s.programs[dir], binary), append([]string{
		"node", "--dir", s.path(dir), "--http", web, "--listen", s.addr(at), "--failure-domain", dir, "--seed", strings.Join(s.seeds, ","),
	}, args...)...)
	var err error
	p.Child, err = local.StartChild(cmd, p.log)
	check(s.t, err)
	s.t.Cleanup(p.kill)
	return p
}

func (s *site) copy(from, to string) { check(s.t, os.CopyFS(s.path(to), os.DirFS(s.path(from)))) }

// wantMembers waits until the cluster is sound, and has a member at each of the addresses.
func (s *site) wantMembers(through *process, at ...int) {
	s.t.Helper()
	atRest(s.t, through.url, func(status *admin.Status) bool {
		return slices.EqualFunc(status.Nodes, at, func(n admin.NodeStatus, at int) bool { return n.Addr == s.addr(at) })
	})
	check(s.t, verify(through.url, 1))
}

func (p *process) kill() {
	if p.Running() {
		_ = p.Signal(syscall.SIGKILL)
	}
	<-p.Ended()
}

func ready(processes ...*process) {
	for _, p := range processes {
		t := p.site.t
		eventually(t, func() error {
			if !p.Running() {
				t.Fatalf("the process of %s has ended", p.log)
			}
			return (&admin.Client{URL: p.url}).Check(t.Context(), "/ready")
		})
	}
}

// wantStop waits until the process has ended by itself, and given the reason.
func (p *process) wantStop(reason string) {
	t := p.site.t
	t.Helper()
	select {
	case <-p.Ended():
	case <-time.After(90 * time.Second):
		t.Fatalf("the process of %s runs on", p.log)
	}
	if log, err := os.ReadFile(p.log); !strings.Contains(string(log), reason) {
		t.Fatalf("%s does not say %q (%v)", p.log, reason, err)
	}
}

func TestAHungNodeThatWasReplacedStopsWhenItWakes(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	check(t, nodes[2].Signal(syscall.SIGSTOP))
	heir := s.start("empty", 3, "--name", "c")
	ready(heir)
	check(t, nodes[2].Signal(syscall.SIGCONT))
	nodes[2].wantStop(s.addr(3) + ", has taken the place of c")
	s.wantMembers(heir, 0, 1, 3)
}

func TestAReplacedDirectoryStaysDisplacedAcrossRestarts(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	nodes[2].kill()
	s.copy("c", "c again")
	heir := s.start("empty", 3, "--name", "c")
	ready(heir)
	for _, p := range []*process{nodes[0], nodes[1], heir} {
		p.kill()
	}
	a, b := s.start("a", 0), s.start("b", 1)
	s.start("c", 2).wantStop("has taken the place of c")
	s.start("c again", 4).wantStop("has taken the place of c")
	heir = s.start("empty", 3)
	ready(a, b, heir)
	s.wantMembers(heir, 0, 1, 3)

	// An operator lets the old directory take the place back.
	heir.kill()
	check(t, os.Remove(s.path("c", "runs")))
	ready(s.start("c", 2))
	s.wantMembers(a, 0, 1, 2)
}

func TestOnlyOneCopyOfADirectoryRuns(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, false)
	nodes[2].kill()
	for _, name := range []string{"clone", "late", "alias"} {
		s.copy("c", name)
	}
	original := s.start("c", 2)
	ready(original)
	s.start("late", 3).wantStop(s.addr(2) + ", is running as")
	s.start("alias", 3, "--advertise", s.addr(2)).wantStop(s.addr(2) + ", is running as")
	original.kill()
	clone := s.start("clone", 3)
	ready(clone)
	s.start("c", 2).wantStop(s.addr(3) + ", has taken the place")
	s.wantMembers(clone, 0, 1, 3)
}

func TestADiskFromBeforeAReplacementRunsAtThePresentAddress(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	nodes[2].kill()
	heir := s.start("empty", 2, "--name", "c")
	ready(heir)
	heir.kill()
	old := s.start("c", 2)
	ready(old)
	s.wantMembers(old, 0, 1, 2)
}

func TestOneOfTwoNewNodesKeepsTheirName(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	twins := []*process{s.start("d", 3, "--name", "d"), s.start("e", 4, "--name", "d")}
	loser := -1
	eventually(t, func() error {
		if loser = slices.IndexFunc(twins, func(p *process) bool { return !p.Running() }); loser < 0 {
			return errors.New("both run")
		}
		return nil
	})
	twins[loser].wantStop("only one process may run as a member")
	s.wantMembers(nodes[0], 0, 1, 2, 4-loser)
}

func TestNodesWithoutNamesChangeAddresses(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, false)
	for _, p := range nodes {
		p.kill()
	}
	a, b, c := s.start("a", 1), s.start("b", 0), s.start("c", 3)
	ready(a, b, c)
	s.wantMembers(a, 1, 0, 3)

	newcomer := s.start("d", 2) // where c began, and what c is named for
	ready(newcomer)
	s.wantMembers(newcomer, 1, 0, 3, 2)

	c.kill()
	check(t, os.WriteFile(s.path("c", "topology"), []byte("damaged"), 0o600))
	c = s.start("c", 4)
	ready(c)
	s.wantMembers(c, 1, 0, 4, 2)

	c.kill()
	c = s.start("empty", 4)
	ready(c)
	s.wantMembers(c, 1, 0, 4, 2)
}

func TestADirectoryOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	other, strangers := newSite(t, true)
	for _, p := range append(strangers, nodes[2]) {
		p.kill()
	}
	check(t, os.CopyFS(s.path("foreign"), os.DirFS(other.path("c"))))
	check(t, os.Remove(s.path("foreign", "topology")))
	s.start("foreign", 2, "--name", "c").wantStop("has data of cluster")
	check(t, os.Remove(s.path("foreign", "runs")))
	s.start("foreign", 2, "--name", "c").wantStop("no file that says whose it is")
	check(t, os.WriteFile(s.path("foreign", "topology"), []byte("damaged"), 0o600))
	s.start("foreign", 3, "--name", "d").wantStop("no member has this node's name")
	ready(s.start("c", 2))
	s.wantMembers(nodes[0], 0, 1, 2)
}

func TestTheOnlySeedGetsItsTopologyFromThePeersThatItKnew(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	nodes[0].kill()
	check(t, os.WriteFile(s.path("a", "topology"), nil, 0o600))
	s.seeds = s.seeds[:1]
	ready(s.start("a", 0))
	s.wantMembers(nodes[1], 0, 1, 2)
}

func TestALoneNodeNamesItsDamagedTopology(t *testing.T) {
	t.Parallel()
	c := start(t, 1)
	c.StopNode(0)
	path := filepath.Join(c.Nodes()[0].Dir, "topology")
	check(t, os.WriteFile(path, nil, 0o600))
	if out, err := run(t, nil, c.Nodes()[0].Argv[1:]...); err == nil || !strings.Contains(out, path+": damaged topology file, and") {
		t.Errorf("got %v and %q", err, out)
	}
}
