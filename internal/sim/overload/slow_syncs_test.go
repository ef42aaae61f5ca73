package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func slowSyncs(machines []*sim.Machine, each time.Duration) {
	for _, m := range machines {
		m.Disk.MinSync, m.Disk.MaxSync = each, each+10*time.Millisecond
	}
}

// All nodes share a disk that has become slow. Each sync takes as long, however few writes there are.
func TestSlowSyncsAreNoOverload(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			next := agentWrites(1000)
			r.gateways = r.gateways[:1]
			r.Must(r.send(10*time.Second, 8, next).failures())
			slowSyncs(r.Machines, 600*time.Millisecond)
			r.Must(r.send(20*time.Second, 8, next).wantNone("were refused as overloaded", outcome.overloaded))
		})
	})
}

// Each gateway's call to the control group then also waits for the others'.
func TestSlowSyncsAreNoOverloadAtManyGateways(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 16, func(r *rig) {
			slowSyncs(r.Machines, 300*time.Millisecond)
			r.Must(r.send(20*time.Second, 8, r.writesOf(2000)).wantNone("were refused as overloaded", outcome.overloaded))
		})
	})
}

func TestAFloodOnSlowSyncsIsStillRefused(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			next := agentWrites(200)
			slowSyncs(r.Machines, 200*time.Millisecond)
			for _, c := range r.cores {
				c.Message, c.Slowness = 8*time.Millisecond, 25
			}
			r.Must(r.send(5*time.Second, 2, next).failures())
			got := r.send(15*time.Second, 600, next)
			if got.wantNone("", outcome.overloaded) == nil {
				r.World.Failf("the flood was no overload")
			}
			r.Must(got.wantNone("failed, and not by a refusal", func(o outcome) bool { return o.failed() && !o.overloaded() }))
		})
	})
}

// Messages are most of its work, so once its writes are joined it is about what the cluster can store.
func TestAFloodOfSmallWritesOnSlowSyncsIsStoredOrRefused(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		return r.floodOfSmallWrites(600).wantNone("failed, and not by an early refusal", outcome.failedLate)
	})
}

// Some seeds store all of it.
func TestTwiceThatFloodOfSmallWritesIsStoredOrRefused(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		return r.floodOfSmallWrites(1200).wantNone("failed, and not by a refusal", func(o outcome) bool { return o.failed() && !o.overloaded() })
	})
}

func TestFourTimesThatFloodOfSmallWritesIsRefused(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		got := r.floodOfSmallWrites(2400)
		if !slices.ContainsFunc(got, outcome.overloaded) {
			r.World.Failf("the flood was no overload")
		}
		return got.wantNone("failed, and not by a refusal", func(o outcome) bool { return o.failed() && !o.overloaded() })
	})
}

func (r *rig) floodOfSmallWrites(rate float64) outcomes {
	next := agentWrites(40)
	slowSyncs(r.Machines, 200*time.Millisecond)
	for _, c := range r.cores {
		c.Message = 8 * time.Millisecond
	}
	r.Must(r.send(5*time.Second, 2, next).failures())
	return r.send(15*time.Second, rate, next)
}

func TestSlowSyncsElsewhereAreNoOverload(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			next := agentWrites(1000)
			r.gateways = r.gateways[:1]
			r.Must(r.send(10*time.Second, 8, next).failures())
			slowSyncs(r.Machines[1:], 600*time.Millisecond)
			r.Must(r.send(20*time.Second, 8, next).wantNone("were refused as overloaded", outcome.overloaded))
		})
	})
}

func TestSlowSyncsAreNoOverloadAtAGatewayWithNoReplica(t *testing.T) {
	t.Parallel()
	onSeeds(t, 9, 1, func(r *rig) error {
		replicas := slices.Concat(r.topology.Control.Replicas, r.topology.Groups[0].Replicas)
		r.gateways = slices.DeleteFunc(r.gateways, func(m *sim.Machine) bool { return slices.Contains(replicas, m.ID) })[:1]
		next := agentWrites(1000)
		r.Must(r.send(10*time.Second, 8, next).failures())
		slowSyncs(r.Machines, 600*time.Millisecond)
		return r.send(20*time.Second, 8, next).wantNone("were refused as overloaded", outcome.overloaded)
	})
}

// Each write is of another time, as in a shuffled backfill.
func TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		writes := agentWrites(200)
		next := func() request {
			req := writes()
			req.path += "?precision=s"
			return req
		}
		slowSyncs(r.Machines, 200*time.Millisecond)
		for _, c := range r.cores {
			c.Message, c.Slowness = 8*time.Millisecond, 25
		}
		r.Must(r.send(5*time.Second, 2, next).failures())
		return r.send(15*time.Second, 600, next).wantNone("failed, and not by a refusal", func(o outcome) bool { return o.failed() && !o.overloaded() })
	})
}
