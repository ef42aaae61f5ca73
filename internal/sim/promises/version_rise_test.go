package promises

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// riseAnswers returns the energy and the states of a field that was "Bad" for a while, and the snapshot of the first.
func riseAnswers(ctx context.Context, n *node.Node, token string) (answers, snapshot string, _ error) {
	scope := chart.Scope{Selectors: []string{"power"}, Start: secondOfHistory(0), End: secondOfHistory(20), Snapshot: token, Timeout: requestLimit, Kinds: series.OnlyNumbers}
	energy, err := n.Query.Aggregate(ctx, &chart.AggregateRequest{Scope: scope, Aggregation: chart.Aggregation{Functions: chart.SetOf(chart.Energy)}})
	if err != nil {
		return "", "", err
	}
	defer energy.Release()
	scope.Snapshot = energy.Snapshot
	states, err := n.Query.States(ctx, &chart.StatesRequest{Scope: scope})
	if err != nil {
		return "", "", err
	}
	defer states.Release()
	return fmt.Sprint(energy.Table, states.From, states.To), energy.Snapshot, nil
}

func TestARequestGoesByTheVersionOfItsSnapshot(t *testing.T) {
	t.Parallel()
	for _, release := range []cluster.Version{cluster.Version6, cluster.Version7} {
		sim.Seeds(t, 2, func(seed uint64) sim.Result {
			size := func(*sim.World) shape {
				return shape{nodes: 3, groups: 1, windows: 1, release: release, floorDelay: time.Minute}
			}
			return simulateShape(seed&^growing, size, askAcrossARise)
		})
	}
}

func askAcrossARise(r *rig) {
	var b batch.Builder
	b.AddColumn(device(0), "power", []int64{secondOfHistory(0), secondOfHistory(1), secondOfHistory(11), secondOfHistory(12)}, []float64{9, 9, 9, 9}, 0)
	b.AddText(series.Series{Name: "power", Device: device(0)}, []int64{secondOfHistory(2)}, []string{"Bad"}, 0)
	r.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
	r.upgradeAllUnderHold()
	ask := func(m *sim.Machine, token string) (answers, snapshot string) {
		r.Must(r.on(m, 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
			answers, snapshot, err = riseAnswers(ctx, n, token)
			return err
		}))
		return answers, snapshot
	}
	edit := func(hold bool) {
		r.Must(r.on(r.Machines[0], requestLimit, func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error {
				t.HoldVersion = hold
				return nil
			})
		}))
	}
	sound, absent := r.Machines[0], r.Machines[2]
	before, token := ask(sound, "")
	absent.Process.Pause()
	edit(false)
	r.Await(recoveryLimit, func() error {
		if !r.nodes[sound.Process].Control.Topology().Has(cluster.NewestVersion) {
			return errors.New("the version has not risen")
		}
		return nil
	})
	after, _ := ask(sound, "")
	absent.Process.Resume()
	if got, _ := ask(absent, ""); got != after {
		r.World.Failf("the node that missed the rise answers %s, and another %s", got, after)
	}
	for _, m := range r.Machines {
		if got, _ := ask(m, token); got != before {
			r.World.Failf("one token gave %s, and after the rise %s", before, got)
		}
	}
}
