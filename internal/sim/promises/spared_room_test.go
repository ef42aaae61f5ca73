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

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

// A group of these clusters has room for about 450 spared values of the longest text.
const mostSparedText = 5 << 19

func withLittleRoom(t *testing.T, main func(*rig)) {
	t.Parallel()
	sim.Seeds(t, 1, func(seed uint64) sim.Result {
		size := shape{nodes: 3, groups: 12, windows: 1, window: spareStep}
		return simulateShape(seed&^growing, func(*sim.World) shape { return size }, main)
	})
}

// notes returns a point of the longest text for each of some fields of one device.
func notes(from, to, slot int) (all []reading) {
	for i := from; i < to; i++ {
		of := series.Series{Name: fmt.Sprint("note", i), Device: device(0)}.Text()
		all = append(all, reading{of, spareSlot(slot), fmt.Sprintf("%*d", spell.MaxBytes, 100*i+slot)})
	}
	return all
}

func (r *rig) largestIndex() (bytes int64) {
	for _, m := range r.Machines {
		bytes = max(bytes, r.nodes[m.Process].Home.IndexBytes())
	}
	return bytes
}

func (r *rig) saysNoRoom(want bool) func() error {
	return func() error {
		problems := r.problems(r.Any())
		if slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, "no room for their spared values") }) != want {
			return fmt.Errorf("the problems are %q", problems)
		}
		return nil
	}
}

func keepingFrom(slot int) []cluster.RetentionRule {
	return []cluster.RetentionRule{{KeepNanos: int64(time.Duration(spareSlots-slot)*spareStep + spareStep/2)}}
}

func TestSparedTextStaysInItsSlicesOnceTheIndexHasNoRoom(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		model := unexpiring{}
		store := func(all []reading) {
			for some := range slices.Chunk(all, 100) {
				r.send(some)
			}
			model.add(all...)
			r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
		}
		store([]reading{{series.Series{Name: "power", Device: device(0)}, spareSlot(spareSlots - 1), "1"}})
		store(notes(0, 1200, 1))
		store(notes(0, 1200, 5))
		r.Sleep(time.Minute)
		most := r.largestIndex() + mostSparedText + 1<<19
		staysSmallAndExact := func(from int) {
			for range 150 {
				if r.Sleep(time.Second); r.largestIndex() > most {
					r.World.Failf("the index has %d bytes, want at most %d", r.largestIndex(), most)
				}
			}
			start, end := spareSlot(from), spareSlot(spareSlots)
			got, _, err := r.heldStates("", start, start, end)
			r.Must(errors.Join(err, sameLines("the states", got, model.states(start, end))))
		}
		r.enforce(keepingFrom(3))
		staysSmallAndExact(3)
		r.Must(r.saysNoRoom(true)())
		r.enforce(keepingFrom(7)) // each logged value gives way to another
		staysSmallAndExact(7)

		// A longer rule would erase the expired points, so it waits too.
		r.surely(func(ctx context.Context, n *node.Node) error {
			return n.Control.Edit(ctx, func(t *cluster.Topology) error { t.Retention = nil; return nil })
		})
		staysSmallAndExact(7)

		var unwanted []series.Series
		for _, p := range notes(100, 1200, 0) {
			unwanted = append(unwanted, p.of.Numbers())
			delete(model, p.of)
		}
		r.deleteAll(chart.Deletion{Exact: unwanted, Start: math.MinInt64, End: spareSlot(7)})
		r.Await(recoveryLimit, r.saysNoRoom(false))
		r.enforce(nil)
		staysSmallAndExact(7)
	})
}

// purgesNotes lets two points of each of so many series expire in turn, and waits for their slices to go.
func (r *rig) purgesNotes(count int) error {
	r.send([]reading{{series.Series{Name: "power", Device: device(0)}, spareSlot(spareSlots - 1), "1"}})
	for some := range slices.Chunk(append(notes(0, count, 1), notes(0, count, 5)...), 100) {
		r.send(some)
	}
	r.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	r.enforce(keepingFrom(3))
	r.Sleep(time.Minute)
	r.enforce(keepingFrom(7))
	for end := r.World.Now() + 10*time.Minute; r.World.Now() < end; r.Sleep(10 * time.Second) {
		var sum *leaders.Summary
		r.surely(func(ctx context.Context, n *node.Node) (err error) {
			sum, err = n.Leaders.Summary(ctx, r.topology().Homes().Of(device(0)))
			return err
		})
		if sum.SealedPoints <= 1 {
			return nil
		}
	}
	return errors.New("slices still have expired points")
}

func TestSparedTextThatFitsFreesItsSlicesAgainAndAgain(t *testing.T) {
	withLittleRoom(t, func(r *rig) { r.Must(r.purgesNotes(400)) })
}

func TestSparedTextThatDoesNotFitFreesItsSlices(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		knownbug.Expect(t, "spared_text_fills_memory", r.purgesNotes(600), "slices still have expired points")
	})
}

func TestSparedTextFromElsewhereIsRefusedOnceTheIndexHasNoRoom(t *testing.T) {
	withLittleRoom(t, func(r *rig) {
		r.send([]reading{{series.Series{Name: "power", Device: device(0)}, spareSlot(spareSlots - 1), "1"}})
		r.enforce(keepingFrom(3))
		for from := 0; from < 4000; from += 200 {
			var entry state.Bestow
			for _, p := range notes(from, from+200, 1) {
				entry.Values = append(entry.Values, retention.Spared{Series: p.of, Value: retention.Value{Has: true, T: p.t, V: spell.Code(p.value), Text: p.value}})
			}
			err := r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Bestow(ctx, entry, nil) })
			if cluster.Is(err, cluster.BadRequest) && strings.Contains(err.Error(), "raise --memory") && from > 1000 {
				return
			}
			r.Must(err)
		}
		r.World.Failf("the index has taken %d bytes", r.largestIndex())
	})
}
