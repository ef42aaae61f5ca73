package promises

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

const (
	requestLimit = 3 * time.Second
	bulkPoints   = 64
)

type point struct {
	key
	value float64
}

// newPoints makes up a request: live points, late ones, a bulk import, or rivals and replays of earlier points.
func (r *rig) newPoints() (points []point) {
	w, l := r.World, r.ledger
	add := func(k key, value float64) {
		if !slices.ContainsFunc(points, func(p point) bool { return p.key == k }) {
			points = append(points, point{k, value})
		}
	}
	value := func() float64 { return math.Round(w.Rand.NormFloat64()*1e6) / 100 }
	column := func(from, step time.Duration, count int) {
		s := l.series[w.Rand.IntN(len(l.series))]
		for i := range count {
			add(key{s, sim.Epoch.Add(from + time.Duration(i)*step).UnixNano()}, value())
		}
	}
	// Late times lie on a grid, so that they meet by chance too.
	late := func() time.Duration { return -w.Between(0, history).Truncate(time.Second) }
	switch kind := w.Rand.IntN(20); {
	case kind == 0:
		column(late(), time.Duration(1+w.Rand.IntN(20))*time.Second, bulkPoints+w.Rand.IntN(4*bulkPoints))
	case kind < 6 && len(l.slots) > 0:
		for range 1 + w.Rand.IntN(6) {
			reach := []int{20, len(l.slots)}[w.Rand.IntN(2)] // the newest may still be in flight
			s := l.slots[len(l.slots)-1-w.Rand.IntN(min(reach, len(l.slots)))]
			add(s.key, []float64{value(), s.offers[0].value}[w.Rand.IntN(2)])
		}
	default:
		for range 1 + w.Rand.IntN(4) {
			column([]time.Duration{late(), w.Now(), w.Now()}[w.Rand.IntN(3)], time.Second, 1+w.Rand.IntN(4))
		}
	}
	return points
}

// write sends one request through a node, and checks the answer.
func (r *rig) write(m *sim.Machine, points []point) error {
	var (
		l, began = r.ledger, r.World.Now()
		builder  batch.Builder
		writes   = map[string]*write{}
		slots    []*slot
	)
	for i, p := range points {
		if writes[p.series.Device] == nil {
			writes[p.series.Device] = &write{began: began}
			l.writes = append(l.writes, writes[p.series.Device])
		}
		slots = append(slots, l.offer(writes[p.series.Device], p.key, p.value))
		builder.AddColumn(p.series.Device, p.series.Name, []int64{p.t}, []float64{p.value}, i)
	}
	parts := builder.Split(r.modulus(m))
	var outcomes []batch.Outcome
	err := r.on(m, requestLimit, func(ctx context.Context, n *node.Node) (err error) {
		outcomes, err = n.Writer.Write(ctx, parts)
		return err
	})
	r.tally("writes", err)
	if err != nil {
		return err
	}
	for i, part := range parts {
		least, most := 0, 0
		for ordinal, index := range builder.Indexes(part) {
			s, value := slots[index], points[index].value
			switch {
			case slices.Contains(outcomes[i].TooOld, uint32(ordinal)):
				r.Counts["points too old"]++
				if !l.mayExpire(s) {
					r.World.Failf("%v was refused as too old", s)
				}
			case slices.Contains(outcomes[i].Conflicts, uint32(ordinal)):
				r.Counts["conflicts"]++
				l.conflicts(s, value)
			default:
				if s.visibleAt < began && !l.mayRecur(s) {
					least++
				}
				if s.onlyWriter(value) == nil {
					most++
				}
				l.holds(s, value, r.World.Now())
			}
		}
		r.Counts["replays"] += outcomes[i].Replays
		if outcomes[i].Replays < least || outcomes[i].Replays > most {
			r.World.Failf("a write counted %d replays, want %d to %d", outcomes[i].Replays, least, most)
		}
		if part.Points >= bulkPoints {
			r.Counts["bulk writes"]++
		}
	}
	return nil
}

// tally counts a request, and fails the run on an error that no fault excuses.
func (r *rig) tally(name string, err error) {
	switch {
	case err == nil:
		r.Counts[name]++
	case cluster.Is(err, cluster.Unavailable), cluster.Is(err, cluster.Overloaded):
		r.Counts[name+" that failed"]++
	default:
		r.World.Failf("%s: %s: %v", name, cluster.AsError(err).Code, err)
	}
}

// writeSome sends a new request, and often sends it again after a failure, as clients do.
func (r *rig) writeSome() {
	for points := r.newPoints(); r.write(r.Any(), points) != nil && r.World.Chance(0.6) && !r.stopping; {
		r.Sleep(r.World.Between(0, 200*time.Millisecond))
	}
}
