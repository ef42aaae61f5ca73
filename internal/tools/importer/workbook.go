package importer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	zipMagic      = "PK\x03\x04"
	maxSheetCells = 1 << 28 // the empty ones within its width included
)

// openWorkbook turns a sheet into CSV, line for row, so that both obey the same rules.
func (j *job) openWorkbook(times *timeline) (*table, error) {
	j.report.Unit, times.place = "row", "row"
	if err := j.source.unpack(zipMagic); err != nil {
		return nil, err
	}
	archive := *j.source // the CSV takes its place
	j.source.file = nil
	defer archive.Close()
	book, err := openXLSX(archive.file, archive.size)
	if err != nil {
		return nil, unreadable(err)
	}
	s := &sheetText{book: book, source: j.source, merged: map[place]int{}}
	s.name, err = s.choose(j.Sheet)
	if err != nil {
		return nil, err
	}
	j.Delimiter, j.Encoding = ',', ""
	j.report.note("the sheet is %q", s.name)
	err = j.source.replace(s.write)
	if err == nil && len(s.merged) > 0 { // a sheet lists those after its rows
		err = j.source.replace(s.write)
	}
	if err != nil {
		return nil, err
	}
	t, err := j.openDelimited(times)
	if err != nil && len(s.uncalculated) > 0 {
		return nil, fmt.Errorf("%w; also, row %d %s", err, slices.Max(slices.Collect(maps.Values(s.uncalculated))), neverCalculated)
	} else if err != nil {
		return nil, err
	}
	return t, s.fit(t, j)
}

func unreadable(err error) error {
	return fmt.Errorf("this ZIP archive is damaged, or is no Excel workbook that import can read (%w): copy or save it again, or save the sheet as CSV", err)
}

const neverCalculated = "has a formula that was never calculated, or not since its cells changed: recalculate the workbook in a spreadsheet program and save it"

// sheetText writes a sheet as CSV, and keeps what that cannot say.
type sheetText struct {
	book   *xlsx
	source *source
	name   string
	merged map[place]int // the last row of each area of several rows, by its first cell
	values map[int]bool  // the columns whose numbers are values, once that is known

	// These hold the last row in which each column has such a cell.
	uncalculated, mergedNumbers, clocks, marked map[int]int
}

// choose returns the named sheet, or the only one with numbers.
func (s *sheetText) choose(name string) (string, error) {
	sheets := s.book.names
	if name != "" && !slices.Contains(sheets, name) {
		return "", fmt.Errorf("--sheet %q is not among the sheets, which are %.1000s", name, quoteAll(sheets))
	}
	if len(sheets) > 1 && name == "" {
		sheets = slices.DeleteFunc(slices.Clone(sheets), func(sheet string) bool {
			_, err := s.book.readSheet(sheet, func(_ int, cells []sheetCell) error {
				if slices.ContainsFunc(cells, func(c sheetCell) bool { return c.uncalculated || isNumeric(c.text) }) {
					return errEnoughRows
				}
				return s.source.ctx.Err()
			})
			return err == nil // a damaged sheet may have held numbers
		})
	}
	switch {
	case len(sheets) == 0:
		return "", errors.New("no sheet of this Excel workbook holds numbers")
	case len(sheets) > 1 && name == "":
		return "", fmt.Errorf("the sheets %.1000s may all hold numbers: import each with --sheet, and its own --measurement or --label", quoteAll(sheets))
	}
	return cmp.Or(name, sheets[0]), nil
}

// write gives a cell that is merged over several rows to each of them.
func (s *sheetText) write(w io.Writer) error {
	s.uncalculated, s.mergedNumbers, s.clocks, s.marked = map[int]int{}, map[int]int{}, map[int]int{}, map[int]int{}
	out, written, size := csv.NewWriter(w), 0, 0
	var texts []string
	var until []int // the last row that each text stands in
	var failure error
	areas, err := s.book.readSheet(s.name, func(line int, cells []sheetCell) error {
		for c := range texts {
			if until[c] < line {
				texts[c] = ""
			}
		}
		for _, c := range cells {
			for len(texts) <= c.column {
				texts, until = append(texts, ""), append(until, 0)
			}
			texts[c.column], until[c.column] = s.spell(line, c), s.merged[place{line, c.column}]
			if until[c.column] > line && isNumeric(texts[c.column]) {
				s.mergedNumbers[c.column] = line
			}
		}
		if len(cells) == 0 {
			return s.source.ctx.Err()
		}
		for written++; written < line; written++ {
			_ = out.Write(nil) // a failure recurs below
		}
		failure = cmp.Or(s.source.ctx.Err(), out.Write(texts))
		size += len(texts)
		if size > maxSheetCells {
			failure = fmt.Errorf("by row %d the sheet spans over %d cells, in %d columns: remove any stray cells on its right", line, maxSheetCells, len(texts))
		}
		return failure
	})
	if err != nil {
		return cmp.Or(failure, s.source.ctx.Err(), unreadable(err))
	}
	for _, a := range areas {
		if a.last.row > a.first.row {
			s.merged[a.first] = a.last.row
		}
	}
	out.Flush()
	return out.Error()
}

func (s *sheetText) spell(line int, c sheetCell) string {
	const daysTo1904 = 1462
	f, _ := classify(c.text)
	switch {
	case c.uncalculated:
		s.uncalculated[c.column] = line
		return ""
	case !c.number && f > whole:
		s.marked[c.column] = line
	}
	if c.shown != asNumber {
		days, bad := strconv.ParseFloat(c.text, 64)
		t, err := serialTime(days + float64(daysTo1904*oneIf(s.book.from1904)))
		switch isClock := days < 1 || days == 1 && c.shown == asClock; {
		case bad != nil || err != nil || days < 0:
		case isClock && !s.values[c.column]:
			s.clocks[c.column] = line
			return dayClock(days)
		case !isClock && (c.shown == asDate || days >= firstLikelySerial):
			return t.Format(time.DateTime + ".999")
		}
	}
	if c.number && f > whole && s.values[c.column] {
		return withoutMark(c.text)
	}
	return c.text
}

// withoutMark spells 229.5 as 2295e-1, which says nothing about the decimal mark of the sheet's text and is not read by it.
func withoutMark(number string) string {
	mantissa, exponent, _ := strings.Cut(strings.ToLower(number), "e")
	integer, fraction, _ := strings.Cut(mantissa, ".")
	power, err := strconv.Atoi(cmp.Or(exponent, "0"))
	if err != nil {
		return number
	}
	return fmt.Sprintf("%s%se%d", integer, fraction, power-len(fraction))
}

// fit checks the sheet against the roles of its columns, and writes it again if those change what a cell means.
func (s *sheetText) fit(t *table, j *job) error {
	s.values = map[int]bool{}
	var lengths []string
	again := j.Decimal == ','
	heading := t.headingLine * oneIf(t.headingLine < t.sample[0].line) // there may be none
	for c, line := range s.uncalculated {
		if c >= len(t.headings) && line >= heading {
			return fmt.Errorf("row %d %s", line, neverCalculated)
		}
	}
	for c := range t.headings {
		s.values[c] = t.isFree(c, &j.Options)
		switch {
		case t.isAmong(c, j.SkipColumns):
		case s.uncalculated[c] >= max(heading, 1):
			return fmt.Errorf("row %d of %q %s, or pass --skip-column %[2]q", s.uncalculated[c], t.name(c), neverCalculated)
		case !s.values[c]:
		case s.mergedNumbers[c] > heading:
			return fmt.Errorf("row %d of %q has a number that is merged over several rows, and so has no one time: "+
				"pass --tag-column %[2]q if it names a device, or --skip-column %[2]q, or unmerge the cells", s.mergedNumbers[c], t.name(c))
		case s.clocks[c] > heading:
			lengths, again = append(lengths, t.name(c)), true
		case s.marked[c] > heading:
			again = true
		}
	}
	if lengths != nil {
		j.report.note("the lengths of time in %s are stored in days, as the sheet holds them", quoteAll(lengths))
	}
	t.typed, t.trueBlanks = true, map[int]bool{}
	for first := range s.merged {
		t.trueBlanks[first.column] = t.trueBlanks[first.column] || first.row > heading
	}
	if again {
		t.likelyDot = false
		return j.source.replace(s.write)
	}
	return nil
}

// dayClock spells a fraction of a day as a time of day, to the millisecond as spreadsheets keep it.
func dayClock(fraction float64) string {
	t, _ := serialTime(fraction) // it is in range
	if clock := t.Format(time.TimeOnly + ".999"); fraction < 0.5 || !strings.HasPrefix(clock, "00") {
		return clock
	}
	return "24:00:00"
}
