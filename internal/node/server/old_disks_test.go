package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

// The whole cluster is down, and the first node to start has its disk from before the cluster grew.
func TestDiskFromWhenTheNodeWasAloneWaitsForASeed(t *testing.T) {
	t.Parallel()
	dir, old := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	t.Cleanup(func() { showLogs(t, dir) })
	up := func(nodes int) *local.Cluster {
		c, err := local.Start(t.Context(), local.Options{Binary: binary, Nodes: nodes, Dir: dir, Slice: time.Minute, Groups: 2})
		check(t, err)
		t.Cleanup(c.Stop)
		return c
	}
	c := up(1)
	check(t, write(c.URLs()[0], 0))
	c.Stop()
	first := c.Nodes()[0].Dir
	check(t, os.CopyFS(old, os.DirFS(first)))

	c = up(3)
	url := c.URLs()[0]
	grown := func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Replicas, func(g admin.GroupStatus) bool { return g.Running < 3 })
	}
	atRest(t, url, grown)
	check(t, write(url, 1))
	for i := range 3 {
		c.KillNode(i)
	}
	check(t, os.RemoveAll(first))
	check(t, os.Rename(old, first))
	check(t, c.StartNode(0))
	eventually(t, func() error {
		err := c.Admin(0).Check(t.Context(), "/ready")
		if err == nil {
			t.Fatal("the node is ready, though it lacks a write")
		}
		if !strings.Contains(err.Error(), "waits for a seed") {
			return fmt.Errorf("the node does not say what it waits for: %w", err)
		}
		return nil
	})
	for i := 1; i < 3; i++ {
		check(t, c.StartNode(i))
	}
	atRest(t, url, grown)
	check(t, write(url, 2))
	check(t, verify(url, 3))
}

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
