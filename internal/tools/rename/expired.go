package rename

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// What would stop a rename before some points expire stops it afterwards too. A spared value counts as the point that it was.

// moveOfSpared returns a Move with no points and no To, which spans all that its series is known to have lost.
func moveOfSpared(v client.Spared) *Move {
	m := &Move{From: v.Series, First: v.T, Last: v.T}
	if v.First != nil {
		m.First = min(*v.First, v.T)
	}
	switch {
	case v.Text != nil:
		m.value = &point{t: v.T, text: *v.Text}
	case v.V != nil:
		m.value = &point{t: v.T, bits: math.Float64bits(*v.V)}
	}
	return m
}

// withSpared tells each span the spared value of its old series.
func withSpared(spans, spared []*Move) []*Move {
	byName := map[series.Series]*Move{}
	for _, m := range spared {
		byName[keyOf(m.From)] = m
	}
	for _, m := range spans {
		m.spared = byName[keyOf(m.From)]
	}
	return spans
}

// differs reports whether a spared value and another point are known to conflict.
func (m *Move) differs(other *point) bool {
	return m.value != nil && other != nil && other.t == m.Last && *other != *m.value
}

// checkExpired is checkTargets for the spared values of the old series and of the new.
func (c *Change) checkExpired(ctx context.Context, in *client.Client, spans, spared []*Move) error {
	if !c.Markers {
		return nil
	}
	err := eachPointAt(ctx, in, OfPoints(spared), func(m *Move, has *point) error {
		if m.differs(has) {
			return m.conflictAt(m.Last)
		}
		return nil
	})
	if err != nil {
		return err
	}
	spanOf := map[series.Series]*Move{} // by the new series
	for _, m := range slices.Concat(withSpared(spared, spared), spans) {
		spanOf[keyOf(m.To)] = m
	}
	present, err := sparedOfTargets(ctx, in, spanOf)
	if err != nil {
		return err
	}
	return eachPointAt(ctx, in, present, func(has *Move, gets *point) error {
		span := spanOf[keyOf(has.From)]
		own := span.spared
		isShared := gets != nil || own != nil && own.Last == has.Last
		switch {
		case has.differs(gets) || own != nil && has.differs(own.value):
			return span.conflictAt(has.Last)
		case c.Fresh && !c.Merge && !isShared && has.First <= span.Last && has.Last >= span.First:
			return span.mingledAt(has.Last)
		}
		return nil
	})
}

// sparedOfTargets returns the values that some new series have spared, each as a Move back to its old series.
func sparedOfTargets(ctx context.Context, in *client.Client, byTarget map[series.Series]*Move) (present []*Move, _ error) {
	devices := map[series.Device]bool{}
	for target := range byTarget {
		devices[target.Device] = true
	}
	values, err := sparedOn(ctx, in, slices.Sorted(maps.Keys(devices)))
	for _, v := range values {
		if m := byTarget[keyOf(v.Series)]; m != nil {
			back := moveOfSpared(v)
			back.To, present = m.From, append(present, back)
		}
	}
	return present, err
}

// sparedOn returns the spared values of some devices.
func sparedOn(ctx context.Context, in *client.Client, devices []series.Device) (all []client.Spared, _ error) {
	for some := range slices.Chunk(devices, stepSeries) {
		pick := client.SparedMove{Selectors: []string{anySeries}}
		for _, device := range some {
			pick.Devices = append(pick.Devices, maps.Collect(series.Labels(device)))
		}
		values, err := in.ListSpared(ctx, pick)
		if err != nil {
			return nil, err
		}
		all = append(all, values...)
	}
	return all, nil
}

// eachPointAt visits the Moves of some spared values, each with the point that its To has at the value's time, if any.
func eachPointAt(ctx context.Context, in *client.Client, values []*Move, visit func(*Move, *point) error) error {
	for some := range slices.Chunk(values, stepSeries) {
		var names []client.Series
		for _, m := range OfPoints(some) {
			names = append(names, m.To)
		}
		extents := map[series.Series]*Move{}
		if first, last := extent(some); len(names) > 0 {
			err := eachExtent(ctx, in, exactly(names, first, last), func(has *Move) error {
				extents[keyOf(has.From)] = has
				return nil
			})
			if err != nil {
				return err
			}
		}
		for _, m := range some {
			var found *point
			var err error
			if has := extents[keyOf(m.To)]; m.IsOfMarkers() || has != nil && has.First <= m.Last && m.Last <= has.Last {
				found, err = pointAt(ctx, in, m.To, m.Last)
			}
			if err == nil {
				err = visit(m, found)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// pointAt returns nil if a series has none at that time.
func pointAt(ctx context.Context, in *client.Client, name client.Series, t int64) (*point, error) {
	export, err := in.Export(ctx, exactly([]client.Series{name}, t, t))
	if err != nil {
		return nil, err
	}
	defer export.Close()
	if p, err := (&cursor{from: export}).seek(t); err != nil || p.t == t {
		return &p, err
	}
	return nil, nil //nolint:nilnil // none is no error
}
