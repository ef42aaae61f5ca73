package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

func TestAChangeOfRetentionSucceedsOnlyOnceItHolds(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 7, groups: 7, windows: 1} }, func(r *rig) {
			silent := r.majorityOfAHomeGroup()
			through := r.other(silent...)
			keep := func(d time.Duration) error {
				return r.on(through, 10*time.Second, func(ctx context.Context, n *node.Node) error {
					_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "old", Keep: d}})
					return err
				})
			}
			r.Must(keep(time.Hour))
			for _, m := range silent {
				m.Process.Pause()
			}
			if err := keep(0); !cluster.Is(err, cluster.Unavailable) {
				r.World.Failf("while a group could not take up the change, it got %v", err)
			}
			for _, m := range silent {
				m.Process.Resume()
			}
			r.Must(keep(0))
			r.requireOldPointsTaken(through)
		})
	})
}

// majorityOfAHomeGroup returns two replicas of one, without which the control group goes on.
func (r *rig) majorityOfAHomeGroup() []*sim.Machine {
	t := r.topology()
	for _, g := range t.Groups {
		if ids := slices.DeleteFunc(slices.Clone(g.Replicas), func(n cluster.NodeID) bool { return slices.Contains(t.Control.Replicas[1:], n) }); len(ids) >= 2 {
			return []*sim.Machine{r.Machines[ids[0]-1], r.Machines[ids[1]-1]}
		}
	}
	panic("every home group shares its nodes with the control group")
}

func (r *rig) requireOldPointsTaken(through *sim.Machine) {
	var builder batch.Builder
	for i, id := range "abcdefghijklmnopqrstuvwxyz" {
		builder.AddColumn(series.NewDevice(map[string]string{"id": string(id)}), "old", []int64{sim.Epoch.Add(-48 * time.Hour).UnixNano()}, []float64{1}, i)
	}
	r.Must(r.on(through, requestLimit, func(ctx context.Context, n *node.Node) error {
		outcomes, err := n.Writer.Write(ctx, builder.Split(r.modulus(through)))
		if slices.ContainsFunc(outcomes, func(o batch.Outcome) bool { return len(o.TooOld) > 0 }) {
			r.World.Failf("the rule was relaxed, yet points are too old: %+v", outcomes)
		}
		return err
	}))
}

// A new rule is held up on its way to the control leader, and the operator takes it back through another node.
func TestARuleThatTimedOutDoesNotOutliveItsUndoing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			r.Sleep(5 * time.Second)
			leader := r.Machines[r.nodes[r.Any().Process].Control.Router().Leader(cluster.ControlGroup)-1]
			change := func(through *sim.Machine, keep time.Duration, drop bool) error {
				return r.on(through, 5*time.Second, func(ctx context.Context, n *node.Node) error {
					_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: keep}, Delete: drop})
					return err
				})
			}
			drop := seed%2 == 0
			if !drop {
				r.Must(change(leader, 1000*time.Hour, false))
			}
			leader.Net.OnCall = func(method string) {
				if method == "control.Propose" {
					leader.Process.Sleep(20 * time.Second)
				}
			}
			if change(r.other(leader), time.Hour, false) == nil {
				r.World.Failf("the rule was not held up")
			}
			leader.Net.OnCall = nil
			if err := change(leader, 1000*time.Hour, drop); !drop || !cluster.Is(err, cluster.BadRequest) { // there is no such rule
				r.Must(err)
			}
			r.Sleep(time.Minute)
			if slices.ContainsFunc(r.topology().Retention, func(rule cluster.RetentionRule) bool { return rule.KeepNanos == int64(time.Hour) }) {
				r.World.Failf("the rule has taken effect")
			}
		})
	})
}

// The node pauses at each moment of its work on a rule. When it wakes, it has yet to notice that its caller has left.
func TestARuleWhoseNodePausedDoesNotOutliveItsUndoing(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			keep := func(ctx context.Context, n *node.Node, d time.Duration) error {
				_, err := n.ChangeRetention(ctx, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: d}})
				return err
			}
			for after := time.Duration(0); after < 6*time.Millisecond; after += 500 * time.Microsecond {
				r.Sleep(10 * time.Second)
				leader := r.Machines[r.nodes[r.Any().Process].Control.Router().Leader(cluster.ControlGroup)-1]
				m, left := r.other(leader), false
				wait := r.aside(func() {
					_ = r.on(m, time.Minute, func(ctx context.Context, n *node.Node) error {
						return keep(control.OnBehalf(ctx, func() bool { return left }), n, time.Hour)
					})
				})
				r.Sleep(after)
				m.Process.Pause()
				r.Sleep(time.Second)
				left = true
				r.Must(r.on(leader, 30*time.Second, func(ctx context.Context, n *node.Node) error { return keep(ctx, n, 0) }))
				m.Process.Resume()
				wait()
				if rules := r.topology().Retention; rules[0].KeepNanos != 0 {
					r.World.Failf("after a pause %v into its work, the rule has taken effect", after)
				}
			}
		})
	})
}

// All clocks were a year ahead. Whoever leads after that, and whoever missed the reset, live points are held back or stored.
func TestClosedTimesOutlastLeadersAndEndWithAReset(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const devices = 8
			gateway := r.Machines[0]
			skewAll := func(skew time.Duration) {
				for _, m := range r.Machines {
					m.Process.Skew = skew
				}
			}
			writeLive := func(name string, heldBack bool, when string) {
				for d := range devices {
					var builder batch.Builder
					builder.AddColumn(device(d), name, []int64{sim.Epoch.UnixNano()}, []float64{1}, 0)
					r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
						outcomes, err := n.Writer.Write(ctx, builder.Split(r.modulus(gateway)))
						if heldBack && cluster.Is(err, cluster.Overloaded) || !heldBack && err == nil && len(outcomes[0].TooOld) == 0 {
							return nil
						}
						return fmt.Errorf("%s, a live point got %v and %w", when, outcomes, err)
					}))
				}
			}
			skewAll(365 * 24 * time.Hour)
			r.Must(r.changeRules(gateway, admin.RetentionChange{RetentionRule: admin.RetentionRule{Keep: 24 * time.Hour}}))
			skewAll(0)
			writeLive("power", true, "just after the step")
			for _, m := range r.Machines[1:] {
				putBack(m, m.Disk)
				r.Await(recoveryLimit, r.ready)
				skewAll(0)
				r.Sleep(70 * time.Second)
				writeLive("power", true, "after a restart")
			}
			r.Machines[1].Kill()
			r.Sleep(10 * time.Second)
			r.Must(r.changeRules(gateway, admin.RetentionChange{Reset: true}))
			writeLive("power", false, "after the reset")
			r.Machines[1].Start()
			r.Await(recoveryLimit, r.ready)
			r.Machines[2].Kill()
			r.Sleep(70 * time.Second)
			writeLive("wind", false, "with a node that missed the reset")
			r.Machines[2].Start()
			r.Await(recoveryLimit, r.ready)
			r.requirePoints(2*devices, "in the end")
		})
	})
}

// The rule comes while each leader is in a round of expiry for another, and waits for one replica to tell the time.
func TestANewRuleTakesAllThatWasDueWhenItWasSet(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			const points, tick, keep = 4000, 25 * time.Millisecond, time.Hour
			gateway, slow := r.Machines[0], r.Machines[1+seed%2]
			first := gateway.Process.Wall().Add(-keep)
			times := make([]int64, points)
			for i := range times {
				times[i] = first.Add(time.Duration(i) * tick).UnixNano()
			}
			var builder batch.Builder
			builder.AddColumn(device(0), "power", times, make([]float64, points), 0)
			r.Must(r.on(gateway, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Writer.Write(ctx, builder.Split(r.modulus(gateway)))
				return err
			}))
			for _, m := range r.Machines {
				m.Process.Skew = 0
			}
			slow.Net.OnCall = func(method string) {
				if method == "home.Clock" {
					slow.Process.Sleep(900 * time.Millisecond)
				}
			}
			wait := r.aside(func() { r.Must(r.changeRules(gateway, keepFor(1, "wind"))) })
			r.Sleep(r.World.Between(200*time.Millisecond, 800*time.Millisecond))
			due := int64(gateway.Process.Wall().Add(-keep).Sub(first) / tick)
			r.Must(r.changeRules(gateway, admin.RetentionChange{RetentionRule: admin.RetentionRule{Selector: "power", Keep: keep}}))
			if gone := points - r.countVia(gateway); gone < due || gone == points {
				r.World.Failf("%d of %d points have gone, and %d were due before the rule was set", gone, points, due)
			}
			wait()
		})
	})
}
