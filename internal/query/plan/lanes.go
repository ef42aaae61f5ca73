package plan

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// laneLabel tells apart the devices of a subquery's raw table, and otherwise the rows that share a time.
const laneLabel = "__lane__"

// series returns a table's values that are not null, and a series named mark, unless that is empty, which has every row.
// It adds each one's origin to a map, and reports whether rows had to be parted that are of no one device.
func (tb *Table) series(descending bool, mark string, origins map[series.Device]series.Device) (all []fold.Series, tangled bool) {
	type lane struct {
		text   string
		number int
	}
	names := slices.Clone(tb.Columns[1:])
	for i, c := range tb.Cells {
		if c.Strings != nil {
			names[i] += series.TextMark
		}
	}
	if mark != "" {
		names = append(names, mark)
	}
	first, used := map[lane]int{}, map[string]int{} // the place of each lane in all, and how many rows a text has had at this time
	for k, before := 0, int64(0); k < len(tb.T); k++ {
		row := k
		if descending {
			row = len(tb.T) - 1 - k
		}
		t, l := tb.T[row], lane{text: tb.text(row)}
		if tb.devices != nil {
			l.number = tb.devices[row]
		} else {
			if t != before {
				used = map[string]int{}
			}
			l.number, before = used[l.text], t
			used[l.text], tangled = l.number+1, tangled || l.number > 0
		}
		at, known := first[l]
		if !known {
			at, first[l] = len(all), len(all)
			device, origin := tb.device(row, l.number)
			origins[device] = origin
			for _, name := range names {
				all = append(all, fold.Series{Series: series.Series{Name: name, Device: device}})
			}
		}
		for i, c := range tb.Cells {
			if s := &all[at+i]; c.Text == nil && !math.IsNaN(c.V[row]-c.V[row]) {
				s.T, s.V = append(s.T, t), append(s.V, c.V[row])
			}
		}
		if s := &all[at+len(names)-1]; mark != "" {
			s.T, s.V = append(s.T, t), append(s.V, 1)
		}
	}
	return slices.DeleteFunc(all, func(s fold.Series) bool { return len(s.T) == 0 }), tangled
}

// text joins a row's columns of text.
func (tb *Table) text(row int) string {
	var text strings.Builder
	for _, c := range tb.Cells {
		if c.Text != nil {
			text.WriteString(c.Text[row] + "\xff")
		}
	}
	return text.String()
}

// device returns that of a lane, and its origin: the stored device of raw rows, and otherwise the labels that the rows show.
func (tb *Table) device(row, lane int) (device, origin series.Device) {
	labels := maps.Clone(tb.Tags)
	labels[series.MeasurementLabel] = tb.Name
	for i, c := range tb.Cells {
		if c.Text != nil {
			labels[tb.Columns[1+i]] = c.Text[row]
		}
	}
	if origin = series.NewDevice(labels); tb.origins != nil {
		origin = tb.origins[lane]
	}
	labels[laneLabel] = fmt.Sprintf("%08d%s", lane, tb.Tags[series.MeasurementLabel]) // so that lanes sort in order
	return series.NewDevice(labels), origin
}
