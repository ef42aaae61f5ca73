package e2e

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/transport"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/storage/home"
)

// TestSplitStoredData splits the one group of a directory that TestWriteStoredData made, at the path in SHARDLINE_SPLIT_STORED.
// It leaves the entries of a split and of an audit in the parent's log. The node runs in this process, since no command
// makes so small a cluster split.
func TestSplitStoredData(t *testing.T) {
	root := os.Getenv("SHARDLINE_SPLIT_STORED")
	if root == "" {
		t.Skip("only a release with a new format needs this")
	}
	s, dir, log := &site{t: t}, filepath.Join(root, "node-0"), slog.New(slog.NewTextHandler(t.Output(), nil))
	self, topology, err := control.LoadTopology(vfs.Default, filepath.Join(dir, control.TopologyFile))
	s.check(err)
	sockets := must(transport.Listen("127.0.0.1:0", "", log))
	defer sockets.Close()
	runs := rpc.Anyone{}
	n := must(node.Open(node.Config{
		Runtime: sched.Real, Net: sockets.Open(topology.ClusterID, self, func(cluster.NodeID) string { return sockets.Addr() }, runs),
		FS: vfs.Default, Dir: dir, Log: log, Metrics: prometheus.NewRegistry(), Topology: topology, Cores: 2,
		Memory: tuning.Shares{Heads: 64 << 20, Queries: 160 << 20, Copies: 96 << 20}, HomeTuning: home.Tuning{SealAge: time.Second},
	}))
	running, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = n.Run(running) // the waits below fail if it does
	}()
	s.await("ready node", time.Minute, func() bool { return n.Ready() == nil })
	time.Sleep(5 * time.Second) // for a seal and an audit
	s.check(n.Control.Edit(running, func(t *cluster.Topology) error {
		t.FixedGroups = false
		return nil
	}))
	// It stops before the two groups have rewritten their files.
	for deadline := time.Now().Add(time.Minute); len(n.Control.KnownCut()) < 2 || n.Home.Origin(0, 1) != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the group has not split")
		}
	}
	stop()
	<-ended
}
