package promises

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/sim"
)

// Each device has a line in each slot of 260 days. The widest span of days then has two leaves of each field.
const mixedDevices, mixedSlots, mixedStep = 3, 260 * 8, oneDay / 8

// A row needs eight fields, even if b and rare are missing.
var mixedFields = []string{"a", "b", "c", "count", "d", "flag", "mode", "rare", "smooth", "wide"}

// mixedLines sends lines that have every kind of value, and knows what the cluster should have.
type mixedLines struct {
	*rig
	model    unexpiring
	keptFrom int64 // retention has passed the earlier times
	deletes  int
}

func newMixedLines(r *rig) *mixedLines {
	return &mixedLines{rig: r, model: unexpiring{}, keptFrom: math.MinInt64}
}

func mixedSlot(i int) int64 { return sim.Epoch.Add(time.Duration(i-mixedSlots) * mixedStep).UnixNano() }

// mixedTime is jittered. On the last device it also differs from field to field.
func mixedTime(d, field, slot int) int64 {
	if d < mixedDevices-1 {
		field = 0
	}
	return mixedSlot(slot) + int64(uint64(slot*64+d*16+field+1)*0x9e3779b97f4a7c15>>40)
}

// draw returns a new value for a field, or no series if the line lacks it.
func (m *mixedLines) draw(of series.Series, slot int) (series.Series, string) {
	w := m.World
	number := func(v float64) (series.Series, string) { return of, fmt.Sprint(v) }
	switch roll := w.Rand.IntN(20); {
	case of.Name == "mode", of.Name == "flag" && roll < 2:
		return of.Text(), []string{"", "RUN", "stopped by the grid", fmt.Sprint("alarm number ", roll)}[w.Rand.IntN(4)]
	case of.Name == "flag" && roll < 5:
		return of.Stale(), "0"
	case of.Name == "flag":
		return number(float64(roll % 2))
	case of.Name == "count":
		return number(float64(slot*20 + roll))
	case of.Name == "smooth":
		return number(3 + math.Sin(float64(slot)/500))
	case of.Name == "wide":
		return number([]float64{-1e308, 1e308, 5e-324, 1 << 62, 0.1, 7}[min(roll, 5)])
	case of.Name == "rare" && roll > 0, of.Name == "b" && roll == 0:
		return series.Series{}, ""
	}
	return number(float64(w.Rand.IntN(2000)-1000) / 100)
}

func typeOfMixed(of series.Series) series.Type {
	if of.Name == "count" {
		return series.Integer
	}
	return series.Float
}

func kindsOf(of series.Series) []series.Series { return []series.Series{of, of.Text(), of.Stale()} }

// post sends the lines [from, to) in one request, less the fields that are stored.
func (m *mixedLines) post(from, to int) {
	var b batch.Builder
	for d := range mixedDevices {
		for slot := from; slot < min(to, mixedSlots); slot++ {
			for field, name := range mixedFields {
				of, t := series.Series{Name: name, Device: device(d)}, mixedTime(d, field, slot)
				stored := slices.ContainsFunc(kindsOf(of), func(kind series.Series) bool { _, has := m.model[kind][t]; return has })
				kind, value := m.draw(of, slot)
				if stored || kind.Name == "" {
					continue
				}
				m.model.add(reading{kind, t, value})
				if series.IsText(kind.Name) {
					b.AddText(kind, []int64{t}, []string{value}, 0)
					continue
				}
				v, err := strconv.ParseFloat(value, 64)
				m.Must(err)
				b.AddTyped(kind, typeOfMixed(kind), []int64{t}, []float64{v}, 0)
			}
		}
	}
	m.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.SplitBy(n.Control.WriteHomes()))
		return err
	})
}

// load leaves some slots free for late lines.
func (m *mixedLines) load() {
	for from := 0; from < mixedSlots; {
		to := from + 1 + m.World.Rand.IntN(400)
		m.post(from, to)
		from = to + m.World.Rand.IntN(40)
	}
}

// trickle sends small requests, which stay in the heads as rows.
func (m *mixedLines) trickle(from int) {
	for _, lines := range []int{1, 1, 2, 1, 3, 1, 1} {
		m.post(from, from+lines)
		from += lines
	}
}

// deleteSome deletes some slots of the series that a selector and a function both pick, and returns the first.
func (m *mixedLines) deleteSome(selector string, picks func(series.Series) bool) (from int) {
	from = m.World.Rand.IntN(mixedSlots)
	to := from + 16<<m.World.Rand.IntN(6)
	m.deletes++
	d := chart.Deletion{Selectors: []string{selector}, Start: mixedSlot(from), End: mixedSlot(to), ID: fmt.Sprint(m.deletes)}
	_, err := m.deleteVia(m.Any(), d)
	m.Must(err)
	for of, points := range m.model {
		maps.DeleteFunc(points, func(t int64, _ string) bool { return picks(of) && d.Start <= t && t < d.End })
	}
	return from
}

// replaceSome gives the field whose clock the others follow a point in every other slot of a range.
func (m *mixedLines) replaceSome() {
	w := m.World
	d, from := w.Rand.IntN(mixedDevices), w.Rand.IntN(mixedSlots)
	row := chart.Line{Series: series.Series{Name: mixedFields[0], Device: device(d)}}
	for slot, to := from, min(mixedSlots, from+1<<w.Rand.IntN(10)); slot < to; slot += 2 {
		row.T, row.V = append(row.T, mixedTime(d, 0, slot)), append(row.V, float64(slot))
	}
	m.surely(func(ctx context.Context, n *node.Node) error {
		_, err := n.Replace(ctx, &chart.Replacement{Next: eachRow([]chart.Line{row})}, 1<<20)
		return err
	})
	maps.DeleteFunc(m.model[row.Series], func(t int64, _ string) bool { return row.T[0] <= t && t <= row.T[len(row.T)-1] })
	for i, t := range row.T {
		m.model.add(reading{row.Series, t, fmt.Sprint(row.V[i])})
	}
}

// Expect and Emit make it a chart.TextSink.
func (unexpiring) Expect(_, _ bool) {}

func (u unexpiring) Emit(of series.Series, t []int64, all []string) error {
	for i := range t {
		u.add(reading{of, t[i], strings.Clone(all[i])})
	}
	return nil
}

// within returns a copy of the points in [start, end).
func (u unexpiring) within(start, end int64) unexpiring {
	some := unexpiring{}
	for of, points := range u {
		for t, value := range points {
			if start <= t && t < end {
				some.add(reading{of, t, value})
			}
		}
	}
	return some
}

// export returns all that is stored, with the stale markers.
func (m *mixedLines) export() (unexpiring, error) {
	got := unexpiring{}
	return got, m.on(m.Any(), time.Minute, func(ctx context.Context, n *node.Node) error {
		export := func(kinds series.Kinds) error {
			scope := &chart.Scope{Start: math.MinInt64, End: math.MaxInt64, Kinds: kinds, Text: got, Timeout: requestLimit}
			return n.Query.Export(ctx, scope, func(string) error { return nil }, func(of series.Series, t []int64, v []float64) error {
				for i := range t {
					got.add(reading{of, t[i], strconv.FormatFloat(v[i], 'g', -1, 64)})
				}
				return nil
			})
		}
		return cmp.Or(export(series.NumbersAndText), export(series.OnlyStale))
	})
}

// wantedStates is unexpiring.states for a model with stale markers and many points.
func (m *mixedLines) wantedStates(start, end int64) (lines []string) {
	for _, of := range m.model.names() {
		if series.IsStale(of.Name) {
			continue
		}
		var edges []int64
		for _, kind := range kindsOf(of.Numbers()) {
			edges = append(edges, m.model.times(kind)...)
		}
		slices.Sort(edges)
		edges = append(edges, math.MaxInt64)
		for i := 0; i < len(edges)-1; {
			from := edges[i]
			value, holds := m.model[of][from]
			for i++; i < len(edges)-1; i++ {
				if next, still := m.model[of][edges[i]]; next != value || still != holds {
					break
				}
			}
			if holds && max(from, start) < min(edges[i], end) {
				lines = append(lines, stateLine(of, max(from, start), min(edges[i], end), value))
			}
		}
	}
	return lines
}

// check fails the run unless every point, and the states of some range, are the model's.
func (m *mixedLines) check(after string) {
	var got unexpiring
	m.Await(recoveryLimit, func() (err error) { got, err = m.export(); return err })
	want := m.model.within(m.keptFrom, math.MaxInt64)
	for _, of := range slices.Concat(got.names(), want.names()) {
		if !maps.Equal(got[of], want[of]) {
			m.World.Failf("after %s: %v", after, sameLines("the points", got.lines(of), want.lines(of)))
		}
	}
	start := max(m.keptFrom, mixedSlot(m.World.Rand.IntN(mixedSlots)))
	if m.keptFrom != math.MinInt64 { // so that the spared values show
		start = m.keptFrom
	}
	end := min(start+int64(10*oneDay), mixedSlot(mixedSlots))
	var states []string
	m.Await(recoveryLimit, func() (err error) { states, _, err = m.heldStates("", start, start, end); return err })
	if err := sameLines("the states", states, m.wantedStates(start, end)); err != nil {
		m.World.Failf("after %s: %v", after, err)
	}
}

func (u unexpiring) lines(of series.Series) (lines []string) {
	for _, t := range u.times(of) {
		lines = append(lines, pointLine(of, t, u[of][t]))
	}
	return lines
}
