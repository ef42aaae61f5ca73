package render

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/flat"
)

// EmptyExport is the CSV of no points. Its quotes tell it from an export that was cut after the headings.
const EmptyExport = "series,\"time\",value\n"

// ExportCSV is CSV that shows whether it is whole: the times of its first and last rows are in quotes, unless they are one row.
// To a reader of CSV, quotes change nothing.
type ExportCSV struct {
	csv         *CSV
	to          io.Writer
	rows        int
	types, text bool // whether it has those columns

	// The latest row, which waits until it is known whether it is the last.
	name string
	t    int64
	v    float64
	more string
}

// NewExportCSV writes times in UTC.
func NewExportCSV(w io.Writer) *ExportCSV { return &ExportCSV{csv: NewCSV(w, time.UTC), to: w} }

// AddColumns adds type for integers or text, and text for the latter. It must come before Write.
func (e *ExportCSV) AddColumns(integers, text bool) {
	e.types, e.text = integers || text, text
	e.csv.out.Reset(e.to)
	fmt.Fprintln(e.csv.out, strings.TrimSpace(csvHeadings)+e.moreCells("type", "text"))
}

func (e *ExportCSV) moreCells(typ, text string) string {
	switch {
	case e.text:
		return "," + typ + "," + text
	case e.types:
		return "," + typ
	}
	return ""
}

// Write writes some points of one series.
func (e *ExportCSV) Write(p client.Points) error {
	name, more := seriesCell(p.Series), e.moreCells("float", "")
	if p.Integer {
		more = e.moreCells("integer", "")
	}
	for i, t := range p.T {
		if e.rows > 0 {
			if err := e.release(e.rows == 1); err != nil {
				return err
			}
		}
		if e.rows, e.name, e.t = e.rows+1, name, t; p.Text == nil {
			e.v, e.more = p.V[i], more
		} else {
			e.v, e.more = math.NaN(), e.moreCells("text", `"`+strings.ReplaceAll(flat.AllButWords.Cell(p.Text[i]), `"`, `""`)+`"`)
		}
	}
	return nil
}

func (e *ExportCSV) release(marked bool) error {
	quote := ""
	if marked {
		quote = `"`
	}
	return e.csv.writeRow(e.name, quote, e.t, e.v, e.more)
}

// Close marks the export as whole.
func (e *ExportCSV) Close() error {
	if e.rows == 0 { // the usual headings are still in the buffer
		_, err := fmt.Fprint(e.to, EmptyExport)
		return err
	}
	if err := e.release(e.rows > 1); err != nil {
		return err
	}
	return e.csv.Close()
}
