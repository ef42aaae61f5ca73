package promises

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// losing drives a cluster with retention beside a model that has none, and that notes which points the cluster has lost.
type losing struct {
	*sparing
	hidden unexpiring // the model's points that the cluster no longer shows
	lost   unexpiring // those, and the ones that were erased afterwards
	// Up to this time a field's expired points may be gone for good, so that none holds.
	doubted map[series.Series]int64
	spans   map[series.Series]retention.Spans // at the last check
	rough   bool                              // slices may have been out of reach, so spans may go by the bounds of runs
}

func newLosing(r *rig) *losing {
	return &losing{
		sparing: newSparing(r), hidden: unexpiring{}, lost: unexpiring{},
		doubted: map[series.Series]int64{}, spans: map[series.Series]retention.Spans{},
	}
}

func allKinds(field series.Series) []series.Series {
	return []series.Series{field.Numbers(), field.Text(), field.Stale()}
}

func (l *losing) isShown(of series.Series, t int64) bool {
	_, has := l.model[of][t]
	_, isHidden := l.hidden[of][t]
	return has && !isHidden
}

func (l *losing) isTooOld(of series.Series, t int64) bool {
	return t < spareSlot(l.keep[series.Field(of.Name)])
}

// isFree reports whether no kind of a field has ever had a point at a time.
func (l *losing) isFree(field series.Series, t int64) bool {
	return !slices.ContainsFunc(allKinds(field), func(of series.Series) bool { return l.model[of][t]+l.lost[of][t] != "" })
}

func (l *losing) doubt(field series.Series, upTo int64) {
	l.doubted[field.Numbers()] = max(l.doubted[field.Numbers()], upTo)
}

// expire follows each step. A device that has no point left may lose its values.
func (l *losing) expire() {
	lives := map[series.Device]bool{}
	for of, points := range l.model {
		for t, value := range points {
			if l.isTooOld(of, t) {
				l.hidden.add(reading{of, t, value})
				l.lost.add(reading{of, t, value})
			}
			lives[of.Device] = lives[of.Device] || l.isShown(of, t) && !series.IsStale(of.Name)
		}
	}
	for of, points := range l.hidden {
		for t := range points {
			if !lives[of.Device] {
				l.doubt(of, t)
			}
		}
	}
}

// erase takes a span from a series. If that meets a lost span, the points that were lost before it may have left no value.
func (l *losing) erase(of series.Series, first, last int64) {
	if lost := l.lost.times(of); len(lost) > 0 && lost[0] < first && first <= lost[len(lost)-1] {
		l.Counts["erasures of some lost points"]++
		l.doubt(of, first)
	}
	for _, points := range []map[int64]string{l.model[of], l.hidden[of]} {
		maps.DeleteFunc(points, func(t int64, _ string) bool { return first <= t && t <= last })
	}
}

// checkValues requires the model's states in the kept time. One may lack only if its point is doubted.
func (l *losing) checkValues() {
	var got []string
	from, end := l.keptFrom(), spareSlot(spareSlots)
	l.Await(recoveryLimit, func() (err error) { got, _, err = l.heldStates("", from, from, end); return err })
	without := unexpiring{}
	for of, points := range l.model {
		for t, value := range points {
			if t > l.doubted[of.Numbers()] || t >= from {
				without.add(reading{of, t, value})
			}
		}
	}
	var want []string
	for _, of := range l.model.names() {
		if series.IsStale(of.Name) {
			continue
		}
		all, sure := l.model.statesOf(of, from, end), without.statesOf(of, from, end)
		switch {
		case len(all) > 0 && !slices.Equal(all, sure) && !slices.Contains(got, all[0]):
			l.Counts["values that are gone for good"]++
			all = sure
		case len(l.hidden[of]) > 0 && len(all) > 0:
			l.Counts["series with expired points"]++
		}
		want = append(want, all...)
	}
	l.Must(sameLines("the states", got, want))
}

func (l *losing) checkSpans() {
	var records []retention.Lost
	l.surely(func(ctx context.Context, n *node.Node) (err error) {
		records, err = n.Leaders.ReadLost(ctx, nil, leaders.LostRequest{First: math.MinInt64, Last: math.MaxInt64})
		return err
	})
	spans := map[series.Series]retention.Spans{}
	for _, record := range records {
		if spans[record.Series] != nil || record.Unnamed() {
			l.World.Failf("a record is unnamed, or comes twice: %+v", record)
		}
		spans[record.Series] = record.Spans
	}
	all := slices.Concat(l.lost.names(), slices.SortedFunc(maps.Keys(spans), series.Compare))
	for _, of := range all {
		if err := l.judgeSpans(of, spans[of]); err != nil {
			l.World.Failf("%q %q has lost the slots %v, and has the spans %v: %v", of.Name, of.Device, slotsOf(l.lost.times(of)...), slotsOfSpans(spans[of]), err)
		}
	}
	l.spans = spans
}

func (l *losing) judgeSpans(of series.Series, spans retention.Spans) error {
	for _, t := range l.lost.times(of) {
		if l.Counts["lost points"]++; !spans.Meets(t, t) {
			return fmt.Errorf("they lack %v", slotsOf(t))
		}
	}
	for _, span := range spans {
		if !l.rough && (l.lost[of][span.First] == "" || l.lost[of][span.Last] == "") {
			return fmt.Errorf("%v does not begin and end at lost points", slotsOf(span.First, span.Last))
		}
	}
	for _, t := range l.model.times(of) {
		if l.isShown(of, t) && l.lost[of][t] == "" && spans.Meets(t, t) && !l.spans[of].Meets(t, t) {
			return fmt.Errorf("they have grown over the point at %v", slotsOf(t))
		}
	}
	return nil
}

func slotsOf(times ...int64) (slots []float64) {
	for _, t := range times {
		slots = append(slots, float64(t-spareSlot(0))/float64(spareStep))
	}
	return slots
}

func slotsOfSpans(spans retention.Spans) (slots [][]float64) {
	for _, span := range spans {
		slots = append(slots, slotsOf(span.First, span.Last))
	}
	return slots
}

func (l *losing) check() {
	l.expire()
	l.checkValues()
	l.checkSpans()
}

// setRule also works where a cut-off has gone back.
func (l *losing) setRule(field string, slot int) {
	l.Logf("%s keeps from slot %d", field, slot)
	l.sparing.setRule(field, slot)
	if l.rough {
		l.Await(recoveryLimit, func() error { return l.showsNoneBefore(field, slot) })
	}
	l.expire()
}

func (l *losing) pause() {
	if l.World.Chance(0.5) {
		l.surely(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
	}
	l.Sleep(l.World.Between(0, 8*time.Second))
}
