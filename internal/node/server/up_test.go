package server_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node/local"
	"github.com/shardline/shardline/internal/node/machine"
)

// up runs the command on new ports until it is ready.
func up(t *testing.T, dir string, nodes int) (*exec.Cmd, []local.Node) {
	t.Helper()
	cmd, out := spawn(t, nil, "up", "--nodes", fmt.Sprint(nodes), "--dir", dir, "--port", fmt.Sprint(freePorts(t, 2*nodes)), "--slice", "1m")
	if line, err := out.ReadString('\n'); !strings.Contains(line, "ready") {
		t.Fatalf("up printed %q and %v", line, err)
	}
	data, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	check(t, err)
	var list struct{ Nodes []local.Node }
	check(t, json.Unmarshal(data, &list))
	return cmd, list.Nodes
}

func running(n local.Node) bool {
	return machine.LockHolder(filepath.Join(n.Dir, machine.LockFile)) != 0
}

func crash(t *testing.T, nodes ...local.Node) {
	t.Helper()
	for _, n := range nodes {
		check(t, syscall.Kill(n.PID, syscall.SIGKILL))
		for running(n) {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestUpReopensItsDirectory(t *testing.T) {
	t.Parallel()
	dir, writes := t.TempDir(), 0
	t.Cleanup(func() { showLogs(t, dir) })
	step := func(nodes []local.Node) {
		t.Helper()
		check(t, write(nodes[0].URL(), writes))
		writes++
		for _, n := range nodes {
			check(t, verify(n.URL(), writes))
		}
	}
	cmd, nodes := up(t, dir, 4)
	step(nodes)
	check(t, seal(nodes[0].URL()))
	old := filepath.Join(t.TempDir(), "old")
	if _, err := run(t, nil, "up", "--nodes", "4", "--dir", dir); err == nil || !strings.Contains(err.Error(), "another cluster is running") {
		t.Errorf("a second up: got %v", err)
	}

	t.Log("everything is killed, and the first node's directory is deleted")
	check(t, cmd.Process.Kill())
	_ = cmd.Wait()
	crash(t, nodes...)
	check(t, os.CopyFS(old, os.DirFS(nodes[1].Dir)))
	check(t, os.RemoveAll(nodes[0].Dir))
	cmd, nodes = up(t, dir, 4)
	step(nodes)

	t.Log("only up is killed")
	check(t, cmd.Process.Kill())
	_ = cmd.Wait()
	cmd, nodes = up(t, dir, 4)
	step(nodes)

	t.Log("a node runs from its argv on an old disk, which has old addresses")
	crash(t, nodes[1])
	check(t, os.RemoveAll(nodes[1].Dir))
	check(t, os.Rename(old, nodes[1].Dir))
	spawn(t, nil, nodes[1].Argv[1:]...)
	eventually(t, func() error { return (&admin.Client{URL: nodes[1].URL()}).Check(t.Context(), "/ready") })
	step(nodes)

	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	for i, n := range nodes {
		if running(n) {
			t.Errorf("node %d outlived up", i)
		}
	}
	if _, err := run(t, nil, "up", "--nodes", "3", "--dir", dir); err == nil || !strings.Contains(err.Error(), "cluster of 4 nodes") {
		t.Errorf("up with fewer nodes: got %v", err)
	}
	_, nodes = up(t, dir, 5)
	step(nodes)
}

func TestAGrownClusterOutlivesItsFirstNodeOnceUpIsReady(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	cmd, nodes := up(t, dir, 1)
	check(t, write(nodes[0].URL(), 0))
	check(t, seal(nodes[0].URL()))
	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	_, nodes = up(t, dir, 3)
	check(t, write(nodes[0].URL(), 1))
	crash(t, nodes[0])
	eventually(t, func() error { return verify(nodes[1].URL(), 2) })
}

func TestUpGrowsANodeThatHasLostASlice(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	cmd, nodes := up(t, dir, 1)
	check(t, write(nodes[0].URL(), 0))
	check(t, seal(nodes[0].URL()))
	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	files, err := filepath.Glob(filepath.Join(nodes[0].Dir, "slices", "*.slice"))
	check(t, err)
	check(t, os.Remove(files[0]))
	_, nodes = up(t, dir, 3)
	_, err = post(nodes[2].URL()+"/write", "fresh v=1", http.StatusNoContent)
	check(t, err)
}

func TestUpKnowsItsSizeAfterAGrowthThatFailed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd, _ := up(t, dir, 1)
	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	check(t, os.WriteFile(filepath.Join(dir, "node-2"), nil, 0o600)) // so that it cannot start, while node-1 may join
	start := func(nodes int) error {
		_, err := run(t, nil, "up", "--nodes", fmt.Sprint(nodes), "--dir", dir, "--port", fmt.Sprint(freePorts(t, 2*nodes)))
		return err
	}
	if err := start(3); err == nil || !strings.Contains(err.Error(), "node 2 ended") {
		t.Fatalf("the growth gives %v", err)
	}
	if err := start(1); err == nil || !strings.Contains(err.Error(), "cluster of 3 nodes") {
		t.Errorf("up with the old size: got %v", err)
	}
}

func TestArgvNeverCreatesACluster(t *testing.T) {
	t.Parallel()
	_, nodes := up(t, t.TempDir(), 1)
	n := nodes[0]
	check(t, write(n.URL(), 0))
	crash(t, n)
	check(t, os.RemoveAll(n.Dir))
	spawn(t, nil, n.Argv[1:]...)
	operator := admin.Client{URL: n.URL()}
	eventually(t, func() error { return operator.Listening(t.Context()) })
	time.Sleep(time.Second)
	if health, wrote := operator.Check(t.Context(), "/health"), write(n.URL(), 0); health == nil || wrote == nil {
		t.Errorf("an empty node serves: health: %v; write: %v", health, wrote)
	}
	body, err := post(n.URL()+"/api/v1/chart", `{"series":["power"],"start":1,"end":2}`, http.StatusServiceUnavailable)
	if want := `"unreachable":[{"series":"power","start":1,"end":2}]`; err != nil || !strings.Contains(string(body), want) {
		t.Errorf("got %s and %v, want %s", body, err, want)
	}
}

func TestUpRefusesPortsThatAnotherProgramAnswersOn(t *testing.T) {
	other, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer other.Close()
	var asked atomic.Bool
	go func() {
		_ = http.Serve(other, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Store(true) }))
	}()
	cmd, out := spawn(t, nil, "up", "--nodes", "1", "--dir", t.TempDir(), "--port", fmt.Sprint(other.Addr().(*net.TCPAddr).Port))
	if line, _ := out.ReadString('\n'); strings.Contains(line, "ready") || cmd.Wait() == nil || asked.Load() {
		t.Errorf("up printed %q, and it is %t that it talked to the other program", line, asked.Load())
	}
}

func TestUpReopensAClusterWithoutItsRemovedNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { showLogs(t, dir) })
	cmd, nodes := up(t, dir, 4)
	check(t, write(nodes[0].URL(), 0))
	_, err := run(t, nil, "admin", "remove", "node-0", "--url", nodes[1].URL())
	check(t, err)
	check(t, cmd.Process.Signal(syscall.SIGINT))
	check(t, cmd.Wait())
	_, nodes = up(t, dir, 4)
	check(t, verify(nodes[1].URL(), 1))
}

func TestUpStartsSmallVoters(t *testing.T) {
	t.Parallel()
	options := local.Options{Binary: binary, Nodes: 4, Voters: 2, Dir: t.TempDir(), Groups: 2}
	if _, err := local.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "to hold points") {
		t.Errorf("with two nodes for points: got %v", err)
	}
	options.Nodes = 5
	c, err := local.Start(t.Context(), options)
	check(t, err)
	defer c.Stop()
	check(t, write(c.URLs()[4], 0))
	s := atRest(t, c.URLs()[0], always)
	if s.Nodes[2].Replicas != 3 || s.Nodes[3].Replicas != 1 || s.Nodes[4].Replicas != 1 {
		t.Errorf("the nodes are %+v", s.Nodes)
	}
}
