package server

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
	"github.com/shardline/shardline/internal/net/transport"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/placement"
)

// listening returns a process that has yet to read its directory.
func listening(t *testing.T) *server {
	log := slog.New(slog.DiscardHandler)
	sockets, err := transport.Listen("127.0.0.1:0", "", log)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sockets.Close() })
	return &server{cfg: Config{Dir: t.TempDir(), Log: log}, self: cluster.Node{Addr: sockets.Addr()}, transport: sockets}
}

// startAs starts the process on a directory that has only a topology.
func (s *server) startAs(t *testing.T, id cluster.NodeID, topology *cluster.Topology) error {
	err := control.SaveTopology(vfs.Default, s.path(control.TopologyFile), id, topology)
	if err == nil {
		s.lobby, err = newLobby(s)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.lobby.close)
	_, err = s.lobby.takePlace(t.Context(), *s.lobby.member.Load())
	return err
}

func topologyOf(version cluster.Version, a, b *server) *cluster.Topology {
	t := placement.NewTopology(7, []cluster.Node{{Name: "a", Addr: a.self.Addr}, {Name: "b", Addr: b.self.Addr}}, 1, time.Hour)
	t.ClusterVersion, t.Nodes[0].Newest, t.Nodes[1].Newest = version, version, version
	return t
}

func TestNoProcessTakesThePlaceOfOneThatAnswers(t *testing.T) {
	a, b, clone := listening(t), listening(t), listening(t)
	topology := topologyOf(cluster.Release5, a, b)
	if err := b.startAs(t, 2, topology); err != nil {
		t.Fatal(err)
	}
	if err := clone.startAs(t, 2, topology); !errors.Is(err, ErrReplaced) {
		t.Errorf("got %v", err)
	}
}

func TestADirectoryThatAnOlderReleaseReplacedStaysOut(t *testing.T) {
	a, old, heir := listening(t), listening(t), listening(t)
	before := topologyOf(cluster.Release4, a, old)
	after := before.Next()
	after.Nodes[1].Addr = heir.self.Addr
	if err := a.startAs(t, 1, after); err != nil {
		t.Fatal(err)
	}
	if err := old.startAs(t, 2, before); !errors.Is(err, ErrReplaced) {
		t.Errorf("the old directory gets %v", err)
	}
	// The cluster had gone back from this release when the heir came.
	forgotten := roster.Run{Node: 2, Born: 1 << 62, Addr: old.self.Addr}
	a.lobby.member.Load().runs.Learn(forgotten)
	if err := heir.startAs(t, 2, after); err != nil || !heir.lobby.member.Load().runs.Own().Outranks(forgotten) {
		t.Errorf("its heir gets %v", err)
	}
}

func TestAReplacedProcessDrawsNoCallsAway(t *testing.T) {
	a, heir := listening(t), listening(t)
	if err := errors.Join(a.startAs(t, 1, topologyOf(cluster.Release4, a, heir)), heir.startAs(t, 2, topologyOf(cluster.Release4, a, heir))); err != nil {
		t.Fatal(err)
	}
	leave, err := a.lobby.member.Load().runs.Admit(2, heir.lobby.member.Load().runs.Introduce(1), false, func() {})
	if err != nil {
		t.Fatal(err)
	}
	wantUnheard := func(run roster.Run) {
		_, _ = a.lobby.hello(t.Context(), &hello{Node: cluster.Node{ID: 2, Addr: "old:1"}, ClusterID: 7, Run: run})
		if got := a.lobby.address(2); got != heir.self.Addr {
			t.Errorf("after a hello from %+v, calls go to %s", run, got)
		}
	}
	wantUnheard(roster.Run{}) // an older release
	leave()
	wantUnheard(roster.Run{Node: 2, Addr: "old:1"})
}

func TestWhichMemberADirectoryIs(t *testing.T) {
	topology := &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{
		{ID: 1, Name: "named", Addr: "h:1"},
		{ID: 2, Name: "h:2", Addr: "h:3", State: cluster.Dead},
		{ID: 3, Name: "h:4", Addr: "h:3"},
		{ID: 4, Name: "h:5", Addr: "h:5", State: cluster.Removed},
	}}
	const newMember, refused = 0, -1
	runs := func(clusterID uint64) *roster.Record {
		return &roster.Record{ClusterID: clusterID, Own: roster.Run{Node: 2}}
	}
	for name, c := range map[string]struct {
		belongings
		name, addr string
		want       int
	}{
		"a name":                      {name: "named", addr: "h:9", want: 1},
		"a new name":                  {name: "new", addr: "h:3", want: newMember},
		"a present address":           {addr: "h:3", want: 3},
		"a former address":            {addr: "h:4", want: newMember},
		"a named member's address":    {addr: "h:1", want: newMember},
		"a removed member's address":  {addr: "h:5", want: newMember},
		"runs":                        {belongings{runs: runs(7), hasLog: true}, "", "h:3", 2},
		"another cluster's runs":      {belongings{runs: runs(8), hasLog: true}, "named", "h:1", refused},
		"only a log":                  {belongings{hasLog: true}, "named", "h:1", refused},
		"damage, and a name":          {belongings{hasLog: true, damage: control.ErrDamaged}, "named", "h:9", 1},
		"damage, and nobody's places": {belongings{hasLog: true, damage: control.ErrDamaged}, "", "h:9", refused},
	} {
		id, err := c.member(topology, c.name, c.addr)
		if c.want == refused && !errors.Is(err, errWrongDirectory) || c.want != refused && (err != nil || int(id) != c.want) {
			t.Errorf("%s: got %d and %v", name, id, err)
		}
	}
}

func TestRunsAloneLeaveADirectoryEmpty(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(roster.Write(vfs.Default, filepath.Join(dir, roster.File), &roster.Record{ClusterID: 8}), os.Mkdir(filepath.Join(dir, "log"), 0o700)); err != nil {
		t.Fatal(err)
	}
	var b belongings
	if err := b.read(dir); err != nil || b.runs != nil || b.hasLog {
		t.Errorf("got %+v and %v", b, err)
	}
}

func TestALoneDiskKeepsWhatItsSeedSaid(t *testing.T) {
	lone, seed := listening(t), listening(t)
	grown := topologyOf(cluster.Release5, lone, seed).Next()
	seed.mustStartAs(t, 2, grown)
	lone.mustStartAs(t, 1, placement.NewTopology(7, grown.Nodes[:1], 1, time.Hour))
	lone.cfg.Seeds = []string{seed.self.Addr}
	if newest, err := lone.lobby.awaitSeed(t.Context(), *lone.lobby.member.Load()); err != nil || newest.Version != grown.Version {
		t.Errorf("got %+v and %v", newest, err)
	}
}

// A copy has run at another address, and was stopped before it had told anyone. The original has started since.
func TestACopyThatRanBeforeGivesWayToItsRunningOriginal(t *testing.T) {
	a, original, clone := listening(t), listening(t), listening(t)
	topology := topologyOf(cluster.Release5, a, original)
	if err := errors.Join(a.startAs(t, 1, topology), original.startAs(t, 2, topology)); err != nil {
		t.Fatal(err)
	}
	a.lobby.member.Load().runs.Learn(original.lobby.member.Load().runs.Own())
	moved := roster.Run{Node: 2, Moved: 1 << 62, Addr: clone.self.Addr}
	if err := roster.Write(vfs.Default, clone.path(roster.File), &roster.Record{ClusterID: topology.ClusterID, Own: moved, Highest: []roster.Run{moved}}); err != nil {
		t.Fatal(err)
	}
	if err := clone.startAs(t, 2, topology); !errors.Is(err, ErrReplaced) {
		t.Errorf("got %v", err)
	}
}
