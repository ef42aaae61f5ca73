// Package reader decodes files into rows of cells. It finds damage, and decides nothing about what a cell means.
package reader

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/parse"
)

// Format is a kind of file.
type Format string

// The formats. Any of them may be compressed with gzip or Zstandard.
const (
	Delimited    Format = "csv"
	LineProtocol Format = "line-protocol"
	Parquet      Format = "parquet"
	Arrow        Format = "arrow"
	Workbook     Format = "xlsx"
)

// The phases of a reading that a Source's progress hears of.
const (
	Surveying = "surveying"
	Checking  = "checking"
	Loading   = "loading"
)

// Row is one record of a table. Its slices are valid until the next.
type Row struct {
	Line      int
	Cells     []string  // trimmed; there may be fewer or more than headings
	Floats    []float64 // if not nil, each cell that the file holds as a float, and NaN for the others
	Cut       bool      // no line break ends it
	Multiline bool      // a cell may hold a line break

	secondQuoted bool // its second cell, of three, was in quotes
}

// Float returns a cell that the file holds as a float, or NaN.
func (r *Row) Float(column int) float64 {
	if column < len(r.Floats) {
		return r.Floats[column]
	}
	return math.NaN()
}

// Cell returns the text of a cell, and spells a float that has none.
func (r *Row) Cell(column int) string {
	switch {
	case column >= len(r.Cells):
		return ""
	case r.Floats != nil && r.Cells[column] == "" && !math.IsNaN(r.Floats[column]):
		return strconv.FormatFloat(r.Floats[column], 'f', -1, 64)
	}
	return r.Cells[column]
}

// Clone returns a row that stays valid.
func (r *Row) Clone() Row {
	return Row{Line: r.Line, Cells: slices.Clone(r.Cells), Floats: slices.Clone(r.Floats), Cut: r.Cut}
}

// Filled returns the cells that have text.
func (r *Row) Filled() []string {
	return slices.DeleteFunc(slices.Clone(r.Cells), func(cell string) bool { return cell == "" })
}

// NumbersBeside counts the row's numbers outside one column.
func (r *Row) NumbersBeside(column int) (n int) {
	for c := range r.Cells {
		if c != column && parse.IsNumeric(r.Cell(c)) {
			n++
		}
	}
	return n
}

// Fits reports whether the row's cells can be matched to so many columns.
func (r *Row) Fits(columns int) bool {
	return len(r.Cells) >= columns && strings.Join(r.Cells[columns:], "") == "" || len(r.Cells) < columns && !r.Cut
}

// IsComment reports whether the row starts with #.
func (r *Row) IsComment() bool { return len(r.Cells) > 0 && strings.HasPrefix(r.Cells[0], "#") }

// IsAnnotation reports whether the row describes the columns of InfluxDB's query CSV.
func (r *Row) IsAnnotation() bool {
	return r.IsComment() && slices.Contains([]string{"#group", "#datatype", "#default"}, r.Cell(0))
}

// AppendKey appends the cells of some columns, such that other cells give another key.
func (r *Row) AppendKey(key []byte, columns []int) []byte {
	for _, c := range columns {
		key = append(append(key, r.Cell(c)...), 0xff)
	}
	return key
}

// Reading is a pass over all rows of a table, titles and headings too. An empty phase shows no progress.
type Reading func(phase string, visit func(*Row) error) error

// withDefaults returns a reading in which an empty cell of InfluxDB's query CSV has what the last #default gives its column.
func (read Reading) withDefaults() Reading {
	return func(phase string, visit func(*Row) error) error {
		var defaults []string
		return read(phase, func(r *Row) error {
			if r.Cell(0) == "#default" {
				defaults = slices.Clone(r.Cells)
			}
			for c := 1; c < min(len(defaults), len(r.Cells)) && r.Cells[0] == ""; c++ {
				r.Cells[c] = cmp.Or(r.Cells[c], defaults[c])
			}
			return visit(r)
		})
	}
}

// ErrEnough is for a visitor to end a reading with.
var ErrEnough = errors.New("enough rows")

// Table is an open file of rows, and what the file itself says about them.
type Table struct {
	Rows      Reading
	Unit      string   // what a Row's Line counts: "line" or "row"
	Delimiter rune     // 0 if the file says which column each cell is in
	Sheet     string   // of a workbook
	Headings  []string // if the file holds them apart from its rows
	Index     []string // the headings that pandas calls its index

	Export   bool              // it has the marks of `shardline export`
	Checksum string            // of an export's points, if it has one
	Renamed  map[string]string // an export's labels, by their columns; nil unless it says

	Formulas   int   // how many cells of a sheet are
	Integers   []int // the columns that the file declares as such
	Unreadable []int // the columns of lists, maps or float16
	// These hold the last row in which each column of a sheet has such a cell.
	Uncalculated, MergedDown, MergedNumbers map[int]int
}

// Settings say how a table's bytes become cells.
type Settings struct {
	Format    Format `json:"format"`
	Sheet     string `json:"sheet,omitempty"`    // by default the only one with numbers
	Encoding  string `json:"encoding,omitempty"` // a WHATWG name; UTF-8 by default, and a byte-order mark overrides it
	Delimiter string `json:"delimiter,omitempty"`
}

// Table opens the file as one. The columns with the skipped headings need not be decoded.
func (s *Source) Table(how Settings, skipped []string) (*Table, error) {
	switch how.Format {
	case Parquet:
		return s.openParquet(skipped)
	case Workbook:
		return s.openWorkbook(how.Sheet)
	}
	return s.openDelimited(how)
}
