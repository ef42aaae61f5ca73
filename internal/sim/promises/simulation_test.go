package promises

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

func TestSimulation(t *testing.T) {
	t.Parallel()
	const quick = 40
	totals := sim.Seeds(t, quick, torment)
	for _, name := range []string{"writes", "bulk writes", "conflicts", "replays", "snapshots checked", "slow exports", "seals", "joins", "fault at .slice"} {
		if totals["seeds"] >= quick && totals[name] == 0 {
			t.Errorf("the simulation no longer reaches any %s", name)
		}
	}
}

func TestSeedsThatFoundBugs(t *testing.T) {
	t.Parallel()
	sim.Replay(t, torment, 706, 887, 1007, 1308, 1661, 9741)
}

func TestSeedsRepeat(t *testing.T) {
	t.Parallel()
	sim.Repeats(t, 3, torment)
}

// moments are the middles of a seal or import, a compaction, a log truncation and a membership change.
var moments = []string{
	"home.Write", "holder.Find", "holder.Pull", ".slice", "holder.Merge", "repair.Inventory",
	".checkpoint", ".log.tmp", "consensus.Chunk", "topology", "control.Propose", "query.Work",
}

// recoveryLimit allows for the scrub, and for a node that kept failing to be trusted with a lead again.
const recoveryLimit = 3 * time.Minute

func torment(seed uint64) sim.Result {
	return simulate(seed, []int{1, 2, 3, 3, 3, 4, 4, 5, 5, 6}, func(r *rig) {
		w, op := r.World, operator{rig: r}
		r.boot = []string{"", "first"}[seed%2]
		for range 3 {
			r.every(w.Between(100*time.Millisecond, 2*time.Second), r.writeSome)
			r.every(w.Between(300*time.Millisecond, 2*time.Second), r.readSome)
		}
		r.every(w.Between(2*time.Second, time.Minute), op.act)
		r.every(5*time.Second, r.exportSlowly)
		r.every(w.Between(200*time.Millisecond, 4*time.Second), (&newcomers{rig: r}).act)
		r.Torment(sim.Plan{For: 25 * time.Second, LoseData: len(r.Machines) > 1, Moments: moments})
		r.stopClients()

		op.awaitRecovery()
		r.requireService()
		if len(r.InService()) > cluster.Copies && w.Chance(0.3) {
			r.Counts["machines destroyed"]++
			victim := r.Any()
			r.Logf("node %d is destroyed", victim.ID)
			victim.Retire()
			r.Await(recoveryLimit, r.settled)
			r.requireService()
		}
	})
}

// requireService fails the run unless a write and a read work at once through every node.
func (r *rig) requireService() {
	for _, m := range r.InService() {
		err := r.write(m, r.newPoints())
		if err == nil {
			err = r.read(m, r.Any(), 0)
		}
		if err != nil {
			r.World.Failf("node %d of a healthy cluster: %v", m.ID, err)
		}
	}
}

// operator seals, sets retention, and adds, drains and removes nodes.
type operator struct {
	*rig
	joining  bool
	draining *sim.Machine
}

func (op *operator) do(name string, f func(context.Context, *node.Node) error) error {
	err := op.on(op.Any(), requestLimit, f)
	op.Logf("%s: %v", name, err)
	if err == nil {
		op.Counts[name]++
	}
	return err
}

func (op *operator) act() {
	const maxMachines = 7
	switch choice := op.World.Rand.IntN(5); {
	case op.joining || op.draining != nil && choice < 3:
		_ = op.finish()
	case choice == 0 && !op.ruled:
		op.ledger.expiring = true
		op.ruled = nil == op.do("retention rules", func(ctx context.Context, n *node.Node) error {
			_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: firstDeviceRule})
			return err
		})
	case choice == 1 && len(op.Machines) < maxMachines:
		op.joining = true
		_ = op.finish()
	case choice == 2 && len(op.InService()) > cluster.Copies:
		op.draining = op.Any()
		_ = op.finish()
	default:
		_ = op.do("seals", func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	}
}

// finish takes the next step of a join or a drain, and returns nil once none is under way.
func (op *operator) finish() error {
	if op.joining {
		var topology *cluster.Topology
		joiner := member(cluster.NodeID(len(op.Machines) + 1))
		err := op.do("joins", func(ctx context.Context, n *node.Node) error {
			defer func() { topology = n.Control.Topology() }()
			if _, joined := n.Control.Topology().Named(joiner.Name); joined {
				return nil // as a real joiner, it takes its ID from any node that knows it
			}
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				control.Join(t, joiner)
				return nil
			})
		})
		if err != nil {
			return err
		}
		op.joining, op.topologies = false, append(op.topologies, topology)
		op.Add()
	}
	if m := op.draining; m != nil && slices.Contains(op.InService(), m) {
		name := member(m.ID).Name
		err := op.do("removals", func(ctx context.Context, n *node.Node) error {
			if err := n.ChangeNode(ctx, admin.NodeChange{Name: name, Action: admin.Drain}); err != nil {
				return err
			}
			return n.ChangeNode(ctx, admin.NodeChange{Name: name, Action: admin.Remove})
		})
		if err != nil {
			op.Sleep(time.Second)
			return err
		}
		m.Retire()
	}
	op.draining = nil
	return nil
}

// awaitRecovery waits until the operator's changes are done, every copy is in place, and retention has caught up.
func (op *operator) awaitRecovery() {
	op.Await(recoveryLimit, op.finish)
	op.Await(recoveryLimit, op.settled)
	if op.ruled {
		op.awaitExpiry()
	}
}
