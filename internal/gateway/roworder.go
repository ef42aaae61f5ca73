package gateway

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// sortRows puts an empty row after any other of its series.
func sortRows(rows []chart.Row) {
	const fewRows = 256
	if len(rows) > fewRows {
		presort(rows)
	}
	slices.SortFunc(rows, func(a, b chart.Row) int {
		if order := series.Compare(a.Series, b.Series); order != 0 {
			return order
		}
		return int(b.To - a.To)
	})
}

// presort orders rows by field and device, if devices have several that lie together. It compares only those devices and the
// names, and then deals the rows out by name.
func presort(rows []chart.Row) {
	var firsts []int32 // of each device
	for i := range rows {
		if i == 0 || rows[i].Series.Device != rows[i-1].Series.Device {
			firsts = append(firsts, int32(i))
		}
	}
	if len(firsts) > len(rows)/2 {
		return
	}
	// A row's place is at first the number of its name, and a name's next place the number of its rows.
	var next []int32
	places, numbers := make([]int32, len(rows)), map[string]int32{}
	for i := range rows {
		name := series.Field(rows[i].Series.Name)
		number, known := numbers[name]
		if !known {
			if len(next) > len(rows)/8 {
				return
			}
			number, next = int32(len(next)), append(next, 0)
			numbers[name] = number
		}
		places[i] = number
		next[number]++
	}
	taken := int32(0)
	for _, name := range slices.Sorted(maps.Keys(numbers)) {
		next[numbers[name]], taken = taken, taken+next[numbers[name]]
	}
	slices.SortFunc(firsts, func(a, b int32) int {
		return series.Compare(series.Series{Device: rows[a].Series.Device}, series.Series{Device: rows[b].Series.Device})
	})
	for _, first := range firsts {
		for i := int(first); i < len(rows) && rows[i].Series.Device == rows[first].Series.Device; i++ {
			number := places[i]
			places[i] = next[number]
			next[number]++
		}
	}
	for i := range rows {
		for to := places[i]; int(to) != i; to = places[i] {
			rows[i], rows[to], places[i], places[to] = rows[to], rows[i], places[to], to
		}
	}
}
