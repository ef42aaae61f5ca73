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
	// OnlyTextQuoted says that an export's text was in CSV's quotes and its type was not, so that the writer took it for a string.
	OnlyTextQuoted bool

	secondQuoted bool     // its second cell, of three, was in quotes
	folded       bool     // each run of white space within Cells is one space
	untrimmed    []string // unless empty, the cells with their spaces
	quotedBlanks []int    // the cells that begin or end with blanks inside their quotes; no other row shares it
	nulls        []bool   // if the file tells those from empty strings
	declared     []Declaration
}

// Verbatim returns a cell with the spaces that the file has around it.
func (r *Row) Verbatim(column int) string {
	if column < len(r.untrimmed) && r.untrimmed[column] != "" {
		return r.untrimmed[column]
	}
	return r.Cell(column)
}

// Unfolded returns a cell with the white space that the file has within it, which Cell has as single spaces in a sheet.
func (r *Row) Unfolded(column int) string {
	if r.folded && column < len(r.untrimmed) {
		return cmp.Or(strings.TrimSpace(r.untrimmed[column]), r.Cell(column))
	}
	return r.Cell(column)
}

// IsFilledIn reports whether a cell has text, such as a default, where a padded row or a sheet has at most blanks.
func (r *Row) IsFilledIn(column int) bool {
	return column < len(r.untrimmed) && strings.TrimSpace(r.untrimmed[column]) == "" && r.Cell(column) != "" && !slices.Contains(r.quotedBlanks, column)
}

// HasBlanks reports whether the file has spaces around a cell.
func (r *Row) HasBlanks(column int) bool {
	return column < len(r.untrimmed) && r.untrimmed[column] != strings.Trim(r.untrimmed[column], " \t\u00a0")
}

// HasQuotedBlanks reports whether a cell begins or ends with blanks inside its quotes.
func (r *Row) HasQuotedBlanks(column int) bool { return slices.Contains(r.quotedBlanks, column) }

// IsSpaced reports whether a space follows each delimiter.
func (r *Row) IsSpaced() bool {
	return len(r.untrimmed) > 1 && !slices.ContainsFunc(r.untrimmed[1:], func(cell string) bool { return !strings.HasPrefix(cell, " ") })
}

// DropBlanks forgets the spaces around some cells, unless those are inside quotes.
func (r *Row) DropBlanks(columns []int) {
	for _, c := range columns {
		if c < len(r.untrimmed) && !slices.Contains(r.quotedBlanks, c) {
			r.untrimmed[c] = strings.TrimSpace(r.untrimmed[c])
		}
	}
}

// IsNull reports whether a cell may have no value at all, not even the empty string.
func (r *Row) IsNull(column int) bool {
	if column < len(r.nulls) {
		return r.nulls[column]
	}
	return r.Verbatim(column) == "" && !r.OnlyTextQuoted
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
	return Row{Line: r.Line, Cells: slices.Clone(r.Cells), Floats: slices.Clone(r.Floats), Cut: r.Cut, untrimmed: slices.Clone(r.untrimmed), declared: r.declared}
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

// AppendKey appends the cells of some columns, such that other cells give another key.
func (r *Row) AppendKey(key []byte, columns []int) []byte {
	for _, c := range columns {
		key = append(append(key, r.Cell(c)...), 0xff)
	}
	return key
}

// Reading is a pass over all rows of a table, titles and headings too. An empty phase shows no progress.
type Reading func(phase string, visit func(*Row) error) error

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

	SheetsLeftOut []string // those of a workbook that hold no data

	Formulas  int   // how many cells of a sheet are
	Integers  []int // the columns that the file declares as such
	Strings   []int // likewise
	Durations []int // likewise; their cells are in seconds
	// Unreadable says what each column holds whose type has no meaning as a cell.
	Unreadable map[int]string
	// These hold the last row in which each column of a sheet has such a cell.
	Uncalculated, MergedDown, MergedNumbers map[int]int
}

// Settings say how a table's bytes become cells.
type Settings struct {
	Format    Format `json:"format"`
	Sheet     string `json:"sheet,omitempty"`    // by default the only one with data
	Encoding  string `json:"encoding,omitempty"` // a WHATWG name; UTF-8 by default, and a byte-order mark overrides it
	Delimiter string `json:"delimiter,omitempty"`
	Escape    Escape `json:"escape,omitempty"`
}

// Table opens the file as one. The columns with the skipped headings need not be decoded.
func (s *Source) Table(how Settings, skipped []string) (*Table, error) {
	switch how.Format {
	case Parquet:
		return s.openParquet(skipped)
	case Workbook:
		if s.sheet != nil {
			return s.sheet, nil
		}
		sheet, err := s.openWorkbook(how.Sheet)
		s.sheet = sheet
		return sheet, err
	}
	return s.openDelimited(how)
}
