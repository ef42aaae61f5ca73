package server_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
)

func grown(s *admin.Status) bool {
	return !slices.ContainsFunc(s.Replicas, func(g admin.GroupStatus) bool { return g.Running < 3 })
}

// growFromOne returns three nodes with two writes. startOld starts the first, once killed, on the disk that it had alone.
func growFromOne(t *testing.T) (_ *local.Cluster, startOld func()) {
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
	atRest(t, c.URLs()[0], grown)
	check(t, write(c.URLs()[0], 1))
	return c, func() {
		check(t, os.RemoveAll(first))
		check(t, os.Rename(old, first))
		check(t, c.StartNode(0))
	}
}

func TestDiskFromWhenTheNodeWasAloneFailsNoFirstRequest(t *testing.T) {
	t.Parallel()
	c, startOld := growFromOne(t)
	url := c.URLs()[0]
	c.KillNode(0)
	eventually(t, func() error { return write(c.URLs()[1], 2) })
	began := time.Now()
	startOld()
	for {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err == nil {
			check(t, conn.Close())
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
	results := make(chan error, 8)
	var asking sync.WaitGroup
	for range 4 { // so some request is open whenever the node closes
		asking.Go(func() {
			for since := time.Now(); time.Since(since) < time.Second; time.Sleep(time.Millisecond) {
				if wrote, read := write(url, 2), verify(url, 3); wrote != nil || read != nil {
					results <- wrote
					results <- read
					return
				}
			}
		})
	}
	_ = c.Admin(0).Check(t.Context(), "/metrics") // it is held as the others are
	held := time.Since(began)
	asking.Wait()
	close(results)
	for err := range results { // on a busy host a start may outlast the hold
		if err != nil && (held < 2*time.Second || !strings.Contains(err.Error(), ": 503 ")) {
			t.Error(err)
		}
	}
	atRest(t, url, grown)
	check(t, verify(url, 3))
}

// The whole cluster is down, and the first node to start has its disk from before the cluster grew.
func TestDiskFromWhenTheNodeWasAloneWaitsForASeed(t *testing.T) {
	t.Parallel()
	c, startOld := growFromOne(t)
	url := c.URLs()[0]
	for i := range 3 {
		c.KillNode(i)
	}
	startOld()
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
