package render

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/client"
)

// AggregateCSV writes a row for each window of each series. As in a CSV of points, no name can become a formula.
func AggregateCSV(w io.Writer, a *client.Aggregates, functions []client.Function, zone *time.Location) error {
	out := csv.NewWriter(w)
	eachAggregateRow(a, functions, zone, func(cells []string) { _ = out.Write(cells) }) // Error reports it
	out.Flush()
	return out.Error()
}

// AggregateTable writes the same rows in aligned columns.
func AggregateTable(w io.Writer, a *client.Aggregates, functions []client.Function, zone *time.Location) error {
	buffered := bufio.NewWriter(w)
	out := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	eachAggregateRow(a, functions, zone, func(cells []string) { fmt.Fprintln(out, strings.Join(cells, "\t")) })
	if err := out.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

func eachAggregateRow(a *client.Aggregates, functions []client.Function, zone *time.Location, write func(cells []string)) {
	cells := []string{"series", "time"}
	for _, f := range functions {
		cells = append(cells, string(f))
		if f != client.Count && f != client.Sum && f != client.Mean && f != client.TimeWeightedMean {
			cells = append(cells, string(f)+"_time")
		}
	}
	write(cells)
	for i := range a.Series {
		s := &a.Series[i]
		name := s.String()
		for k, t := range s.T {
			cells = append(cells[:0], name, "")
			if t != math.MinInt64 { // the one window of all time has no start
				cells[1] = string(appendTime(nil, t, zone))
			}
			for _, f := range functions {
				cells = appendCells(cells, s, f, k, zone)
			}
			write(cells)
		}
	}
}

func appendCells(cells []string, s *client.Windows, f client.Function, k int, zone *time.Location) []string {
	var values []float64
	var times []int64
	switch f {
	case client.Count:
		return append(cells, strconv.FormatInt(s.Count[k], 10))
	case client.Sum:
		values = s.Sum
	case client.Mean:
		values = s.Mean
	case client.TimeWeightedMean:
		values = s.TimeWeightedMean
	case client.Min:
		values, times = s.Min, s.MinT
	case client.Max:
		values, times = s.Max, s.MaxT
	case client.First:
		values, times = s.First, s.FirstT
	case client.Last:
		values, times = s.Last, s.LastT
	}
	if s.Type == client.Text {
		all := s.FirstText
		if f == client.Last {
			all = s.LastText
		}
		return append(cells, TextCell(all[k]), string(appendTime(nil, times[k], zone)))
	}
	if math.IsNaN(values[k]) {
		return append(cells, "")
	}
	cells = append(cells, string(appendValue(nil, values[k])))
	if times != nil {
		cells = append(cells, string(appendTime(nil, times[k], zone)))
	}
	return cells
}
