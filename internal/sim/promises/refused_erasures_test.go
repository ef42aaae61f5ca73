package promises

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	door "github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
)

func TestAReplacementThatErasesNothingKeepsNoPostOut(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		placed(t, 2, shape{nodes: 5, groups: 2}, func(r *rig) {
			gateway, other := r.Machines[0], r.Machines[1]
			var rows []chart.Line
			for i := range leftDevices {
				name := series.Series{Name: "power", Device: device(firstLeftDevice + i)}
				rows = append(rows, chart.Line{Series: name, T: []int64{secondOfHistory(0), secondOfHistory(9)}, V: []float64{1, 1}})
			}
			asked := &chart.Replacement{Next: eachRow(rows)}
			if withdrawn { // once a leader has begun
				left := false
				asked.Left = func() bool { return left }
				for _, m := range r.Machines {
					m.Net.OnCall = func(method string) { left = left || method == "home.Replace" }
				}
			} else {
				r.Must(r.on(other, time.Minute, func(ctx context.Context, n *node.Node) error {
					listing, err := n.Query.List(ctx, &chart.Scope{Selectors: []string{anySeries}, End: 1, Timeout: time.Second}, 1)
					if err == nil {
						asked.UnchangedSince = listing.Snapshot
					}
					return err
				}))
				r.postLeft(other, other.Process.Now(), "power", 1, true)
			}
			gateway.Isolate()
			before := gateway.Process.Now()
			err := r.on(other, time.Minute, func(ctx context.Context, n *node.Node) error {
				_, err := n.Replace(ctx, asked, 1<<20)
				return err
			})
			if err == nil || errors.Is(err, chart.ErrChanged) == withdrawn {
				r.World.Failf("the replacement got %v", err)
			}
			r.Network.Heal()
			r.Await(recoveryLimit, r.ready)
			r.postLeft(gateway, before, "power", 5, true)
		})
	}
}

func TestARefusedReplacementKeepsNoPostOutDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	placed(t, 1, shape{nodes: 5, groups: 2, release: cluster.OldestVersion}, func(r *rig) {
		gateway, other := r.Machines[0], r.Machines[1]
		name := series.Series{Name: "power", Device: device(firstLeftDevice)}
		asked := &chart.Replacement{Next: eachRow([]chart.Line{{Series: name, T: []int64{secondOfHistory(0), secondOfHistory(9)}, V: []float64{1, 1}}})}
		r.Must(r.on(other, time.Minute, func(ctx context.Context, n *node.Node) error {
			listing, err := n.Query.List(ctx, &chart.Scope{Selectors: []string{anySeries}, End: 1, Timeout: time.Second}, 1)
			if err == nil {
				asked.UnchangedSince = listing.Snapshot
			}
			return err
		}))
		r.postLeft(other, other.Process.Now(), "power", 1, true)
		gateway.Isolate()
		from := door.Sender{Arrived: gateway.Process.Now(), Left: always}
		err := r.on(other, time.Minute, func(ctx context.Context, n *node.Node) error {
			_, err := n.Replace(ctx, asked, 1<<20)
			return err
		})
		if !errors.Is(err, chart.ErrChanged) {
			r.World.Failf("the replacement got %v", err)
		}
		r.Network.Heal()
		r.Await(recoveryLimit, r.ready)
		var b batch.Builder
		b.AddColumn(name.Device, name.Name, []int64{secondOfHistory(5)}, []float64{7}, 0)
		r.Must(r.on(gateway, time.Minute, func(_ context.Context, n *node.Node) error {
			_, err := r.writeInLine(gateway, n, from, b.Split(1))
			return err
		}))
	})
}
