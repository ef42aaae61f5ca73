package overload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/sim"
)

func TestAFleetThatAPausePutBehindIsNotRefused(t *testing.T) {
	t.Parallel()
	catchUpAfterPause(t, 0)
}

// The dashboards have a backlog too, and make every message late. Fewer writes would not be any quicker.
func TestAFleetCatchesUpOnNodesThatOthersKeepBusy(t *testing.T) {
	t.Parallel()
	catchUpAfterPause(t, 45*time.Millisecond)
}

// Every write takes longer than a standing line wants, and a short flood has made the line stand.
func TestAFloodLeavesTheUsualWritesTheirRate(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 3, func(r *rig) error {
		next := agentWrites(1000)
		r.gateways = r.gateways[:1]
		r.Must(r.send(20*time.Second, 12, next).failures())
		r.Network.MinDelay, r.Network.MaxDelay = 70*time.Millisecond, 71*time.Millisecond
		r.World.Main().Go(func() { r.send(2*time.Second, 200, next) })
		settled := r.World.Now() + 10*time.Second
		return r.send(15*time.Second, 12, next).wantNone("failed long after the flood", func(o outcome) bool { return o.failed() && o.over > settled })
	})
}

// catchUpAfterPause has each device keep one post under way, and send those that it owes in turn. They use about half of
// the cluster. After the pause, messages take so much longer.
func catchUpAfterPause(t *testing.T, delay time.Duration) { onSeeds(t, 3, 3, catchingUp(t, delay)) }

// The parts of the groups that a gateway leads are back a round trip before the others.
func TestTheNearAndFarPartsOfASlowWriteShareOneCut(t *testing.T) {
	t.Parallel()
	onSeeds(t, 3, 16, func(r *rig) error {
		next := agentWrites(40)
		r.Must(r.send(2*time.Second, 20, next).failures())
		slowSyncs(r.Machines, 50*time.Millisecond)
		r.Network.MinDelay, r.Network.MaxDelay = 45*time.Millisecond, 46*time.Millisecond
		var all time.Duration
		for range 30 {
			all += r.do(next()).took
		}
		if all/30 > 585*time.Millisecond { // about 515 ms with one cut, and 660 with two
			return fmt.Errorf("a write took %v on average", all/30)
		}
		return nil
	})
}

func TestAFleetCatchesUpOnBusyNodesWhateverTheSeed(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 100, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) { r.Must(catchingUp(t, 45*time.Millisecond)(r)) })
	})
}

func catchingUp(t *testing.T, delay time.Duration) func(*rig) error {
	const fleet, fields, every, calm, pause, after = 200, 1000, 4 * time.Second, 12 * time.Second, 10 * time.Second, 20 * time.Second
	var row strings.Builder
	for f := range fields {
		fmt.Fprintf(&row, ",f%d=1", f)
	}
	return func(r *rig) error {
		w, began := r.World, r.World.Now()
		var got outcomes
		var behindAt time.Duration
		r.gateways = r.gateways[:1]
		for _, c := range r.cores {
			c.Slowness = 50
		}
		for d := range fleet {
			w.Main().Go(func() {
				for due := began + w.Between(0, every); ; due += every {
					r.Sleep(max(0, due-w.Now()))
					for stored := false; !stored; {
						o := r.do(request{"agent", "/write", fmt.Sprintf("m,id=%d %s %d", d%devices, row.String()[1:], due)})
						got, stored = append(got, o), !o.failed()
					}
					if w.Now()-due > time.Second {
						behindAt = w.Now() - began - calm - pause
					}
				}
			})
		}
		r.Sleep(calm)
		for _, m := range r.Machines {
			m.Process.Pause()
		}
		r.Sleep(pause)
		r.Network.MinDelay, r.Network.MaxDelay = r.Network.MinDelay+delay, r.Network.MaxDelay+delay
		for _, m := range r.Machines {
			m.Process.Resume()
		}
		r.Sleep(after + every)
		if t.Logf("the last late post came %v after the pause", behindAt); behindAt > after {
			return fmt.Errorf("posts were still late after %v", behindAt)
		}
		return got.wantNone("were refused as overloaded", outcome.overloaded)
	}
}

// lineUp has each of a fleet's devices post at once, and send again exactly a second after each refusal. The disks are slow
// at first, so that the door narrows. It returns how many have still not got through a while after they are mended.
func (r *rig) lineUp(fleet int, while time.Duration) (left int) {
	syncs := func(each time.Duration) {
		for _, m := range r.Machines {
			m.Disk.MinSync, m.Disk.MaxSync = each, each+time.Millisecond
		}
	}
	r.gateways, left = r.gateways[:1], fleet
	syncs(600 * time.Millisecond)
	for d := range fleet {
		post := request{"agent", "/write", fmt.Sprintf("m,id=%d v=1 %d", d%devices, d)}
		var again func(outcome)
		again = func(o outcome) {
			if !o.failed() {
				left--
				return
			}
			r.World.Main().Go(func() {
				r.Sleep(time.Second)
				r.start(post, again)
			})
		}
		r.start(post, again)
	}
	r.Sleep(5 * time.Second)
	syncs(10 * time.Millisecond)
	r.Sleep(while)
	return left
}

func TestLinedUpDevicesCatchUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			if left := r.lineUp(2000, 4*time.Second); left > 0 {
				r.World.Failf("%d devices have not got through", left)
			}
		})
	})
}

// keepPosting returns an error if devices that start so far behind fall further behind. Their posts take half of the
// gateway's cores, and refusing each device once a second would take more than all. retry returns how long a refused one waits.
func (r *rig) keepPosting(behind time.Duration, retry func(outcome) time.Duration) error {
	const fleet, every, lasting = 1000, 4 * time.Second, 20 * time.Second
	w, stored := r.World, 0
	r.gateways, r.serving = r.gateways[:1], 4*time.Millisecond
	for d := range fleet {
		due := w.Now() - behind + w.Between(0, every)
		var postIn func(time.Duration)
		postIn = func(wait time.Duration) {
			w.Main().Go(func() {
				r.Sleep(max(0, wait))
				r.start(request{"agent", "/write", fmt.Sprintf("m,id=%d v=1 %d", d%devices, due+time.Hour)}, func(o outcome) {
					if o.failed() {
						postIn(retry(o))
						return
					}
					stored, due = stored+1, due+every
					postIn(due - w.Now())
				})
			})
		}
		postIn(due - w.Now())
	}
	r.Sleep(lasting)
	if due := int(fleet * lasting / every); stored < due*95/100 {
		return fmt.Errorf("%d posts were stored while %d fell due", stored, due)
	}
	return nil
}

func TestACrowdThatIgnoresRetryAfterCatchesUp(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			r.Must(r.keepPosting(5*time.Second, func(outcome) time.Duration { return time.Second }))
		})
	})
}

func TestACrowdThatObeysRetryAfterGetsThrough(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 3, func(r *rig) {
			r.Must(r.keepPosting(5*time.Second, func(o outcome) time.Duration { return o.retryAfter }))
		})
	})
}

// The charts that clients sent meanwhile wait in the kernel, and all come as the nodes wake.
func TestChartsThatPiledUpInAPauseAreAnswered(t *testing.T) {
	t.Parallel()
	pileUp(t, 3, outcomes.failures)
	pileUp(t, 4.5, outcomes.failures)
	pileUp(t, 5.3, func(all outcomes) error { // may be more than their timeouts allow
		return all.wantNone("failed with time left", func(o outcome) bool { return o.overloaded() || o.failed() && o.took < 4500*time.Millisecond })
	})
}

// pileUp offers so many seconds of work as a pause ends.
func pileUp(t *testing.T, seconds float64, judge func(outcomes) error) {
	sim.Seeds(t, 3, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			r.loadHistory()
			for _, c := range r.cores {
				c.Slowness = 2000
			}
			capacity := r.capacity(30, r.dashboard)
			for _, m := range r.Machines {
				m.Process.Pause()
			}
			r.Sleep(10 * time.Second)
			for _, m := range r.Machines {
				m.Process.Resume()
			}
			r.Must(judge(r.send(time.Second/4, 4*seconds*capacity, r.dashboard)))
		})
	})
}

// Every message comes late, as when nodes are busy with a crowd that joins. Fewer writes would not be any quicker.
func TestASlowClusterRefusesNoneOfItsUsualWrites(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulate(seed, func(r *rig) {
			next := agentWrites(400)
			r.gateways = r.gateways[:1]
			r.offer(15*time.Second, &stream{rate: 20, next: next})
			r.Network.MinDelay, r.Network.MaxDelay = 100*time.Millisecond, 110*time.Millisecond
			during := &stream{rate: 20, next: next}
			r.offer(10*time.Second, during)
			if len(during.refused) > 0 || slowest(during.answered) < 800*time.Millisecond {
				r.World.Failf("%d were refused, and the slowest of %d took %v", len(during.refused), len(during.answered), slowest(during.answered))
			}
		})
	})
}
