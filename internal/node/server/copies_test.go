package server_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/replication/control"
)

// copiedSite has three members at the first addresses, and a fourth, d, that is dead. The three are stopped, and copies of
// them run at other addresses, with seeds of their own. The copies go on calling d's address.
func copiedSite(t *testing.T) (s *site, copies []*process) {
	s, nodes := newSite(t, true)
	for at, dir := range []string{"a", "b", "c"} {
		nodes[at].kill()
		nodes[at] = s.start(dir, at, "--dead-after", "5s")
	}
	ready(nodes...)
	d := s.start("d", 3, "--name", "d")
	ready(d)
	s.wantMembers(d, 0, 1, 2, 3)
	d.kill()
	atRest(t, nodes[0].url, func(status *admin.Status) bool { return status.Nodes[3].Replicas == 0 }, "d is dead")
	for _, p := range nodes {
		p.kill()
	}
	other := &site{t: t, dir: s.dir, port: freePorts(t, 2*siteAddresses), count: 100}
	other.seeds = []string{other.addr(0), other.addr(1)}
	for at, dir := range []string{"a", "b", "c"} {
		s.copy(dir, dir+" copied")
		copies = append(copies, other.start(dir+" copied", at))
	}
	eventually(t, func() error {
		status, err := (&admin.Client{URL: copies[0].url}).Status(t.Context())
		for at := 0; err == nil && at < len(copies); at++ {
			if status.Nodes[at].Addr != other.addr(at) {
				err = fmt.Errorf("the copy has yet to list its addresses: %+v", status.Nodes)
			}
		}
		return err
	})
	return s, copies
}

// startOriginals gives them a second write, which their copies lack.
func (s *site) startOriginals() []*process {
	nodes := []*process{s.start("a", 0), s.start("b", 1), s.start("c", 2)}
	ready(nodes...)
	eventually(s.t, func() error { return write(nodes[0].url, 1) })
	return nodes
}

func TestAMemberThatWasDownDuringACopyReturnsToTheOriginal(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"d", "empty"} {
		t.Run(dir, func(t *testing.T) {
			s, _ := copiedSite(t)
			nodes := s.startOriginals()
			d := s.start(dir, 3, "--name", "d")
			ready(d)
			check(t, verify(d.url, 2))

			// The other two speak for one that is down, while its copy calls.
			for at, dir := range []string{"a", "b", "c"} {
				atRest(t, d.url, always)
				nodes[at].kill()
				time.Sleep(4 * time.Second)
				nodes[at] = s.start(dir, at)
				ready(append(nodes, d)...)
			}
			for _, p := range append(nodes, d) {
				eventually(t, func() error { return verify(p.url, 2) })
			}
		})
	}
}

// To the member, this is the same as a move of the other three. It follows only its seeds.
func TestAMemberThatReturnsWhileTheOriginalIsDown(t *testing.T) {
	t.Parallel()
	s, _ := copiedSite(t)
	for _, p := range s.startOriginals() {
		p.kill()
	}
	d := s.start("d", 3)
	d.opened()
	time.Sleep(5 * time.Second) // for the copy's calls
	if (&admin.Client{URL: d.url}).Check(t.Context(), "/health") == nil {
		t.Fatal("the member has joined the copy")
	}
	ready(s.start("a", 0), s.start("b", 1), s.start("c", 2), d)
	check(t, verify(d.url, 2))
}

func TestACopyOfOneNodeEndsNoOriginal(t *testing.T) {
	t.Parallel()
	s, copies := copiedSite(t)
	copies[1].kill()
	copies[2].kill()
	eventually(t, func() error {
		_, err := run(t, nil, "admin", "override", "b", "c", "--accept-data-loss", "--url", copies[0].url)
		return err
	})
	nodes := s.startOriginals()
	d := s.start("d", 3)
	time.Sleep(5 * time.Second) // for the copy's calls
	ready(append(nodes, d)...)
	check(t, verify(d.url, 2))
}

// Each clone starts while no original answers, and asks again once they are at work and have more points.
func TestANewcomerThatIsKeptOutStops(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first int  // the first member that is cloned
		later bool // the clones start after the originals
	}{"one": {2, false}, "all": {0, false}, "all, later": {0, true}} {
		t.Run(name, func(t *testing.T) {
			s, nodes := newSite(t, true)
			dirs := []string{"a", "b", "c"}
			for at, p := range nodes {
				p.kill()
				s.copy(dirs[at], dirs[at]+" cloned")
			}
			if c.later {
				nodes = s.startOriginals()
				signal(syscall.SIGSTOP, nodes...)
			}
			var clones []*process
			for at := c.first; at < len(dirs); at++ {
				clone := s.start(dirs[at]+" cloned", 3+at)
				clone.waiting()
				signal(syscall.SIGSTOP, clone)
				clones = append(clones, clone)
			}
			if c.later {
				signal(syscall.SIGCONT, nodes...)
			} else {
				nodes = s.startOriginals()
			}
			eventually(t, func() error { return write(nodes[0].url, 2) })
			ready(nodes...)
			signal(syscall.SIGCONT, clones...)
			for i, clone := range clones {
				clone.wantStop(s.addr(c.first+i) + ", is running as " + dirs[c.first+i])
			}
			ready(nodes...)
			for _, p := range nodes {
				check(t, verify(p.url, 3))
			}
		})
	}
}

// Only a has accepted the heir, and the other two have gone on without them.
func TestAHalfAcceptedSuccessorGetsThePlace(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	signal(syscall.SIGSTOP, nodes[1:]...)
	heir := s.start("empty", 3, "--name", "c")
	eventually(t, func() error {
		saved, err := os.ReadFile(s.path("a", "runs"))
		if err == nil && !strings.Contains(string(saved), s.addr(3)) {
			err = errors.New("a has yet to accept the heir")
		}
		return err
	})
	signal(syscall.SIGSTOP, heir)
	nodes[0].kill()
	signal(syscall.SIGCONT, nodes[1:]...)
	eventually(t, func() error { return write(nodes[1].url, 1) })
	a := s.start("a", 0)
	a.opened()
	signal(syscall.SIGCONT, heir)
	nodes[2].wantStop(s.addr(3) + ", has taken the place of c")
	ready(a, nodes[1], heir)
	check(t, verify(heir.url, 2))
}

func signal(sig syscall.Signal, processes ...*process) {
	for _, p := range processes {
		check(p.site.t, p.Signal(sig))
	}
}

func TestAReplacedMachineThatBootsFirstDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"empty", "moved"} {
		t.Run(dir, func(t *testing.T) {
			s, nodes := newSite(t, true)
			nodes[0].kill()
			s.copy("a", "moved")
			heir := s.start(dir, 3, "--name", "a")
			ready(heir)
			s.wantMembers(heir, 3, 1, 2)
			eventually(t, func() error {
				_, saved, err := control.LoadTopology(vfs.Default, s.path(dir, control.TopologyFile))
				if err == nil && saved.Nodes[0].Addr != s.addr(3) {
					err = errors.New("the heir has yet to save its address")
				}
				return err
			})
			for _, p := range []*process{heir, nodes[1], nodes[2]} {
				p.kill()
			}
			old := s.start("a", 0)
			old.opened()
			heir = s.start(dir, 3)
			old.wantStop(s.addr(3) + ", has taken the place of a")
			ready(s.start("b", 1), s.start("c", 2), heir)
			s.wantMembers(heir, 3, 1, 2)
		})
	}
}

// The copy has run for long enough to list its own address, and is then given the original's seeds.
func TestACopyThatHasWorkedStaysOutOfTheOriginal(t *testing.T) {
	t.Parallel()
	s, copies := copiedSite(t)
	for _, p := range copies {
		p.kill()
	}
	nodes, other := s.startOriginals(), copies[0].site
	other.seeds = s.seeds
	other.start("a copied", 0).logs("a seed belongs to a copy of this cluster")
	ready(nodes...)
	check(t, verify(nodes[0].url, 2))
}

func TestACopyStaysOutAfterTheOriginalHasMoved(t *testing.T) {
	t.Parallel()
	s, _ := copiedSite(t)
	nodes := s.startOriginals()
	d := s.start("d", 3)
	ready(d)
	for at, dir := range []string{"a", "b"} {
		atRest(t, d.url, always)
		nodes[at].kill()
		nodes[at] = s.start(dir, 4+at)
		ready(append(nodes, d)...)
	}
	time.Sleep(10 * time.Second) // for the copy's calls
	ready(append(nodes, d)...)
	check(t, verify(d.url, 2))
}

func TestACallerThatCannotBeCalledBackEndsNoMemberAtWork(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	for _, p := range nodes {
		p.kill()
	}
	s.copy("c", "clone")
	clone := s.start("clone", 3, "--advertise", s.addr(4))
	clone.waiting()
	check(t, clone.Signal(syscall.SIGSTOP))
	nodes = []*process{s.start("a", 0), s.start("b", 1), s.start("c", 2)}
	ready(nodes...)
	check(t, clone.Signal(syscall.SIGCONT))
	clone.wantStop(s.addr(2) + ", is running as c")
	s.wantMembers(nodes[2], 0, 1, 2)
}

// opened waits until the process has begun its run.
func (p *process) opened() { p.logs("msg=opened") }

// waiting waits until the process says that it has not been let in.
func (p *process) waiting() { p.logs("this node waits for") }

func (p *process) logs(text string) {
	eventually(p.site.t, func() error {
		if log, _ := os.ReadFile(p.log); !strings.Contains(string(log), text) {
			return fmt.Errorf("%s has yet to say %q", p.log, text)
		}
		return nil
	})
}
