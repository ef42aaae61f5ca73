package promises

import (
	"context"
	"errors"
	"slices"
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
