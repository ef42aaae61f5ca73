package promises

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/sim"
)

// The cluster rises from version 6 while it merges by the clock. One holder then merges to other bytes, as another release might.
func TestHoldersThatMergeDifferentlyEndWithTheSameFiles(t *testing.T) {
	t.Parallel()
	const quick = 12
	totals := sim.Seeds(t, quick, mergeDifferently)
	for _, name := range []string{"copies merged", "copies differed", "copies copied", "merges at version 6"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func mergeDifferently(seed uint64) sim.Result {
	draw := func(w *sim.World) shape {
		return shape{nodes: 3 + w.Rand.IntN(3), groups: 1 + w.Rand.IntN(2), windows: 6, release: cluster.Version6}
	}
	return simulateShape(seed, draw, func(r *rig) {
		w, op := r.World, operator{rig: r}
		r.wrapNet = func(m *sim.Machine) rpc.Network { return oddMerges{m.Net, r, m.ID == r.Machines[1].ID} }
		for range 3 {
			r.every(w.Between(100*time.Millisecond, time.Second), r.writeSome)
			r.every(w.Between(300*time.Millisecond, 2*time.Second), r.readSome)
		}
		r.hold(true)
		r.roll(r.Machines, cluster.NewestVersion)
		r.requireVersion(cluster.Version6)
		r.hold(false)
		r.every(w.Between(2*time.Second, time.Minute), op.act)
		r.Torment(sim.Plan{For: 30 * time.Second, LoseData: true, Moments: []string{"holder.Merge", "holder.Pull", ".slice", "repair.Inventory"}})
		r.stopClients()
		op.awaitRecovery()
		r.requireService()
		r.countMergeCopies()
	})
}

// oddMerges watches a node's merges. If the node is odd, it gives each series of its own merges a file.
type oddMerges struct {
	rpc.Network
	rig *rig
	odd bool
}

func (o oddMerges) Handle(method string, serve rpc.Handler) {
	if method != "holder.Merge" {
		o.Network.Handle(method, serve)
		return
	}
	o.Network.Handle(method, func(ctx context.Context, from cluster.NodeID, request []byte) ([]byte, error) {
		var m manifest.Merge
		if _, err := m.UnmarshalMsg(request); err != nil {
			return nil, err
		}
		if o.rig.topology().HoldVersion {
			o.rig.Counts["merges at version 6"]++
			if m.Own {
				o.rig.World.Failf("job %d asks a holder to merge for itself before the version has risen", m.Job)
			}
		}
		if m.Own && o.odd {
			m.Cuts = nil
			for _, of := range m.Series {
				m.Cuts = append(m.Cuts, of.Series)
			}
			request, _ = m.MarshalMsg(nil)
		}
		return serve(ctx, from, request)
	})
}

func (r *rig) countMergeCopies() {
	for _, registry := range r.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() != "shardline_merge_copies_total" {
				continue
			}
			for _, m := range family.GetMetric() {
				r.Counts["copies "+m.GetLabel()[0].GetValue()] += int(m.GetCounter().GetValue())
			}
		}
	}
}
