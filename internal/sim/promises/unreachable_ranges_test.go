package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// spareHolders returns all holders of two slices that lie apart, without which the control group and the one home group still work.
func (r *rig) spareHolders() (holders []cluster.NodeID) {
	t := r.topology()
	list, _ := r.nodes[r.leaderOf(0).Process].Home.LocalFiles(0, ^uint64(0))
	for _, f := range list.Files {
		twice := false
		for _, later := range list.Files {
			twice = twice || later.Window > f.Window+1 && slices.Equal(slices.Sorted(slices.Values(later.Ref.Holders)), slices.Sorted(slices.Values(f.Ref.Holders)))
		}
		if twice && len(f.Ref.Holders) == cluster.Copies && !slices.ContainsFunc(t.GroupIDs(), func(id cluster.GroupID) bool {
			voters := t.Group(id).Replicas
			left := slices.DeleteFunc(slices.Clone(voters), func(n cluster.NodeID) bool { return slices.Contains(f.Ref.Holders, n) })
			return len(left) <= len(voters)/2
		}) {
			return f.Ref.Holders
		}
	}
	r.Must(errors.New("no three nodes can be spared"))
	return nil
}

func TestErrorsNameEveryRangeOfThreeNodesThatAreDown(t *testing.T) {
	t.Parallel()
	const devices, windows, points = 6, 48, 2400
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		return simulateShape(seed, func(*sim.World) shape { return shape{nodes: 9, groups: 1, windows: windows, filePoints: points} }, func(r *rig) {
			start, window := sim.Epoch.Add(-history).UnixNano(), int64(history/windows)
			var builder batch.Builder
			for d := range devices {
				times, values := make([]int64, points), make([]float64, points)
				for i := range times {
					times[i], values[i] = start+int64(i)*int64(history/points), r.World.Rand.Float64()
				}
				builder.AddColumn(device(d), "power", times, values, 0)
			}
			r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Writer.Write(ctx, builder.Split(1))
				return errors.Join(err, n.Leaders.Seal(ctx))
			}))
			r.Sleep(time.Minute)
			r.Await(recoveryLimit, r.settled)
			for _, id := range r.spareHolders() {
				r.Machines[id-1].Retire()
			}
			r.Sleep(2 * time.Second)

			gateway := r.Any()
			scope := func(start, end int64) chart.Scope {
				return chart.Scope{Selectors: []string{anySeries}, Start: start, End: end, Timeout: 1500 * time.Millisecond}
			}
			named := func(err error) []cluster.Gap {
				if !cluster.Is(err, cluster.Unavailable) {
					r.Must(errors.Join(errors.New("a request for lost ranges was not unavailable"), err))
				}
				return cluster.AsError(err).Unreachable
			}
			covers := func(gaps []cluster.Gap, series string, at int64) bool {
				return slices.ContainsFunc(gaps, func(g cluster.Gap) bool {
					return (g.Series == series || g.Series == anySeries) && g.Start <= at && at < g.End
				})
			}
			all := scope(start, sim.Epoch.UnixNano())
			_, _, err := r.chart(gateway, chart.Request{Scope: all, Method: chart.LTTB, Points: 200})
			lost := named(err)
			exported := named(r.on(gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
				return n.Query.Export(ctx, &all, func(string) error { return nil }, collect(new([]chart.Line)))
			}))
			for _, g := range lost {
				if !covers(exported, g.Series, g.Start) {
					r.World.Failf("the export omits %+v", g)
				}
			}

			// What can be read between two ranges that cannot.
			slices.SortFunc(lost, func(a, b cluster.Gap) int { return int((a.Start - b.Start) / window) })
			first := lost[0]
			second := slices.IndexFunc(lost, func(g cluster.Gap) bool { return g.Series == first.Series && g.Start > first.End+window/2 })
			if second < 0 {
				r.Must(errors.New("no series has two lost ranges"))
			}
			between := scope(first.End, lost[second].Start)
			_, _, err = r.chart(gateway, chart.Request{Scope: between, Method: chart.LTTB, Points: 200, Neighbours: true})
			if sides := named(err); !covers(sides, first.Series, between.Start-1) || !covers(sides, first.Series, between.End) {
				r.World.Failf("with both neighbours of %+v lost, the error names %+v", between, sides)
			}
		})
	})
}

// All copies of a series' first two slices are ruined, on different nodes or the same. A chart that stops at the first must not
// pass the second for sound, however long a read takes. Once anything has read the second, that is unreachable too.
func TestAnErrorNamesWhatNothingHasRead(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{0, 3 * time.Second} {
		for _, apart := range []bool{true, false} {
			namesUnreadDamage(t, latency, apart)
		}
	}
}

// namesUnreadDamage ruins two of four windows, and has each read take so much longer.
func namesUnreadDamage(t *testing.T, latency time.Duration, apart bool) {
	const points, windows = 1200, 4
	size := shape{nodes: 6, groups: 1, windows: windows, filePoints: points}
	result := simulateShape(1, func(*sim.World) shape { return size }, func(r *rig) {
		window := int64(history / windows)
		start := sim.Epoch.Add(-history).UnixNano()
		if apart {
			start -= window // the first slice is the last of its span
		}
		var builder batch.Builder
		times, values := make([]int64, points), make([]float64, points)
		for i := range times {
			times[i], values[i] = start+int64(i)*int64(history/points), r.World.Rand.Float64()
		}
		builder.AddColumn(device(0), "power", times, values, 0)
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
			if _, err := n.Writer.Write(ctx, builder.Split(1)); err != nil {
				return err
			}
			return n.Leaders.Seal(ctx)
		}))
		r.Sleep(75 * time.Second)
		list, _ := r.nodes[r.Machines[r.topology().Groups[0].Replicas[0]-1].Process].Home.LocalFiles(0, math.MaxUint64)
		for _, f := range list.Files {
			for _, id := range f.Ref.Holders {
				if f.Last < start+2*window {
					file, err := r.Machines[id-1].Disk.Mount(r.World.Main()).Open(fmt.Sprintf("/data/slices/%v-%x.slice", f.Ref.ID, f.Ref.Checksum))
					r.Must(err)
					_, err = file.WriteAt(make([]byte, f.Ref.Size), 0)
					r.Must(err)
				}
			}
		}
		for _, m := range r.Machines {
			m.Disk.Reads.Evicting = true
			m.Disk.Reads.Latency += latency
		}
		ask := func(from, to int64) (unreachable, unchecked []cluster.Gap) {
			scope := chart.Scope{Selectors: []string{anySeries}, Start: from, End: to}
			_, _, err := r.chart(r.Any(), chart.Request{Scope: scope, Method: chart.LTTB, Points: 20})
			if !cluster.Is(err, cluster.Unavailable) {
				r.Must(fmt.Errorf("a chart of ruined slices gave %w", err))
			}
			unreachable, unchecked = cluster.AsError(err).Unreachable, scope.Unchecked(cluster.AsError(err))
			for _, at := range times {
				covers := func(g cluster.Gap) bool { return g.Start <= at && at < g.End }
				if from <= at && at < to && !slices.ContainsFunc(slices.Concat(unreachable, unchecked), covers) {
					r.World.Failf("with reads of %v, neither %v nor %v has the point at %d", latency, unreachable, unchecked, at)
				}
			}
			return unreachable, unchecked
		}
		want := func(what string, gaps []cluster.Gap, want []int64) {
			among := times
			if latency > 0 { // sound ranges may time out too
				among = want
			}
			named := slices.DeleteFunc(slices.Clone(among), func(at int64) bool {
				return !slices.ContainsFunc(gaps, func(g cluster.Gap) bool { return g.Series != anySeries && g.Start <= at && at < g.End })
			})
			if !slices.Equal(named, want) {
				r.World.Failf("with reads of %v, %s is %v, want the points from %d to %d", latency, what, gaps, want[0], want[len(want)-1])
			}
		}
		const each = points / windows
		unreachable, unchecked := ask(times[1], sim.Epoch.UnixNano())
		want("what the first error names", slices.Concat(unreachable, unchecked), times[1:])
		known := times[1 : 2*each]
		if second := start + window*3/2; !slices.ContainsFunc(unreachable, func(g cluster.Gap) bool { return g.Start <= second && second < g.End }) {
			known = times[1:each]
		}
		want("what it calls unreachable", unreachable, known)
		unreachable, _ = ask(times[each], sim.Epoch.UnixNano())
		want("what is unreachable of the rest", unreachable, times[each:2*each])
		if latency > 0 && !apart { // their one set of disks has stalled, so no read has ended
			ask(times[1], sim.Epoch.UnixNano())
			for _, m := range r.Machines {
				m.Disk.Reads.Latency -= latency
			}
			r.Sleep(time.Minute)
			ask(times[each], sim.Epoch.UnixNano())
		}
		unreachable, _ = ask(times[1], sim.Epoch.UnixNano())
		want("what is unreachable once both have been read", unreachable, times[1:2*each])
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// One control voter is dead. Two others were down too, and are back on empty disks, so the group waits for the first.
func TestAnErrorNamesOnlyTheNodesThatAreStillDown(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return simulate(seed, []int{6}, func(r *rig) {
			voters := r.topology().Control.Replicas
			asked := r.Machines[voters[3]-1]
			cover := func() error { return r.write(asked, r.newPoints()) }
			for _, id := range voters[:3] {
				r.Machines[id-1].Kill()
			}
			if cover() == nil {
				r.World.Failf("a write succeeded without the control group")
			}
			for _, id := range voters[1:3] {
				putBack(r.Machines[id-1], r.World.NewDisk())
			}
			r.Sleep(time.Second)
			err := r.on(asked, time.Second, func(ctx context.Context, n *node.Node) error { _, err := n.Control.ReadCut(ctx); return err })
			dead := member(voters[0]).Name
			if err == nil || !strings.Contains(err.Error(), "waiting for "+dead+", which") {
				r.World.Failf("with only %s down: %v", dead, err)
			}
			if first := r.statusOn(asked).Problems[0]; !strings.Contains(first, "override "+dead+" --accept") {
				r.World.Failf("with only %s down, the status says %q", dead, first)
			}
		})
	})
}
