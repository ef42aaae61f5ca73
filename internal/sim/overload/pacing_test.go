package overload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
	"github.com/shardline/shardline/internal/sim"
)

// busyTick is that of three busy nodes of two cores.
const busyTick = control.LongestTick / 4

// livePosts is a fleet whose devices have each kept their point for a second.
func (r *rig) livePosts(rate float64) *stream {
	device := 0
	return &stream{rate: rate, next: func() request {
		device++
		at := r.Machines[0].Process.Wall().Add(-time.Second).UnixNano()
		return request{"fleet", "/api/v2/write", fmt.Sprintf("m,id=%d v=1 %d\n", device%5000, at)}
	}}
}

// batches is collectors that each send 1,000 points at once.
func (r *rig) batches(rate float64) *stream {
	return &stream{rate: rate, next: func() request {
		var lines strings.Builder
		at := r.Machines[0].Process.Wall().Add(-time.Second).UnixNano()
		for i := range int64(1000) {
			fmt.Fprintf(&lines, "batched,id=%d v=1 %d\n", i%10, at+i)
		}
		return request{"collector", "/api/v2/write", lines.String()}
	}}
}

// medianWait offers live posts for some seconds, after as many to settle.
func (r *rig) medianWait(rate float64) time.Duration {
	r.offer(3*time.Second, r.livePosts(rate))
	posts := r.livePosts(rate)
	r.offer(2*time.Second, posts)
	slices.SortFunc(posts.answered, func(a, b outcome) int { return int(a.took - b.took) })
	return posts.answered[len(posts.answered)/2].took
}

func (r *rig) wantTick(want time.Duration) error {
	for _, m := range r.Machines {
		if got := r.running[m.Process].Control.Tick(); got != want {
			return fmt.Errorf("node %d has a tick of %v, want %v", m.ID, got, want)
		}
	}
	return nil
}

func TestPostsWaitForLongTicksOnlyWhileSomeNodeIsBusy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			few, many := r.medianWait(60), r.medianWait(1000)
			r.Must(r.wantTick(control.ShortestTick))
			if few >= many || many > control.LongestTick/4 {
				r.World.Failf("with idle cores, a few posts waited %v, and many %v", few, many)
			}

			r.gateways = r.gateways[:2] // the busy node has only its heartbeats to say so
			busy, until := r.Machines[2].Process, r.World.Now()+6*time.Second
			for range 2 {
				busy.Go(func() {
					for r.World.Now() < until {
						busy.Spend(400 * time.Microsecond)
						busy.Sleep(100 * time.Microsecond)
					}
				})
			}
			r.offer(6*time.Second, r.livePosts(1000))
			r.Must(r.wantTick(busyTick))

			r.offer(4*time.Second, r.livePosts(1000))
			if again := r.medianWait(1000); again > control.LongestTick/4 || r.wantTick(control.ShortestTick) != nil {
				r.World.Failf("with idle cores again, posts waited %v", again)
			}
		})
	})
}

func TestTheTickIsLongestWhileMostPostsAreBatches(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.gateways = r.gateways[:1]
			r.offer(4*time.Second, r.batches(3))
			r.Must(r.wantTick(control.ShortestTick))
			r.offer(3*time.Second, r.batches(30))
			r.Must(r.wantTick(control.LongestTick))
			r.offer(4*time.Second, r.batches(30), r.livePosts(100))
			r.Must(r.wantTick(control.ShortestTick))
		})
	})
}

func TestAFleetOfLargePostsKeepsAShortTick(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.gateways = r.gateways[:1]
			r.offer(3*time.Second, r.batches(500))
			if tick := r.running[r.Machines[0].Process].Control.Tick(); tick > busyTick {
				r.World.Failf("the tick is %v", tick)
			}
		})
	})
}

func TestTheGatewaysOfATickShareOneCut(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 4, 2, func(r *rig) {
			const lasting = time.Second
			r.offer(2*time.Second, r.livePosts(4000))
			n := r.running[r.Machines[r.topology.Control.Replicas[0]-1].Process]
			before := n.Host.Status(cluster.ControlGroup).Commit
			r.offer(lasting, r.livePosts(4000))
			if cuts, ticks := n.Host.Status(cluster.ControlGroup).Commit-before, uint64(lasting/n.Control.Tick()); cuts > ticks*5/4 {
				r.World.Failf("%d ticks had %d cuts", ticks, cuts)
			}
		})
	})
}

func TestTheGroupsOfATickShareOneSync(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 4, 4, func(r *rig) {
			const lasting = time.Second
			r.offer(2*time.Second, r.livePosts(6000))
			posts, syncs := r.livePosts(6000), 0
			for _, m := range r.Machines {
				m.Disk.MaxSync, m.Disk.OnSync = 400*time.Microsecond, func(string) { syncs++ }
			}
			r.offer(lasting, posts)
			rounds := len(r.Machines) * int(lasting/r.running[r.Machines[0].Process].Control.Tick())
			if syncs > rounds*5/2 {
				r.World.Failf("nodes took %d syncs for %d ticks, and posts waited %v", syncs, rounds, outcomes(posts.answered).median())
			}
		})
	})
}

// turbines is a fleet whose posts have 200 points that it has kept for a second.
func (r *rig) turbines(rate float64) *stream {
	device, fields := 0, "v=1"
	for i := range 199 {
		fields += fmt.Sprintf(",v%d=1", i)
	}
	return &stream{rate: rate, next: func() request {
		device++
		return request{"fleet", "/api/v2/write", fmt.Sprintf("m,id=%d %s %d\n", device%60, fields, r.Machines[0].Process.Wall().Add(-time.Second).UnixNano())}
	}}
}

// The burst is several times what the line lets in at once, and 75 ms of work for the cores.
func TestABurstOfLivePostsKeepsTheCoresBusy(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.offer(3*time.Second, r.turbines(100))
			burst := r.turbines(90_000)
			r.offer(50*time.Millisecond, burst)
			if took := slowest(burst.answered); took > 95*time.Millisecond || len(burst.refused) > 0 {
				r.World.Failf("the slowest post took %v, and %d were refused", took, len(burst.refused))
			}
		})
	})
}

func TestTheTickIsLongestWhileALineStands(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			for _, c := range r.cores {
				c.Slowness = 50
			}
			r.World.Main().Go(func() { r.offer(4*time.Second, r.turbines(2500)) })
			r.Sleep(3500 * time.Millisecond)
			r.Must(r.wantTick(control.LongestTick))
		})
	})
}

// The queries take so little time in all that the use of the cores would not show them.
func TestTheTickGrowsAsSoonAsAQueryWaitsForACore(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.World.Main().Go(func() { r.offer(6*time.Second, r.livePosts(1000)) })
			r.Sleep(5 * time.Second)
			r.Must(r.wantTick(control.ShortestTick))
			p := r.Machines[1].Process
			for range 3 {
				p.Go(func() {
					turn, err := r.running[p].Turns.Take(context.Background(), admission.Flow{Client: "dashboard"}, p.Now())
					r.Must(err)
					p.Sleep(30 * time.Millisecond)
					turn.Leave()
				})
			}
			r.Sleep(60 * time.Millisecond)
			r.Must(r.wantTick(busyTick))
		})
	})
}

func TestANodeThatServesQueriesKeepsMoreOfItsCoresIdle(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.offer(5*time.Second, r.livePosts(200))
			p, queried := r.Machines[1].Process, false
			p.Go(func() {
				for ; ; p.Sleep(200 * time.Microsecond) { // 40% of two cores
					if !queried {
						p.Spend(800 * time.Microsecond)
						continue
					}
					turn, err := r.running[p].Turns.Take(context.Background(), admission.Flow{Client: "dashboard"}, p.Now())
					r.Must(err)
					p.Spend(800 * time.Microsecond)
					turn.Leave()
				}
			})
			r.offer(3*time.Second, r.livePosts(200))
			r.Must(r.wantTick(control.ShortestTick))
			queried = true
			r.offer(3*time.Second, r.livePosts(200))
			r.Must(r.wantTick(busyTick))
		})
	})
}

func TestTheTickIsLongestWhileQueriesFillANode(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			r.offer(5*time.Second, r.livePosts(200))
			p, until := r.Machines[1].Process, r.World.Now()+4*time.Second
			for range 2 {
				p.Go(func() {
					for ; r.World.Now() < until; p.Sleep(200 * time.Microsecond) { // 80% of two cores
						turn, err := r.running[p].Turns.Take(context.Background(), admission.Flow{Client: "dashboard"}, p.Now())
						r.Must(err)
						p.Spend(800 * time.Microsecond)
						turn.Leave()
					}
				})
			}
			r.offer(3*time.Second, r.livePosts(200))
			r.Must(r.wantTick(control.LongestTick))
			r.offer(5*time.Second, r.livePosts(200))
			r.Must(r.wantTick(control.ShortestTick))
		})
	})
}

func TestTheTickIsNoShorterThanSlowSyncsMakeUseful(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateOn(seed, 3, 6, func(r *rig) {
			slowSyncs(r.Machines, 20*time.Millisecond)
			r.offer(10*time.Second, r.livePosts(1000))
			r.Must(r.wantTick(control.LongestTick / 4))
		})
	})
}
