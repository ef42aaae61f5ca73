// Package render writes points for people: as a table, as CSV, and as a chart in the terminal.
package render

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/flat"
)

func appendTime(b []byte, t int64, zone *time.Location) []byte {
	return flat.InZone(t, zone).AppendFormat(b, time.RFC3339Nano)
}

// Plain returns text with control characters escaped, so that a label cannot drive the terminal.
func Plain(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// CSV writes the columns series, time and value.
// A series is written as its selector, in which no name or label can become a spreadsheet's formula.
type CSV struct {
	out  *bufio.Writer
	zone *time.Location
}

const csvHeadings = "series,time,value\n"

// NewCSV writes the headings.
func NewCSV(w io.Writer, zone *time.Location) *CSV {
	c := &CSV{out: bufio.NewWriterSize(w, 64<<10), zone: zone}
	fmt.Fprint(c.out, csvHeadings)
	return c
}

// Write writes some points of one series.
func (c *CSV) Write(p client.Points) error {
	name := seriesCell(p.Series)
	for i, t := range p.T {
		if err := c.writeRow(name, "", t, p.V[i], ""); err != nil {
			return err
		}
	}
	return nil
}

func seriesCell(s client.Series) string {
	return `"` + strings.ReplaceAll(flat.SelectorCell(s.String()), `"`, `""`) + `",`
}

// writeRow puts quote on both sides of the time, and more after the value. NaN is no value.
func (c *CSV) writeRow(name, quote string, t int64, v float64, more string) error {
	b := append(appendTime(append(append(c.out.AvailableBuffer(), name...), quote...), t, c.zone), quote...)
	if b = append(b, ','); !math.IsNaN(v) {
		b = flat.AppendValue(b, v)
	}
	_, err := c.out.Write(append(append(b, more...), '\n'))
	return err
}

// Break ends a table that is not whole, so that a reader fails.
func (c *CSV) Break() error {
	fmt.Fprint(c.out, flat.Format{}.BrokenEnd())
	return c.Close()
}

// Close writes what is buffered.
func (c *CSV) Close() error { return c.out.Flush() }

func caption(line *client.Line) string {
	return fmt.Sprintf("%s  %d of %d points", line.Series, len(line.T), line.RawPoints)
}

// Table writes each line's points under its name, and then its gaps.
func Table(w io.Writer, lines []client.Line, zone *time.Location) error {
	out := bufio.NewWriter(w)
	for i := range lines {
		line := &lines[i]
		if i > 0 {
			fmt.Fprintln(out)
		}
		fmt.Fprintln(out, caption(line))
		times, width := make([][]byte, len(line.T)), 0
		for k, t := range line.T {
			times[k] = appendTime(nil, t, zone)
			width = max(width, len(times[k]))
		}
		for k, v := range line.V {
			fmt.Fprintf(out, "  %-*s  %s\n", width, times[k], flat.AppendValue(nil, v))
		}
		for side, p := range []*client.Point{line.Before, line.After} {
			if p != nil {
				fmt.Fprintf(out, "  %s the range: %s  %s\n", []string{"before", "after"}[side], appendTime(nil, p.T, zone), flat.AppendValue(nil, p.V))
			}
		}
		for _, gap := range line.Gaps {
			fmt.Fprintf(out, "  no points between %s and %s\n", appendTime(nil, gap.T[0], zone), appendTime(nil, gap.T[1], zone))
		}
	}
	return out.Flush()
}
