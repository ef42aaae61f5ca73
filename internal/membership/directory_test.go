package membership

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func emptyDirectory(t *testing.T) *Config {
	cfg := &Config{Runtime: sched.Real, FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler), Dir: "/data", LogDir: "log", SliceDir: "slices"}
	check(t, cfg.FS.MkdirAll(cfg.path(cfg.LogDir), 0o700))
	return cfg
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhichMemberADirectoryIs(t *testing.T) {
	topology := &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{
		{ID: 1, Name: "named", Addr: "h:1"},
		{ID: 2, Name: "h:2", Addr: "h:3", State: cluster.Dead},
		{ID: 3, Name: "h:4", Addr: "h:3"},
		{ID: 4, Name: "h:5", Addr: "h:5", State: cluster.Removed},
	}}
	const newMember, refused = 0, -1
	runs := func(clusterID uint64) *record {
		return &record{ClusterID: clusterID, Own: run{Node: 2}}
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
	cfg := emptyDirectory(t)
	check(t, writeRecord(cfg.FS, cfg.path(runsFile), &record{ClusterID: 8}))
	var b belongings
	if err := b.read(cfg); err != nil || b.runs != nil || b.hasLog {
		t.Errorf("got %+v and %v", b, err)
	}
}

// A release that has no runs opens its log before it saves a topology, and may be killed in between.
func TestALogThatHoldsNothingNeedsNoOwner(t *testing.T) {
	topology := &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{{ID: 1, Name: "named", Addr: "h:1"}}}
	for _, voted := range []bool{false, true} {
		cfg := emptyDirectory(t)
		log, _, err := raftlog.Open(raftlog.Config{FS: cfg.FS, Dir: cfg.path(cfg.LogDir), SegmentBytes: 1 << 20, Rand: rand.Uint64})
		check(t, err)
		if voted {
			check(t, log.Write([]raftlog.Update{{Group: 1, State: &raftlog.State{Term: 2, Vote: 1}}}))
		}
		var b belongings
		check(t, errors.Join(log.Close(), b.read(cfg)))
		if id, err := b.member(topology, "named", "h:1"); voted && !errors.Is(err, errWrongDirectory) || !voted && (err != nil || id != 1) {
			t.Errorf("voted is %v: got %d and %v", voted, id, err)
		}
	}
}

func TestNoClusterIsCreatedOverOldSlices(t *testing.T) {
	for name, refused := range map[string]bool{"0-7-0-ab.slice": true, "lost+found": false} {
		p := &Process{cfg: *emptyDirectory(t), rt: sched.Real, planning: sched.NewSemaphore(1)}
		p.cfg.Self = cluster.Node{ID: 1, Name: "a"}
		check(t, p.cfg.FS.MkdirAll("/data/slices/"+name, 0o700))
		topology := &cluster.Topology{ClusterID: 7, Version: 1, SliceNanos: 1, Nodes: []cluster.Node{p.cfg.Self}}
		_, err := p.prepare(t.Context(), &plan{"a", topology.Encode()})
		if refused && (err == nil || !strings.Contains(err.Error(), "slices of another cluster")) || !refused && err != nil {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
