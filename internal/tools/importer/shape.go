package importer

import (
	"fmt"
	"slices"
	"strings"
)

// misshapen says why a row's cells cannot be matched to the headings, or returns "".
func (t *table) misshapen(r *row) string {
	if r.cut && (len(r.cells) < len(t.headings) || t.lastNumberCut) {
		return "the file ends in the middle of this row"
	}
	if len(r.cells) > len(t.headings) && slices.ContainsFunc(r.cells[len(t.headings):], isFilled) {
		return fmt.Sprintf("%d cells, but %d headings", len(r.cells), len(t.headings))
	}
	return ""
}

// shapeWatch finds rows of data whose cells may not stand under their headings.
// A row does not say which of its cells it lacks, or which delimiter is one too many.
type shapeWatch struct {
	table    *table
	widths   map[int]*rowsOfWidth
	overfull example // a row with a filled cell past the headings

	decimals, alike int // of the last cell, and how many rows have had as many; alike is -1 once one differs
}

type rowsOfWidth struct {
	line      int
	endsEmpty bool
	texts     map[int]bool // the columns in which one has text, if they are short
}

func newShapeWatch(t *table) *shapeWatch {
	return &shapeWatch{table: t, widths: map[int]*rowsOfWidth{}}
}

// observe sees a row, after the columns have.
func (w *shapeWatch) observe(r *row, columns []*column) {
	if !slices.ContainsFunc(columns, func(c *column) bool { return c.last.numeric() || hasDigit(r.cell(c.index)) }) {
		return
	}
	rows := w.widths[len(r.cells)]
	if rows == nil {
		rows = &rowsOfWidth{line: r.line, texts: map[int]bool{}}
		w.widths[len(r.cells)] = rows
	}
	rows.endsEmpty = rows.endsEmpty || r.cells[len(r.cells)-1] == ""
	if len(r.cells) < len(w.table.headings) {
		for _, c := range columns {
			rows.texts[c.index] = rows.texts[c.index] || c.last == text
		}
	}
}

// endsInsideNumber reports whether a row without a line break has fewer decimals in its last cell than every row before it.
func (w *shapeWatch) endsInsideNumber(r *row) bool {
	const fewestRows = 8
	last := len(r.cells) - 1
	if w.alike < 0 || len(w.table.values) == 0 || last != w.table.values[len(w.table.values)-1] || !isNumeric(r.cells[last]) {
		return false
	}
	decimals := 0
	if mark := strings.LastIndexAny(r.cells[last], ".,"); mark >= 0 {
		decimals = len(r.cells[last]) - mark - 1
	}
	if r.cut {
		return w.alike >= fewestRows && decimals < w.decimals
	}
	if w.alike > 0 && decimals != w.decimals {
		w.alike = -1
	} else {
		w.decimals, w.alike = decimals, w.alike+1
	}
	return false
}

func (w *shapeWatch) check(columns []*column) error {
	var doubt example
	for width, rows := range w.widths {
		short := width < len(w.table.headings) && !w.lacksOnlyRemarks(width, rows, columns)
		long := width > len(w.table.headings) && w.mayBeShifted(width, columns)
		if (short || long) && (doubt.line == 0 || rows.line < doubt.line) {
			doubt = example{rows.line, fmt.Sprintf("%d cells under %d headings", width, len(w.table.headings))}
		}
	}
	if doubt.line == 0 {
		return nil
	}
	return fmt.Errorf("line %d has %s, so its values may stand in the wrong columns: pass --ragged-rows if such rows only have "+
		"fewer or more empty cells at their end, or else correct the file", doubt.line, doubt.text)
}

// lacksOnlyRemarks reports whether short rows have all their values, with no text moved among them.
func (w *shapeWatch) lacksOnlyRemarks(width int, rows *rowsOfWidth, columns []*column) bool {
	t := w.table
	if t.delimiter == ' ' || slices.ContainsFunc(t.tags, func(c int) bool { return c >= width }) {
		return false
	}
	for other := range w.widths {
		if other > width && rows.endsEmpty { // whatever leaves out empty cells at the end leaves out all
			return false
		}
	}
	return !slices.ContainsFunc(columns, func(c *column) bool {
		if c.index < width {
			return c.numbers() > 0 && rows.texts[c.index]
		}
		// A heading over nothing at all may be the half of one that holds the delimiter.
		return c.numbers() > 0 || c.counts[text] == 0 && t.headings[c.index] != "" && !noteHeading.MatchString(c.name)
	})
}

// mayBeShifted reports whether the empty cell that ends long rows may be one that was pushed out of the last column.
func (w *shapeWatch) mayBeShifted(width int, columns []*column) bool {
	for other, rows := range w.widths {
		if other < width && rows.endsEmpty {
			return true
		}
	}
	return w.overfull.line > 0 || slices.ContainsFunc(columns, func(c *column) bool {
		return c.index == len(w.table.headings)-1 && c.numbers() > 0 && noteHeading.MatchString(c.name)
	})
}

// checkQuotes finds a stray quote that has swallowed the cells or the rows after it.
func (t *table) checkQuotes(r *row, times *timeline) error {
	delimiter := string(t.delimiter)
	for _, cell := range r.cells {
		if len(r.cells) < len(t.headings) && r.line > t.headingLine && strings.Contains(cell, `"`) {
			if pieces := strings.Split(cell, delimiter); len(pieces) > 1 && len(r.cells) > 1 && slices.ContainsFunc(pieces[1:], isQuotedNumber) {
				return fmt.Errorf("line %d has a quote that is not closed at the end of its cell, and it hides the cells after it", r.line)
			}
		}
		if strings.IndexByte(cell, '\n') < 0 {
			continue
		}
		for i, line := range strings.Split(cell, "\n") {
			hidden := row{cells: strings.Split(line, delimiter)}
			for c, piece := range hidden.cells {
				hidden.cells[c] = strings.Trim(piece, `" `)
			}
			when := t.time.text(&hidden)
			timed := i > 0 && (times.isDate(when) || isPlainNumber(when))
			dated := slices.ContainsFunc(hidden.cells, times.isDate) || len(hidden.cells) >= max(len(t.headings), 3)
			if len(hidden.cells) > 1 && (timed || dated && hidden.numbersBeside(-1) > 0) {
				return fmt.Errorf("line %d has a quote that is not closed, and it hides the rows after it", r.line)
			}
		}
	}
	return nil
}

func isQuotedNumber(cell string) bool { return isNumeric(strings.Trim(cell, `" `)) }
