package promises

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/sim/derived"
)

const heldDevices = `{turbine=~"held."}`

// Held values are those of their snapshot's numbers, text and stored holds, whatever comes late, or is deleted, moved or offloaded.
func TestHeldValuesUnderFaults(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		bits    uint64
		offload bool
	}{{"splits", growing, false}, {"transfers", shuffling, false}, {"offloading", 0, true}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			const quick = 3
			totals := sim.Seeds(t, quick, func(seed uint64) sim.Result {
				return simulate(seed|c.bits, []int{1, 3, 4, 5}, func(r *rig) { r.tormentHeldValues(c.offload) })
			})
			for _, name := range []string{"held values checked", "held values checked under older holds"} {
				if totals["seeds"] >= quick && totals[name] == 0 {
					t.Errorf("the simulation no longer reaches any %s", name)
				}
			}
		})
	}
}

func (r *rig) tormentHeldValues(offload bool) {
	w, op := r.World, operator{rig: r}
	r.every(600*time.Millisecond, r.changeHeldField)
	r.every(4*time.Second, r.changeHold)
	r.every(time.Second, func() { _ = r.checkHeldValues(w.Between(0, 2*time.Second)) })
	if offload {
		r.tormentOffloading()
	} else {
		r.every(3*time.Second, op.disturb)
		r.Torment(sim.Plan{For: 12 * time.Second, Moments: moments})
		r.stopClients()
	}
	op.awaitRecovery()
	check := func() { r.Await(recoveryLimit, func() error { return r.checkHeldValues(0) }) }
	if check(); offload {
		r.inTheStoreAndBack(check)
	}
}

func (r *rig) someHeldField() string { return []string{"a", "b"}[r.World.Rand.IntN(2)] }

// changeHeldField writes or deletes some numbers or text, at so few times that they often meet.
func (r *rig) changeHeldField() {
	rng := r.World.Rand
	someTime := func() int64 { return sim.Epoch.UnixNano() - rng.Int64N(120)*int64(time.Second) }
	name := series.Series{Name: r.someHeldField(), Device: series.NewDevice(map[string]string{"turbine": fmt.Sprint("held", rng.IntN(2))})}
	var b batch.Builder
	for range 1 + rng.IntN(6) {
		if t := []int64{someTime()}; rng.IntN(3) == 0 {
			b.AddText(name, t, derived.Words[rng.IntN(len(derived.Words)):][:1], 0)
		} else {
			b.AddTyped(name, series.Float, t, []float64{float64(rng.IntN(4))}, 0)
		}
	}
	deletion := &chart.Deletion{Exact: []series.Series{name.Text()}, Start: someTime()}
	deletion.End = deletion.Start + int64(20*time.Second)
	deletes := rng.IntN(8) == 0
	_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		if deletes {
			_, err = n.Leaders.Delete(ctx, deletion, nil)
		} else {
			_, err = n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		}
		return err
	})
}

func (r *rig) changeHold() {
	hold := []string{"", "forever", "1s", "2500ms", "9s"}[r.World.Rand.IntN(5)]
	changes := admin.FieldChanges{Fields: []admin.FieldChange{{Name: r.someHeldField(), Hold: &hold}}, Yes: true}
	_ = r.on(r.Any(), requestLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.ChangeFields(ctx, changes)
		return err
	})
}

// rawLines is the points of an export, with codes for its text.
type rawLines []chart.Line

func (*rawLines) Expect(_, _ bool) {}

func (r *rawLines) Emit(s series.Series, t []int64, all []string) error {
	codes := make([]float64, len(all))
	for i, word := range all {
		codes[i] = spell.Code(word)
	}
	return r.add(s, t, codes)
}

func (r *rawLines) add(s series.Series, t []int64, v []float64) error {
	if len(*r) == 0 || (*r)[len(*r)-1].Series != s {
		*r = append(*r, chart.Line{Series: s})
	}
	last := &(*r)[len(*r)-1]
	last.T, last.V = append(last.T, t...), append(last.V, v...)
	return nil
}

// checkHeldValues reads the holds and points of a fresh snapshot, and after a pause checks some answers about it on any nodes.
func (r *rig) checkHeldValues(pause time.Duration) error {
	var raw rawLines
	var stored *chart.Fields
	err := r.on(r.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		scope := chart.Scope{Start: math.MinInt64, End: math.MaxInt64, Kinds: series.NumbersAndText, Timeout: requestLimit}
		if stored, err = n.Query.Fields(ctx, &scope); err != nil {
			return err
		}
		scope.Selectors, scope.Snapshot, scope.Text = []string{heldDevices}, stored.Snapshot, &raw
		return n.Query.Export(ctx, &scope, func(string) error { return nil }, raw.add)
	})
	r.Sleep(pause)
	for i := 0; i < 4 && err == nil; i++ {
		q, ok := derived.NewHeld(r.World.Rand, heldDevices, raw, &cluster.Metadata{Fields: stored.Fields})
		if !ok {
			break
		}
		err = r.on(r.Any(), 2*requestLimit, func(ctx context.Context, n *node.Node) error {
			got, err := q.Ask(ctx, n.Query, stored.Snapshot, requestLimit)
			if cluster.Is(err, cluster.BadRequest) || cluster.Is(err, cluster.OverBudget) {
				r.World.Failf("%+v was refused: %v", q, err)
			}
			if err != nil {
				return err
			}
			if err := q.Judge(got, raw); err != nil {
				r.World.Failf("%v", err)
			}
			r.Counts["held values checked"]++
			if field := q.Fields[0]; n.Control.Topology().Metadata.Field(field) != q.Metadata.Field(field) {
				r.Counts["held values checked under older holds"]++
			}
			return nil
		})
	}
	return err
}
