package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
)

func TestNoClusterIsCreatedOverOldSlices(t *testing.T) {
	for name, refused := range map[string]bool{"0-7-0-ab.slice": true, "lost+found": false} {
		l := new(lobby)
		l.server = &server{self: cluster.Node{ID: 1, Name: "a"}, cfg: Config{Dir: t.TempDir()}}
		if err := os.MkdirAll(filepath.Join(l.path(node.SliceDir), name), 0o750); err != nil {
			t.Fatal(err)
		}
		topology := &cluster.Topology{ClusterID: 7, Version: 1, SliceNanos: 1, Nodes: []cluster.Node{l.self}}
		_, err := l.prepare(t.Context(), &plan{"a", topology.Encode()})
		if (err != nil && strings.Contains(err.Error(), "slices of another cluster")) != refused {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
