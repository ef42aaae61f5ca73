package render

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/flat"
)

// Report writes the pages of an aggregate, with a row for each window of each series.
type Report struct {
	To        io.Writer
	CSV       bool // or else aligned columns. As in a CSV of points, no name can become a formula
	Functions []client.Function
	Binned    bool
	Zone      *time.Location

	begun bool
}

// Write writes a page.
func (r *Report) Write(page *client.Aggregates) error {
	buffered := bufio.NewWriterSize(r.To, 64<<10)
	if r.CSV {
		out := csv.NewWriter(buffered)
		r.eachRow(page, func(cells []string) { _ = out.Write(cells) }) // Error reports it
		out.Flush()
		return out.Error()
	}
	out := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	r.eachRow(page, func(cells []string) { fmt.Fprintln(out, strings.Join(cells, "\t")) })
	if err := out.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

// Break ends a CSV that lacks some pages, so that a reader fails.
func (r *Report) Break() (err error) {
	if r.CSV && r.begun {
		_, err = io.WriteString(r.To, flat.Format{}.BrokenEnd())
	}
	return err
}

func (r *Report) eachRow(a *client.Aggregates, write func(cells []string)) {
	functions, zone := r.Functions, r.Zone
	cells := []string{"series", "time"}
	if r.Binned {
		cells[1] = "bin"
	}
	for _, f := range functions {
		cells = append(cells, string(f))
		if f == client.Min || f == client.Max || f == client.First || f == client.Last {
			cells = append(cells, string(f)+"_time")
		}
	}
	showsKind := (slices.Contains(functions, client.First) || slices.Contains(functions, client.Last)) && !slices.Contains(functions, client.Coverage)
	if !r.begun {
		r.begun = true
		write(cells)
	}
	for i := range a.Series {
		s := &a.Series[i]
		name := s.String()
		if s.Type == client.Text && !showsKind {
			name += " # text"
		}
		name = flat.SelectorCell(name)
		for k, t := range slices.Concat(s.T, s.Bin) {
			cells = append(cells[:0], name, "")
			if r.Binned {
				cells[1] = strconv.FormatInt(t, 10)
			} else if t != math.MinInt64 { // the one window of all time has no start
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
	if f == client.Count {
		return append(cells, strconv.FormatInt(s.Count[k], 10))
	}
	values, times := s.Column(f)
	needsPoint := f != client.Sum && f != client.TimeWeightedMean && f != client.Coverage && f != client.Increase
	if s.Count != nil && s.Count[k] == 0 && needsPoint || s.Type != client.Text && math.IsNaN(values[k]) {
		return append(cells, make([]string, 1+min(1, len(times)))...)
	}
	if s.Type == client.Text && f != client.Coverage {
		all := s.FirstText
		if f == client.Last {
			all = s.LastText
		}
		return append(cells, flat.AllButWords.Cell(all[k]), string(appendTime(nil, times[k], zone)))
	}
	cells = append(cells, string(flat.AppendValue(nil, values[k])))
	if times != nil {
		cells = append(cells, string(appendTime(nil, times[k], zone)))
	}
	return cells
}
