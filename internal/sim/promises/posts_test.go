package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// writeLines are those of the nodes that have taken a request.
type writeLines map[*node.Node]*door.Line

// writeInLine writes parts as a sender's request.
func (r *rig) writeInLine(m *sim.Machine, n *node.Node, from door.Sender, parts door.Parts) (batch.Report, error) {
	line := r.lines[n]
	if line == nil {
		line = door.NewLine(m.Process, 2, memory.Share{Most: 1 << 30}, m.Log)
		line.Use(door.Way{Cluster: n.Writer, Homes: n.Control.WriteHomes})
		if r.lines == nil {
			r.lines = writeLines{}
		}
		r.lines[n] = line
	}
	p := parts.Post(from)
	err := line.Write(p)
	return p.Report, err
}

// post writes one point of a device's own, which its sender has kept for some time, and returns how long that took.
func (r *rig) post(m *sim.Machine, device int, kept time.Duration) time.Duration {
	var b batch.Builder
	began := r.World.Now()
	b.AddColumn(series.NewDevice(map[string]string{"poster": fmt.Sprint(device)}), "posted", []int64{m.Process.Wall().Add(-kept).UnixNano()}, []float64{1}, 1)
	r.Must(r.on(m, requestLimit, func(_ context.Context, n *node.Node) error {
		report, err := r.writeInLine(m, n, door.Sender{Arrived: m.Process.Now()}, b.Split(len(r.topologies[0].Groups)))
		if err == nil && report.Replays > 0 {
			err = errors.New("a post counts as its own replay")
		}
		return err
	}))
	return r.World.Now() - began
}

// Posts of many senders share a call, so a leader that fails takes all of them with it.
func TestPostsOnATickOutlastAnyOneNode(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			gateway, victim, posted := r.Machines[seed%3], r.Machines[(seed+1)%3], int64(0)
			for device := range 20 {
				r.every(100*time.Millisecond, func() {
					r.post(gateway, device, time.Second)
					posted++
				})
			}
			r.Sleep(time.Second)
			if seed%2 == 0 {
				victim.Process.Pause()
			} else {
				victim.Kill()
			}
			r.Sleep(2 * time.Second)
			r.stopClients()
			r.wantPosts(gateway, posted)
		})
	})
}

// A backfill's senders wait for their answers, so they share syncs on a tick that is about as short as their trip.
func TestABackfillSharesSyncsAndOutlastsAnyOneNode(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, backfillInTicks)
	sim.Replay(t, backfillInTicks, 11, 55, 59, 104, 20036, 20039, 21007, 21031, 21068, 21073)
}

// Half of the senders begin while the others' posts are under way.
func TestTheHalvesOfABackfillComeTogether(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 8, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 3, groups: 1, windows: 1} }, func(r *rig) {
			const senders = 32
			answered := map[time.Duration]int{}
			for device := range senders {
				if device == senders/2 {
					r.Sleep(r.World.Between(100*time.Millisecond, 110*time.Millisecond))
				}
				r.every(0, func() {
					r.post(r.Machines[0], device, time.Minute)
					answered[r.World.Now()]++
				})
			}
			r.Sleep(50 * time.Millisecond)
			if most := slices.Max(slices.Collect(maps.Values(answered))); most < senders {
				r.World.Failf("at most %d posts were answered together", most)
			}
			r.stopClients()
		})
	})
}

func backfillInTicks(seed uint64) sim.Result {
	return simulate(seed, []int{3}, func(r *rig) {
		const senders = 32
		gateway, victim, posted := r.Machines[seed%3], r.Machines[(seed+1)%3], int64(0)
		for device := range senders {
			r.every(0, func() {
				r.post(gateway, device, time.Minute)
				posted++
			})
		}
		r.Sleep(time.Second / 2)
		postedBefore, syncsBefore := posted, r.syncs()
		r.Sleep(time.Second / 2)
		if posts, syncs := posted-postedBefore, r.syncs()-syncsBefore; posts < 2*senders*10 || 2*syncs > posts {
			r.World.Failf("%d posts took %d syncs; ticks of 64 ms would allow %d posts", posts, syncs, senders*8)
		}
		if seed%2 == 0 {
			victim.Process.Pause()
		} else {
			victim.Kill()
		}
		r.Sleep(time.Second)
		r.stopClients()
		r.wantPosts(gateway, posted)
	})
}

// syncs returns how often all nodes have synced their logs.
func (r *rig) syncs() (n int64) {
	for _, registry := range r.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == "shardline_raft_fsync_seconds" {
				n += int64(family.GetMetric()[0].GetHistogram().GetSampleCount())
			}
		}
	}
	return n
}

func (r *rig) wantPosts(gateway *sim.Machine, posted int64) {
	lines, _, err := r.chart(gateway, chart.Request{
		Scope: chart.Scope{Selectors: []string{"posted"}, End: math.MaxInt64}, Points: 3, Method: chart.LTTB,
	})
	r.Must(err)
	for _, line := range lines {
		posted -= line.RawPoints
	}
	if posted != 0 {
		r.World.Failf("%d posts are missing", posted)
	}
}

func TestOnlyBufferedPostsThatAreOnTimeWaitForATick(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		return simulate(seed, []int{1}, func(r *rig) {
			rate := func(senders int, kept time.Duration) (posts int) {
				r.stopping = false
				for device := range senders {
					r.every(0, func() {
						r.post(r.Machines[0], device, kept)
						posts++
					})
				}
				r.Sleep(time.Second)
				r.stopClients()
				return posts
			}
			lone, fresh, behind, buffered := rate(1, time.Second), rate(8, 0), rate(8, time.Minute), rate(8, time.Second)
			if min(8*lone, fresh, behind) < 3*buffered/2 {
				r.World.Failf("8 senders made %d fresh posts, %d from behind and %d buffered ones, and one alone %d", fresh, behind, buffered, lone)
			}
		})
	})
}

// Each post has a new point, and may repeat or contradict the one before. So a part that is sent again to a new leader has replays.
func TestJoinedPostsKeepTheirOwnOutcomesThroughAnyOneNodesFailure(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 6, func(seed uint64) sim.Result {
		return simulate(seed, []int{3}, func(r *rig) {
			gateway, victim, posted := r.Machines[seed%3], r.Machines[(seed+1)%3], int64(0)
			for d := range 21 {
				device, last := series.NewDevice(map[string]string{"poster": fmt.Sprint(d)}), int64(0)
				r.every(50*time.Millisecond, func() {
					var b batch.Builder
					replays, conflicts, now := 0, 0, gateway.Process.Wall().Add(-time.Second).UnixNano()
					if b.AddColumn(device, "posted", []int64{now}, []float64{1}, 1); last != 0 && d%3 > 0 {
						b.AddColumn(device, "posted", []int64{last}, []float64{float64(d % 3)}, 1)
						replays, conflicts = 2-d%3, d%3-1
					}
					r.Must(r.on(gateway, requestLimit, func(_ context.Context, n *node.Node) error {
						got, err := r.writeInLine(gateway, n, door.Sender{Arrived: gateway.Process.Now()}, b.Split(1))
						if err == nil && (got.Replays != replays || got.Refused != conflicts || conflicts > 0 && *got.First[0].T != last) {
							err = fmt.Errorf("device %d got %+v", d, got)
						}
						return err
					}))
					last, posted = now, posted+1
				})
			}
			r.Sleep(time.Second + r.World.Between(0, 100*time.Millisecond))
			if seed%2 == 0 {
				victim.Process.Pause()
			} else {
				victim.Kill()
			}
			r.Sleep(2 * time.Second)
			r.stopClients()
			r.wantPosts(gateway, posted)
		})
	})
}
