package holder

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/sim"
)

// twoHolders is stores of which the first two have a file.
type twoHolders map[cluster.NodeID]*Store

var heldByTwo = cluster.FileRef{ID: cluster.FileID{Job: 1}, Size: 1, Checksum: xxhash.Sum64([]byte{1}), Holders: []cluster.NodeID{1, 2}}

func (stores twoHolders) Run(ctx context.Context, m *sim.Machine) (err error) {
	if m.ID <= 2 {
		if err := durable.WriteFile(m.FS, fmt.Sprintf("/0-1-0-%x.slice", heldByTwo.Checksum), []byte{1}); err != nil {
			return err
		}
	}
	peers := liveness.New(liveness.Config{Runtime: m.Process, Net: m.Net})
	stores[m.ID], err = Open(Config{
		Runtime: m.Process, Net: m.Net, FS: m.FS, Dir: "/", Log: slog.New(slog.DiscardHandler), Scatter: scatter.New(m.Process, peers),
	})
	if err == nil {
		stores[m.ID].Run(ctx)
	}
	return err
}

func (twoHolders) Repaired(*sim.Machine) bool { return true }

func TestARequestDoesNotWaitForAPausedHolder(t *testing.T) {
	for name, read := range map[string]func(*Store) error{
		"fetched":    func(s *Store) error { return s.fetchForRead(context.Background(), &heldByTwo) },
		"downloaded": func(s *Store) error { _, err := s.Download(context.Background(), &heldByTwo); return err },
	} {
		for paused := range 2 {
			stores := twoHolders{}
			result := sim.Simulate(1, stores, func(f *sim.Fleet) {
				machines := []*sim.Machine{f.Add(), f.Add(), f.Add()}
				f.Sleep(time.Second)
				machines[paused].Process.Pause()
				if !machines[2].Process.Do(chunkTimeout/3, func() { f.Must(read(stores[3])) }) {
					f.World.Failf("the file was not %s in time", name)
				}
			})
			if result.Err != nil {
				t.Errorf("with holder %d paused: %v", paused+1, result.Err)
			}
		}
	}
}
