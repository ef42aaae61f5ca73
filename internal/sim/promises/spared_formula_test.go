package promises

import (
	"context"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
)

// The devices differ only in modes that no longer hold, and that expire.
func TestAFormulaHoldsTheSameValueOnceItsInputsHaveExpired(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		const ran, stood, steady = 0, 1, 2
		s := newSparing(r)
		at := func(d int, field string, slot int, value string) reading {
			return reading{series.Series{Name: field, Device: device(d)}, spareSlot(slot), value}
		}
		mode := func(d, slot int, value string) reading {
			p := at(d, "mode", slot, value)
			p.of = p.of.Text()
			return p
		}
		all := []reading{
			mode(ran, 1, "running"), mode(ran, 3, "running"),
			mode(stood, 1, "stopped"), mode(stood, 3, "running"),
			mode(steady, 1, "running"),
		}
		for d := range 3 {
			all = append(all, at(d, "rated", 2, "9"), at(d, "power", 2, "4"), at(d, "flag", spareSlots-1, "1"))
		}
		r.send(all)
		r.wantHeadroomOf(device(ran), device(stood), device(steady))
		for _, field := range spareFields {
			s.setRule(field, 10)
		}
		r.wantHeadroomOf(device(ran), device(stood), device(steady))
	})
}

// wantHeadroomOf requires that just some devices hold one in the last slot.
func (r *rig) wantHeadroomOf(want ...series.Device) {
	scope := chart.Scope{
		Derived: []chart.Derived{headroom()}, Start: spareSlot(spareSlots - 1), End: spareSlot(spareSlots), Timeout: requestLimit,
	}
	r.surely(func(ctx context.Context, n *node.Node) error {
		states, err := n.Query.States(ctx, &chart.StatesRequest{Scope: scope})
		if err != nil {
			return err
		}
		defer states.Release()
		var got []series.Device
		for _, row := range states.Rows {
			if row.To > row.From {
				got = append(got, row.Series.Device)
			}
		}
		if !slices.Equal(got, want) {
			r.World.Failf("%q hold a headroom, want %q", got, want)
		}
		return nil
	})
}
