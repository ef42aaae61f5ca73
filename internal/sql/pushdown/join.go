package pushdown

import (
	"math"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/sql/source"
	"github.com/shardline/shardline/internal/sql/value"
)

// joiner makes rows of the answers, which have a series for each field and group.
type joiner struct {
	*groups
	requests []request
	columns  []int
	out      *source.Sink
	row      []value.Value
	rows     int

	slots   map[slot]int // numbers the series of a group
	sources [][]int      // the slots of each result
}

type slot struct {
	request int
	member  source.Member
}

// cursor stands at a window of a series, if there is one.
type cursor struct {
	*client.Windows
	at int
}

func (c *cursor) time() (t int64, ok bool) {
	if c.Windows == nil || c.at == len(c.T) {
		return 0, false
	}
	return c.T[c.at], true
}

func newJoiner(g *groups, columns []int, out *source.Sink) *joiner {
	j := &joiner{groups: g, requests: g.requests(), columns: columns, out: out, row: make([]value.Value, len(g.Columns())), slots: map[slot]int{}}
	for i, r := range j.requests {
		for _, field := range r.fields {
			j.slots[slot{i, g.table.Members[field]}] = len(j.slots)
		}
	}
	for _, r := range g.results {
		var slots []int
		for _, p := range r.points {
			i := slices.IndexFunc(j.requests, func(q request) bool {
				return q.where == p.where && slices.Contains(q.fields, p.field) && slices.Contains(q.functions, r.function)
			})
			slots = append(slots, j.slots[slot{i, g.table.Members[p.field]}])
		}
		j.sources = append(j.sources, slots)
	}
	return j
}

func (j *joiner) addPage(page []*client.Aggregates) error {
	type group struct {
		labels map[string]string
		series [][]*client.Windows // by slot
	}
	var all []group
	var key []byte
	places, names := map[string]int{}, j.namesOf(j.labels)
	for i, answer := range page {
		for k := range answer.Series {
			found := &answer.Series[k]
			n, wanted := j.slots[slot{i, source.MemberOf(found.Series)}]
			if !wanted {
				continue
			}
			key = key[:0]
			for _, name := range names {
				key = value.AppendKey(key, value.Text, value.NewText(found.Labels[name]))
			}
			at, known := places[string(key)]
			if !known {
				at, all = len(all), append(all, group{found.Labels, make([][]*client.Windows, len(j.slots))})
				places[string(key)] = at
			}
			all[at].series[n] = append(all[at].series[n], found)
		}
	}
	cursors := make([]cursor, len(j.slots))
	for _, g := range all {
		for n, found := range g.series {
			cursors[n] = cursor{Windows: mergeTexts(found)}
		}
		for i, name := range names {
			j.row[1+i] = source.LabelValue(g.labels, name)
		}
		if err := j.addWindows(cursors); err != nil {
			return err
		}
	}
	return j.out.Flush()
}

func (j *joiner) addWindows(cursors []cursor) error {
	for {
		next, found := int64(math.MaxInt64), false
		for i := range cursors {
			if t, ok := cursors[i].time(); ok {
				next, found = min(next, t), true
			}
		}
		if !found {
			return nil
		}
		if err := j.addRow(next, cursors); err != nil {
			return err
		}
		for i := range cursors {
			if t, ok := cursors[i].time(); ok && t == next {
				cursors[i].at++
			}
		}
	}
}

func (j *joiner) addRow(window int64, cursors []cursor) error {
	j.row[0] = source.TimeValue(window)
	for i := range j.results {
		r, v := &j.results[i], value.Null
		if r.function == client.Count {
			v = value.NewInt(0)
		}
		for _, n := range j.sources[i] {
			if t, ok := cursors[n].time(); ok && t == window {
				var err error
				if v, err = r.take(v, cursors[n]); err != nil {
					return err
				}
			}
		}
		j.row[1+len(j.labels)+i] = v
	}
	row, err := j.out.Add()
	for i := range row {
		row[i] = j.row[j.columns[i]]
	}
	j.rows++
	return err
}

// take returns the result of a window. For a time, it is the better of that and the one so far.
func (r *result) take(soFar value.Value, c cursor) (value.Value, error) {
	values, times := c.Column(r.function)
	switch {
	case r.function == client.Count:
		return value.NewInt(c.Count[c.at]), nil
	case r.time:
		t := value.NewInt(times[c.at])
		if r.of == value.Timestamptz {
			t = source.TimeValue(t.Int())
		}
		if !soFar.IsNull() && soFar.Int() < t.Int() == (r.function == client.First) {
			return soFar, nil
		}
		return t, nil
	case r.of == value.Text && r.function == client.First:
		return value.NewText(c.FirstText[c.at]), nil
	case r.of == value.Text:
		return value.NewText(c.LastText[c.at]), nil
	case math.IsNaN(values[c.at]):
		return value.Null, value.Errorf(value.NumericValueOutOfRange, "value out of range: overflow")
	}
	return value.NewFloat(values[c.at]), nil
}

// finish adds the row of a total that found no points.
func (j *joiner) finish() error {
	if !j.total || j.rows > 0 {
		return nil
	}
	return j.addRow(0, make([]cursor, len(j.slots)))
}
