package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/node/local"
)

// restartWith restarts a node with the arguments that all nodes have once one word in them is replaced.
func (s *site) restartWith(i int, nodes []local.Node, old, replacement string) {
	s.StopNode(i)
	for _, node := range nodes {
		for k, arg := range node.Argv {
			node.Argv[k] = strings.ReplaceAll(arg, old, replacement)
		}
	}
	s.check(s.StartNode(i))
	for k := range s.Nodes() {
		s.check(s.WaitReady(s.t.Context(), k))
	}
}

func (s *site) listBackups(to string) []string {
	return backupID.FindAllString(s.shardline("backup", "list", "--to", to), -1)
}

func TestAClusterThatMovesNodeByNodeKeepsItsBackups(t *testing.T) {
	s, to := newSite(t, 3), "file://"+t.TempDir()
	s.shardline("backup", "--to", to)
	for i, node := range s.Nodes() {
		old := node.Argv[slices.Index(node.Argv, "--listen")+1]
		s.restartWith(i, s.Nodes(), old, fmt.Sprint("127.0.0.1:", must(child.FreePorts(1))))
	}
	newest := backupID.FindString(s.shardline("backup", "--to", to))
	s.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes")
	if left := s.listBackups(to); !slices.Equal(left, []string{newest}) {
		t.Errorf("the store has %q, want %s", left, newest)
	}
}

// The cluster goes from the last release to this one, back, and on again. At each step every node is asked in turn.
func TestBackupsGoOnThroughARollingUpgrade(t *testing.T) {
	older := os.Getenv("SHARDLINE_OLDER")
	if older == "" {
		t.Skip("SHARDLINE_OLDER does not name a program of an older release")
	}
	c := must(local.Start(t.Context(), local.Options{Binary: older, Nodes: 3, Dir: t.TempDir()}))
	t.Cleanup(c.Stop)
	s, to := &site{Cluster: c, t: t, dir: t.TempDir(), client: must(client.New(client.Config{URLs: c.URLs()}))}, "file://"+t.TempDir()
	s.fill(6, 70_000)
	s.check(s.client.Seal(t.Context()))
	var made []string
	step := func() {
		for _, url := range s.URLs() {
			s.write(fmt.Sprintf("m power=1 %d", len(made)))
			made = append(made, backupID.FindString(s.shardline("backup", "--to", to, "--url", url)))
			s.shardline("backup", "prune", "--to", to, "--keep", "4", "--yes", "--url", url)
			if kept := s.listBackups(to); !slices.Equal(kept, made[max(0, len(made)-4):]) {
				t.Fatalf("of %q, the store has %q", made, kept)
			}
			s.wantText(s.shardline("backup", "verify", "--to", to, "--url", url), made[len(made)-1])
			s.shardline("backup", "verify", "--to", to, "--backup", made[max(0, len(made)-4)], "--url", url)
		}
	}
	roll := func(from, to string) {
		for i := range s.Nodes() {
			s.restartWith(i, s.Nodes()[i:i+1], from, to)
			step()
		}
	}
	step()
	s.shardline("admin", "upgrade", "--hold")
	roll(older, binary)
	roll(binary, older)
	roll(older, binary)
	s.shardline("admin", "upgrade", "--release")
	s.await("the new version", time.Minute, func() bool {
		return strings.Contains(s.shardline("admin", "upgrade"), fmt.Sprint("is at version ", cluster.NewestVersion))
	})
	s.wantText(s.shardline("backup", "--to", to), "is whole")
	made = s.listBackups(to)
	step()
	fresh := newSite(t, 1)
	fresh.shardline("restore", "--from", to)
	fresh.wantPoints(fresh.export(fresh.client, nil), s.export(s.client, nil))
}

// The nodes listen at new addresses, and relays at the old ones stand for names that now lead there.
func TestAClusterThatMovesBehindItsNamesKeepsItsBackups(t *testing.T) {
	s, to := newSite(t, 3), "file://"+t.TempDir()
	s.shardline("backup", "--to", to)
	for i := range s.Nodes() {
		s.StopNode(i)
	}
	for i, node := range s.Nodes() {
		listen := &node.Argv[slices.Index(node.Argv, "--listen")+1]
		name := must(net.Listen("tcp", *listen))
		t.Cleanup(func() { _ = name.Close() })
		*listen = fmt.Sprint("127.0.0.1:", must(child.FreePorts(1)))
		go passOn(name, *listen)
		s.check(s.StartNode(i))
	}
	for i := range s.Nodes() {
		s.check(s.WaitReady(t.Context(), i))
	}
	newest := backupID.FindString(s.shardline("backup", "--to", to))
	s.shardline("backup", "prune", "--to", to, "--keep", "1", "--yes")
	if left := s.listBackups(to); !slices.Equal(left, []string{newest}) {
		t.Errorf("the store has %q, want %s", left, newest)
	}
}

func passOn(from net.Listener, to string) {
	pump := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, src)
		_ = dst.Close()
	}
	for in, err := from.Accept(); err == nil; in, err = from.Accept() {
		if out, err := net.Dial("tcp", to); err != nil {
			_ = in.Close()
		} else {
			go pump(in, out)
			go pump(out, in)
		}
	}
}
