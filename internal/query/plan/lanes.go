package plan

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// laneLabel tells apart the devices of a subquery's raw table, and otherwise the rows that share a time.
const laneLabel = "__lane__"

var laneWords = regexp.MustCompile(`( and ` + laneLabel + `\b|` + laneLabel + `(="\d+",?| and )?)`)

// withoutLanes has the refusal of a fold name only the statement's own tags.
func withoutLanes(err error) error {
	if !cluster.Is(err, cluster.BadRequest) {
		return err
	}
	return cluster.Errorf(cluster.BadRequest, "%s", laneWords.ReplaceAllString(cluster.AsError(err).Message, ""))
}

// series returns a table's values that are not null, and a series named mark, unless that is empty, which has every row.
// It reports whether rows had to be parted that are of no one device.
func (tb *Table) series(descending bool, mark string) (all []fold.Series, tangled bool) {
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
			device := tb.device(row, l.number)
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

func (tb *Table) device(row, lane int) series.Device {
	labels := maps.Clone(tb.Tags)
	labels[series.MeasurementLabel], labels[laneLabel] = tb.Name, fmt.Sprintf("%08d", lane) // so that lanes sort in order
	if tb.origins != nil {                                                                  // the statement cannot see these, but a fold needs them to find series that take turns
		for name, value := range Tags(tb.origins[lane]) {
			labels[laneLabel+name] = value
		}
	}
	for i, c := range tb.Cells {
		if c.Text != nil {
			labels[tb.Columns[1+i]] = c.Text[row]
		}
	}
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
	return series.NewDevice(labels)
}
