package regroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// A halt that lasts longer than haltStep times the number of its try is lifted, and the copies catch up again.
	haltStep = time.Second
	tries    = 5
	// LongestHalt is how long a write may have to wait for its device, unless a node fails.
	LongestHalt = tries * haltStep
	// answerLimit is how long a runner may keep devices halted while no group answers it. A taker does so each second.
	answerLimit = haltStep * 3 / 2
)

var errOrphaned = errors.New("the node that ran the round has stopped")

// round is the transfers of one plan, which succeed or fail together.
type round struct {
	*Regrouper
	planned       *cluster.Topology
	number        uint64
	before, after cluster.Homes
	givers        []cluster.GroupID
	takers        []TakeRequest
}

// transfer runs a round. If it fails, every device stays where it was.
func (r *Regrouper) transfer(ctx context.Context, t *cluster.Topology, plan placement.Plan) error {
	settled, err := r.settle(ctx, t.GroupIDs()[1:])
	if err != nil {
		return err
	}
	if settled.Deleting {
		return sched.Sleep(ctx, r.Runtime, lookEvery)
	}
	runner := r.Runtime.Rand()
	r.running.Store(runner)
	defer r.running.Store(0)
	defer r.haltsUntil.Store(0)
	err = r.edit(ctx, func(next *cluster.Topology) {
		if samePlacing(t, next) {
			next.Cells.Round, next.Cells.Runner, next.Cells.RunBy = next.Version, runner, r.Net.Self()
		}
	})
	if t = r.Control.Topology(); err != nil || t.Cells.Runner != runner || t.Cells.Round == 0 || cluster.Leapt(t.Cells.Round, t.Version) {
		return err
	}
	began, rd := r.Runtime.Now(), r.newRound(t, plan)
	if err := rd.run(ctx); err != nil {
		return errors.Join(err, r.fail(ctx, t, err), rd.release(ctx))
	}
	r.Log.Info("devices have changed their groups", "generation", rd.number, "givers", len(rd.givers), "takers", len(rd.takers),
		"waiting", plan.Placement.Waiting, "took", r.Runtime.Now()-began)
	return nil
}

// samePlacing reports whether a plan still holds that was made under one topology, after all groups had settled.
func samePlacing(t, next *cluster.Topology) bool {
	now, then := next.Cells, t.Cells
	return now.Round == 0 && now.Runner == then.Runner && now.KeptFor == then.KeptFor && now.PlaceBy == then.PlaceBy &&
		next.ReadsAs(t) && (now.Placement == nil || now.Placement.Waiting == then.Placement.Waiting) &&
		!restarted(t, next) && !cluster.Leapt(t.Version, next.Version)
}

func (r *Regrouper) newRound(t *cluster.Topology, plan placement.Plan) *round {
	rd := &round{Regrouper: r, planned: t, number: t.Cells.Round, before: t.Homes(), after: t.Homes()}
	plan.Placement.Generation, rd.after.Placed = rd.number, &plan.Placement
	places, before := map[cluster.GroupID]int{}, map[cluster.GroupID]cluster.Homes{}
	for _, one := range plan.Transfers {
		if _, known := before[one.From]; !known {
			before[one.From], rd.givers = rd.before.Only(one.From), append(rd.givers, one.From)
		}
		if _, known := places[one.To]; !known {
			places[one.To], rd.takers = len(rd.takers), append(rd.takers, TakeRequest{Group: one.To, Round: rd.of(one.To)})
		}
		taker := &rd.takers[places[one.To]]
		taker.Givers, taker.Before = append(taker.Givers, one.From), append(taker.Before, before[one.From])
	}
	return rd
}

func (rd *round) of(group cluster.GroupID) state.Round {
	return state.Round{Number: rd.number, Before: rd.before.Only(group), After: rd.after.Only(group)}
}

func (rd *round) run(ctx context.Context) error {
	limited, cancel := rd.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := rd.Leaders.AwaitRetention(limited); err != nil { // a taker with stricter rules would drop points
		return err
	}
	if err := rd.startTakers(ctx); err != nil {
		return fmt.Errorf("begin the copies: %w", err)
	}
	for try := uint32(1); ; try++ {
		if err := rd.awaitTakers(ctx, try, false); err != nil {
			return fmt.Errorf("copy the devices: %w", err)
		}
		began := rd.Runtime.Now()
		err := rd.finishCopies(ctx, try)
		if err == nil {
			defer func() { rd.Log.Debug("devices were halted", "for", rd.Runtime.Now()-began) }()
			return rd.commit(ctx)
		}
		if try == tries {
			return fmt.Errorf("finish the copies: %w", err)
		}
		if err := rd.halt(ctx, try, true); err != nil {
			return err
		}
		rd.haltsUntil.Store(0)
	}
}

func (rd *round) finishCopies(ctx context.Context, try uint32) error {
	ctx, cancel := rd.Runtime.WithTimeout(ctx, haltStep*time.Duration(try))
	defer cancel()
	rd.renewHalts()
	if err := rd.halt(ctx, try, false); err != nil {
		return err
	}
	return rd.awaitTakers(ctx, try, true)
}

// renewHalts follows each step that a round makes while devices may be halted.
func (rd *round) renewHalts() { rd.haltsUntil.Store(int64(rd.Runtime.Now() + answerLimit)) }

// commit may take effect though it fails, so no halt is lifted after it.
func (rd *round) commit(ctx context.Context) error {
	err := rd.end(ctx, rd.planned, func(next *cluster.Topology) error {
		err := rd.checkTopology(next)
		if err == nil {
			next.Cells.Placement = rd.after.Placed
		}
		return err
	})
	if err != nil {
		return err
	}
	if rd.Control.Topology().Generation() != rd.number {
		return errors.New("the round has failed at its end")
	}
	return rd.release(ctx)
}

// release only saves time: each group also follows the topology by itself.
func (rd *round) release(ctx context.Context) error {
	groups := slices.Clone(rd.givers)
	for _, taker := range rd.takers {
		groups = append(groups, taker.Group)
	}
	slices.Sort(groups)
	_, err := rd.settle(ctx, slices.Compact(groups))
	return err
}

// startTakers has only some at work at once, unless they take long. A pass begins with a burst that no budget spreads out.
func (rd *round) startTakers(ctx context.Context) error {
	const waves, leastWave, waveTime = 16, 8, 3 * time.Second
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	_ = sched.Each(rd.Runtime, len(rd.takers), max(leastWave, len(rd.takers)/waves), func(i int) (err error) {
		for done, end := false, rd.Runtime.Now()+waveTime; !done && err == nil && rd.Runtime.Now() < end; {
			if err = rd.checkTopology(rd.Control.Topology()); err == nil {
				done, err = rd.order(ctx, i, 1, false)
			}
		}
		if err != nil {
			cancel(err)
		}
		return err
	})
	return context.Cause(ctx)
}

func (rd *round) order(ctx context.Context, taker int, try uint32, halted bool) (done bool, _ error) {
	ctx, cancel := rd.Runtime.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	req := rd.takers[taker]
	req.Try, req.Halted = try, halted
	reply, err := route.Call(ctx, rd.Control.Router(), req.Group, TakeMethod, &req)
	if err == nil && halted {
		rd.renewHalts()
	}
	return err == nil && reply.Done, err
}

func (rd *round) awaitTakers(ctx context.Context, try uint32, halted bool) error {
	for {
		var behind atomic.Bool
		err := sched.Each(rd.Runtime, len(rd.takers), len(rd.takers), func(i int) error {
			done, err := rd.order(ctx, i, try, halted)
			if !done {
				behind.Store(true)
			}
			return err
		})
		if err = cmp.Or(rd.checkTopology(rd.Control.Topology()), err); err != nil || !behind.Load() {
			return err
		}
	}
}

func (rd *round) halt(ctx context.Context, try uint32, lift bool) error {
	ctx, cancel := rd.Runtime.WithTimeout(ctx, haltStep*time.Duration(try))
	defer cancel()
	return sched.Each(rd.Runtime, len(rd.givers), len(rd.givers), func(i int) error {
		group := rd.givers[i]
		_, err := route.Call(ctx, rd.Control.Router(), group, HaltMethod, &HaltRequest{group, state.Halt{Round: rd.of(group), Try: try, Lift: lift}})
		if err == nil {
			rd.renewHalts()
		}
		return err
	})
}

func (rd *round) checkTopology(t *cluster.Topology) error {
	switch {
	case t.Cells.Round != rd.number:
		return errOrphaned
	case restarted(rd.planned, t):
		return errors.New("a group was restarted meanwhile") // it may have lost its part, and would refuse the new generation
	case t.CalledOff() != rd.planned.CalledOff():
		return errors.New("the label was changed meanwhile")
	case !retention.SpellAlike(t, rd.planned):
		return errors.New("the retention rules changed meanwhile")
	}
	return nil
}

func restarted(before, after *cluster.Topology) bool {
	return slices.ContainsFunc(after.GroupIDs()[1:], func(g cluster.GroupID) bool { return after.Reign(g).Term != before.Reign(g).Term })
}

func (r *Regrouper) fail(ctx context.Context, t *cluster.Topology, why error) error {
	return r.end(ctx, t, func(*cluster.Topology) error { return why })
}

// serveRunning gives up a round that halts devices and gets nowhere. That this call has come does not show that any can go out.
func (r *Regrouper) serveRunning(_ context.Context, req *Running) (*rpc.Empty, error) {
	runner, until := r.running.Load(), time.Duration(r.haltsUntil.Load())
	overdue := until != 0 && r.Runtime.Now() > until
	if runner == 0 || runner != req.Runner || overdue {
		return nil, cluster.Errorf(cluster.BadRequest, "%v", errOrphaned)
	}
	return &rpc.Empty{}, nil
}

func (r *Regrouper) stillRuns(ctx context.Context, cells *cluster.Cells) bool {
	ctx, cancel := r.Runtime.WithTimeout(ctx, haltStep)
	defer cancel()
	_, err := runningMethod.Call(ctx, r.Net, cells.RunBy, &Running{cells.Runner})
	return err == nil
}

// endOrphan ends a round if its runner is gone. It has failed, unless an override has lost an end that some group has acted on.
func (r *Regrouper) endOrphan(ctx context.Context, t *cluster.Topology) error {
	if !t.RoundsInDoubt() {
		if r.stillRuns(ctx, t.Cells) {
			return sched.Sleep(ctx, r.Runtime, lookEvery)
		}
		return r.fail(ctx, t, errOrphaned)
	}
	cut := r.Control.KnownCut()
	latest, err := Recall(ctx, r.Runtime, r.Control.Router(), t, cut, t.GroupIDs()[1:])
	if err != nil {
		return err
	}
	return r.end(ctx, t, func(next *cluster.Topology) error {
		next.Adopt(latest)
		return nil
	})
}

// end ends the round of a topology, if it is still under way and no override has come since.
func (r *Regrouper) end(ctx context.Context, t *cluster.Topology, conclude func(next *cluster.Topology) error) error {
	return r.edit(ctx, func(next *cluster.Topology) {
		if next.Cells.Round != t.Cells.Round || cluster.Leapt(t.Version, next.Version) {
			return
		}
		next.Cells.Failure = ""
		if err := conclude(next); err != nil {
			next.Cells.Failure = fmt.Sprintf("%.400s", err)
		}
		next.Cells.Round = 0
	})
}

// settle returns once a cut covers the end of all rounds so far, in some groups.
func (r *Regrouper) settle(ctx context.Context, groups []cluster.GroupID) (all SettleReply, _ error) {
	ctx, cancel := r.Runtime.WithTimeout(ctx, callTimeout)
	defer cancel()
	replies := make([]SettleReply, len(groups))
	err := sched.Each(r.Runtime, len(groups), len(groups), func(i int) error {
		reply, err := route.Call(ctx, r.Control.Router(), groups[i], SettleMethod, &leaders.Question{Group: groups[i]})
		if err == nil {
			replies[i] = *reply
		}
		return err
	})
	for _, reply := range replies {
		all = SettleReply{max(all.Generation, reply.Generation), all.Deleting || reply.Deleting}
	}
	if err == nil && all.Generation > r.Control.Topology().Generation() { // the next generation would erase by an older map
		err = errors.New("a group has settled a later map than the control group knows")
	}
	return all, err
}
