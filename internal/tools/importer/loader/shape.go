package loader

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// misshapen says why a row's cells cannot be matched to the columns, or returns "".
func (t *table) misshapen(r *reader.Row) string {
	if r.Cut && (len(r.Cells) < len(t.Columns) || t.lastCellCut) {
		return "the file ends in the middle of this row; if the row is whole, end it with a line break"
	}
	if !r.Fits(len(t.Columns)) {
		return fmt.Sprintf("%d cells, but %d headings", len(r.Cells), len(t.Columns))
	}
	return ""
}

// shapeWatch finds rows of delimited text whose cells may not stand under their headings.
// A row does not say which of its cells it lacks, or which delimiter is one too many.
type shapeWatch struct {
	*table
	widths   map[int]*rowsOfWidth
	usual    bool          // some row has had a cell for each column, so that another adds nothing
	overfull parse.Example // a row with a filled cell past the headings

	seen          int // rows
	length, alike int // of the last cell, and how many rows have had as long a one; alike is -1 once one differs
	counts        countWatch
	years         int // how many of the first rows have one in their last cell
}

// countWatch sees times that are counts. One that has lost a digit lies decades early, and a replacement would erase all since then.
type countWatch struct{ mostDigits int }

// isShort reports whether an earlier count had more digits.
func (w *countWatch) isShort(digits int) bool {
	w.mostDigits = max(w.mostDigits, digits)
	return digits < w.mostDigits
}

type rowsOfWidth struct {
	line      int
	endsEmpty bool
	shifted   bool // one is short, and has text among its values
}

func newShapeWatch(t *table) *shapeWatch {
	return &shapeWatch{table: t, widths: map[int]*rowsOfWidth{}}
}

func (w *shapeWatch) observe(r *reader.Row) {
	if w.usual && len(r.Cells) == len(w.Columns) && r.Cells[len(r.Cells)-1] != "" || !slices.ContainsFunc(w.values, func(c int) bool { return parse.HasDigit(r.Cell(c)) || parse.IsNumeric(r.Cell(c)) }) {
		return
	}
	rows := w.widths[len(r.Cells)]
	if rows == nil {
		rows = &rowsOfWidth{line: r.Line}
		w.widths[len(r.Cells)] = rows
	}
	w.usual = w.usual || len(r.Cells) == len(w.Columns)
	rows.endsEmpty = rows.endsEmpty || r.Cells[len(r.Cells)-1] == ""
	rows.shifted = rows.shifted || len(r.Cells) < len(w.Columns) && slices.ContainsFunc(w.values, func(c int) bool {
		f, _ := parse.Classify(r.Cell(c))
		return f == parse.Text
	})
}

// endsInsideCell reports whether the last cell of a row without a line break is shorter than that of every row before it.
// Of a value only the decimals count. A time is also short if it lacks digits of its count, or of its year.
func (w *shapeWatch) endsInsideCell(r *reader.Row) bool {
	const fewestRows = 8
	last := len(w.Columns) - 1
	cell, role := r.Cell(last), w.Columns[last].Role
	if len(r.Cells) != len(w.Columns) || role == mapping.Text || role == mapping.Aside || role == mapping.Type || role == mapping.Skip || r.Declared(last).IsString() && role == mapping.Value {
		return false
	}
	isTime := role == mapping.When && len(w.Time.Parts) == 1
	if isTime && parse.IsPlain(cell) && w.counts.isShort(parse.SkipDigits(cell, 1)) && r.Cut {
		return true
	}
	if role == mapping.When && w.years == w.seen {
		if parse.AnyYear.MatchString(cell) {
			w.years++
		} else if r.Cut && w.years > 0 {
			return true
		}
	}
	length := len(cell)
	if role == mapping.Value {
		length = 0
		if mark := strings.LastIndexAny(cell, ".,"); mark >= 0 {
			length = len(cell) - mark
		}
	}
	switch {
	case r.Cut:
		return (w.alike >= fewestRows || isTime && w.alike > 0) && length < w.length && (cell != "" || w.alike == w.seen)
	case w.alike < 0, role == mapping.Value && !parse.IsNumeric(cell):
	case w.alike > 0 && length != w.length:
		w.alike = -1
	default:
		w.length, w.alike = length, w.alike+1
	}
	w.seen++
	return false
}

func (w *shapeWatch) check() error {
	var doubt parse.Example
	for width, rows := range w.widths {
		if w.mayBeShifted(width, rows) && (doubt.Line == 0 || rows.line < doubt.Line) {
			doubt = parse.Example{Line: rows.line, Text: fmt.Sprintf("%d cells under %d headings", width, len(w.Columns))}
		}
	}
	if doubt.Line == 0 || w.RaggedRows {
		return nil
	}
	return ask.For("--ragged-rows", "", fmt.Errorf("line %d has %s, so its values may stand in the wrong columns: pass --ragged-rows if such rows only have "+
		"fewer or more empty cells at their end, or else correct the file", doubt.Line, doubt.Text))
}

// mayBeShifted clears short rows that lack only remarks, and long ones whose empty end cannot have been pushed out of the last column.
func (w *shapeWatch) mayBeShifted(width int, rows *rowsOfWidth) bool {
	short := width < len(w.Columns)
	for other, theirs := range w.widths {
		// Whatever leaves out empty cells at the end leaves out all.
		if short && other > width && rows.endsEmpty || width > len(w.Columns) && other < width && theirs.endsEmpty {
			return true
		}
	}
	if !short {
		return width > len(w.Columns) && w.overfull.Line > 0
	}
	return w.file.Delimiter == ' ' || rows.shifted ||
		slices.ContainsFunc(w.Columns[width:], func(c mapping.Column) bool {
			return c.Role != mapping.Text && c.Role != mapping.Aside && c.Role != mapping.Skip
		})
}

// checkQuotes finds a stray quote that has swallowed the cells or the rows after it.
func (t *table) checkQuotes(r *reader.Row) error {
	if t.file.Delimiter == 0 || !r.Multiline && len(r.Cells) >= len(t.Columns) {
		return nil
	}
	delimiter, times := string(t.file.Delimiter), &t.Time
	for _, cell := range r.Cells {
		if len(r.Cells) < len(t.Columns) && r.Line > t.HeadingLine && strings.Contains(cell, `"`) {
			if pieces := strings.Split(cell, delimiter); len(pieces) > 1 && len(r.Cells) > 1 && slices.ContainsFunc(pieces[1:], isQuotedNumber) {
				return fmt.Errorf("line %d has a quote that is not closed at the end of its cell, and it hides the cells after it", r.Line)
			}
		}
		if strings.IndexByte(cell, '\n') < 0 {
			continue
		}
		for i, line := range strings.Split(cell, "\n") {
			hidden := reader.Row{Cells: strings.Split(line, delimiter)}
			for c, piece := range hidden.Cells {
				hidden.Cells[c] = strings.Trim(piece, `" `)
			}
			when := times.Parts.Text(&hidden)
			timed := i > 0 && (times.IsDate(when) || parse.IsPlain(when))
			dated := slices.ContainsFunc(hidden.Cells, times.IsDate) || len(hidden.Cells) >= max(len(t.Columns), 3)
			if len(hidden.Cells) > 1 && (timed || dated && hidden.NumbersBeside(-1) > 0) {
				return fmt.Errorf("line %d has a quote that is not closed, and it hides the rows after it", r.Line)
			}
		}
	}
	return nil
}

func isQuotedNumber(cell string) bool { return parse.IsNumeric(strings.Trim(cell, `" `)) }
