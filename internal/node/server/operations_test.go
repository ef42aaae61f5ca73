package server_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
)

func indexOf(s *admin.Status, name string) int {
	return slices.IndexFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Name == name })
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	l := startLoad(t, c.URLs())
	for i, n := range c.Nodes() {
		l.use(except(c.URLs(), i)...)
		c.StopNode(i)
		l.advance(t, 3)
		if i%2 == 0 {
			check(t, os.RemoveAll(n.Dir))
		}
		check(t, c.StartNode(i))
		check(t, c.WaitReady(t.Context(), i))
		l.use(c.URLs()...)
		l.advance(t, 4)
	}
	l.stop()
	atRest(t, c.URLs()[0], always)
}

func TestPausedControlLeaderFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	s := atRest(t, c.URLs()[0], always)
	leader := indexOf(s, s.Replicas[0].Leader)
	l := startLoad(t, except(c.URLs(), leader))
	check(t, c.Signal(leader, syscall.SIGSTOP))
	l.advance(t, 6)
	check(t, c.Signal(leader, syscall.SIGCONT))
	l.use(c.URLs()...)
	l.advance(t, 8)
	l.stop()
}

func TestJoinDrainAndRemoveFailNoRequest(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	l := startLoad(t, c.URLs())
	if _, err := run(t, nil, "admin", "drain", "node-1", "--url", c.URLs()[0]); err == nil || !strings.Contains(err.Error(), "add a node first") {
		t.Errorf("draining one of three nodes: got %v", err)
	}
	url := join(t, c, "newcomer", 0)
	s := atRest(t, url, func(s *admin.Status) bool {
		n := s.Nodes[3]
		return n.Replicas >= 5 && n.Leads > 0 && n.Bytes > 0
	})
	leader := indexOf(s, s.Replicas[0].Leader)
	l.use(append(except(c.URLs(), leader), url)...)
	mustRun(t, "admin", "remove", s.Nodes[leader].Name, "--url", c.URLs()[leader])
	l.advance(t, 5)
	l.stop()
	s = atRest(t, url, always)
	if len(s.Nodes) != 3 {
		t.Errorf("the members are %+v", s.Nodes)
	}
	c.StopNode(leader)
	if out, err := run(t, nil, c.Nodes()[leader].Argv[1:]...); err == nil || !strings.Contains(out, "was removed") {
		t.Errorf("starting a removed node: got %v and %q", err, out)
	}
}

// A control voter dies and is replaced, with all its replicas and slices. Then another dies.
func TestDeadNodesAreReplaced(t *testing.T) {
	t.Parallel()
	c := start(t, 6, "--dead-after", "4s")
	s := atRest(t, c.URLs()[0], always)
	first, second := indexOf(s, s.Replicas[0].Replicas[0]), indexOf(s, s.Replicas[0].Replicas[1])
	urls := except(except(c.URLs(), max(first, second)), min(first, second))
	l := startLoad(t, urls)
	c.KillNode(first)
	atRest(t, urls[0], func(s *admin.Status) bool { return s.Nodes[first].Replicas == 0 && s.Nodes[first].Bytes == 0 }, s.Nodes[first].Name+" is dead")
	c.KillNode(second)
	l.advance(t, 5)
	for _, i := range []int{first, second} {
		check(t, c.StartNode(i))
	}
	l.stop()
	atRest(t, urls[0], func(s *admin.Status) bool { return s.Nodes[first].Replicas > 0 })
	check(t, verify(c.URLs()[first], int(l.writes.Load())))
}

func TestOverrideRevivesTheLastNode(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	url := c.URLs()[2]
	l := startLoad(t, c.URLs())
	l.stop()
	writes := int(l.writes.Load())
	atRest(t, url, func(s *admin.Status) bool { return s.Nodes[2].Lag == 0 })
	override := []string{"admin", "override", "node-0", "node-1", "--accept-data-loss", "--url", url}
	c.KillNode(0)
	if _, err := run(t, nil, override...); err == nil || !strings.Contains(err.Error(), "node-1 is not lost") {
		t.Fatalf("overriding a live node: got %v", err)
	}
	c.KillNode(1)
	c.KillNode(2)
	check(t, c.StartNode(2))
	eventually(t, func() error { _, err := c.Admin(2).Status(t.Context()); return err })
	if out := mustRun(t, override...); !strings.Contains(out, "the control group was restarted") {
		t.Errorf("got %q", out)
	}
	check(t, verify(url, writes))
	check(t, write(url, writes))

	// The lost nodes come back on their old disks, where they still are a majority.
	for i := range 2 {
		check(t, c.StartNode(i))
	}
	for i := range 2 {
		eventually(t, func() error {
			if log, _ := os.ReadFile(c.Nodes()[i].LogFile()); !strings.Contains(string(log), "was removed") {
				return fmt.Errorf("node %d still runs", i)
			}
			return nil
		})
	}
	join(t, c, "a", 2)
	other := join(t, c, "b", 2)
	atRest(t, other, func(s *admin.Status) bool { return s.Nodes[1].Replicas == 7 && s.Nodes[2].Replicas == 7 })
	c.KillNode(2)
	check(t, verify(other, writes+1))
}

func TestOverrideLeavesRoomForABackupOfALostGroup(t *testing.T) {
	t.Parallel()
	c := start(t, 4)
	check(t, write(c.URLs()[0], 0))
	s := atRest(t, c.URLs()[0], func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n admin.NodeStatus) bool { return n.Lag > 0 })
	})
	outsider := func(g admin.GroupStatus) int {
		return slices.IndexFunc(s.Nodes, func(n admin.NodeStatus) bool { return !slices.Contains(g.Replicas, n.Name) })
	}
	// All three nodes of one home group are lost, and the survivor is in the control group.
	group := s.Replicas[slices.IndexFunc(s.Replicas, func(g admin.GroupStatus) bool { return outsider(g) != outsider(s.Replicas[0]) })]
	survivor, backup := outsider(group), indexOf(s, group.Replicas[0])
	for _, name := range group.Replicas {
		c.KillNode(indexOf(s, name))
	}
	if _, err := c.Admin(survivor).Override(t.Context(), group.Replicas); err == nil || !strings.Contains(err.Error(), "no replica left") {
		t.Fatalf("got %v", err)
	}
	check(t, c.StartNode(backup))
	eventually(t, func() error { _, err := c.Admin(survivor).Override(t.Context(), group.Replicas[1:]); return err })
	check(t, verify(c.URLs()[backup], 1))
	check(t, write(c.URLs()[survivor], 1))
}

func TestRetentionRules(t *testing.T) {
	t.Parallel()
	url := start(t, 1).URLs()[0]
	mustRun(t, "admin", "retention", "--url", url, "--keep", "90d")
	out := mustRun(t, "admin", "retention", "--url", url, "--keep", "1y", "--match", "fast")
	if got := strings.Join(strings.Fields(out), " "); got != "KEEP SERIES 1y fast 90d (the rest)" {
		t.Errorf("the rules are %q", got)
	}
	if _, err := run(t, nil, "admin", "retention", "--url", url, "--keep", "1d", "--match", "{"); err == nil {
		t.Error("a bad selector was taken")
	}
	old := time.Now().Add(-100 * 24 * time.Hour)
	eventually(t, func() error {
		_, err := post(url+"/write", fmt.Sprint("m slow=1 ", old.UnixNano()), http.StatusBadRequest)
		return err
	})
	_, err := post(url+"/write", fmt.Sprint("m fast=1 ", old.UnixNano()), http.StatusNoContent)
	check(t, err)
}

func TestSecureClusterFromSeeds(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), freePorts(t, 6)
	mustRun(t, "secure", "--out", dir, "--host", "127.0.0.1")
	file, err := os.ReadFile(filepath.Join(dir, "shardline.env"))
	check(t, err)
	env := strings.Split(strings.ReplaceAll(strings.TrimSpace(string(file)), `"`, ""), "\n")
	setting := func(name string) string {
		_, value, _ := strings.Cut(env[slices.IndexFunc(env, func(line string) bool { return strings.HasPrefix(line, "SHARDLINE_"+name) })], "=")
		return value
	}
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	for i := range 3 {
		spawn(t, env, "node", "--dir", t.TempDir(), "--http", addr(i), "--listen", addr(3+i), "--seed", addr(3)+","+addr(4))
	}
	url := "https://" + addr(2)
	eventually(t, func() error { _, err := run(t, env, "create", "--url", url, "--nodes", "3"); return err })
	if _, err := run(t, env, "create", "--url", url, "--nodes", "3"); err == nil || !strings.Contains(err.Error(), "exists already") {
		t.Errorf("creating twice: got %v", err)
	}
	eventually(t, func() error { _, err := run(t, env, "status", "--url", url); return err })

	transport, err := client.NewTransport(setting("CA_CERT"))
	check(t, err)
	for i, token := range []string{"wrong", setting("READ_TOKEN"), setting("WRITE_TOKEN"), setting("ADMIN_TOKEN")} {
		c, err := client.New(client.Config{URLs: []string{url}, Token: token, CAFile: setting("CA_CERT")})
		check(t, err)
		_, read := c.Series(t.Context(), client.Filter{})
		_, wrote := c.Write(t.Context(), []byte("m power=1 1"), client.WriteOptions{})
		c.Close()
		operator := admin.Client{URL: url, Token: token, HTTP: &http.Client{Transport: transport}}
		_, status := operator.Status(t.Context())
		profile := operator.Check(t.Context(), "/debug/pprof/heap")
		if (read == nil) != (i >= 1) || (wrote == nil) != (i >= 2) || (status == nil) != (i == 3) || (profile == nil) != (i == 3) {
			t.Errorf("token %d: read: %v; write: %v; status: %v; profile: %v", i, read, wrote, status, profile)
		}
	}
}
