package source

import (
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sql/value"
)

// joiner makes rows of the points of a device.
type joiner struct {
	out        *Sink
	members    []Member // of the rows' columns
	uses       map[Member]*use
	labelNames []string // all that the table's devices may have
}

// use says what becomes of a field's points.
type use struct {
	places   []int // in a row
	makesRow bool
}

func newJoiner(t *Table, fields, columns []int, out *Sink) joiner {
	j := joiner{out: out, uses: map[Member]*use{}, labelNames: slices.Clone(series.SourceLabels)}
	for _, c := range fields {
		j.uses[t.Members[c]] = &use{makesRow: t.Required == nil || slices.Contains(t.Required, c)}
	}
	for place, c := range columns {
		m := t.Members[c]
		if j.members = append(j.members, m); m.IsField() {
			j.uses[m].places = append(j.uses[m].places, place)
		}
	}
	for _, m := range t.Members {
		if m.Role == Label {
			j.labelNames = append(j.labelNames, m.Name)
		}
	}
	return j
}

// join takes one item for each field.
func (j *joiner) join(labels map[string]string, fields []client.Points) error {
	type cursor struct {
		client.Points
		places []int
		at     int
	}
	var times []int64
	var cursors []cursor
	for _, points := range fields {
		u := j.uses[MemberOf(points.Series)]
		if u.makesRow {
			times = union(times, points.T)
		}
		if len(u.places) > 0 {
			cursors = append(cursors, cursor{Points: points, places: u.places})
		}
	}
	blank := make([]value.Value, len(j.members))
	var timePlaces []int
	for place, m := range j.members {
		if m.Role == Label {
			blank[place] = LabelValue(labels, m.Name)
		} else if !m.IsField() {
			timePlaces = append(timePlaces, place)
		}
	}
	for _, t := range times {
		row, err := j.out.Add()
		if err != nil {
			return err
		}
		copy(row, blank)
		for _, place := range timePlaces {
			if row[place] = value.NewInt(t); j.members[place].Role == Time {
				row[place] = TimeValue(t)
			}
		}
		for i := range cursors {
			c := &cursors[i]
			for c.at < len(c.T) && c.T[c.at] < t {
				c.at++
			}
			if c.at < len(c.T) && c.T[c.at] == t {
				if c.Text != nil {
					j.out.textBytes += len(c.Text[c.at])
				}
				for _, place := range c.places {
					row[place] = pointValue(&c.Points, c.at)
				}
			}
		}
	}
	return nil
}

func pointValue(p *client.Points, i int) value.Value {
	if p.Text != nil {
		return value.NewText(p.Text[i])
	}
	return value.NewFloat(p.V[i])
}

// union merges ascending times. It may return either list.
func union(a, b []int64) []int64 {
	if len(a) == 0 || slices.Equal(a, b) {
		return b
	}
	both := make([]int64, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		t := min(a[0], b[0])
		if both = append(both, t); a[0] == t {
			a = a[1:]
		}
		if b[0] == t {
			b = b[1:]
		}
	}
	return append(append(both, a...), b...)
}
