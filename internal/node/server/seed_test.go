package server_test

import (
	"testing"
	"time"
)

func TestTheOnlySeedComesBackFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	s, nodes := newSite(t, true)
	s.seeds = s.seeds[:1]
	for at, dir := range []string{"a", "b", "c"} {
		nodes[at].kill()
		nodes[at] = s.start(dir, at)
		ready(nodes...)
	}
	nodes[0].kill()
	eventually(t, func() error { return write(nodes[1].url, 0) }) // the others have a control leader again
	time.Sleep(3 * time.Second)
	heir := s.start("empty", 0, "--name", "a")
	ready(heir)
	s.wantMembers(heir, 0, 1, 2)
}
