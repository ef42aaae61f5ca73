package reader

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/parse"
)

const (
	zipMagic      = "PK\x03\x04"
	maxSheetCells = 1 << 28 // the empty ones within its width included
)

// sheet is one of a workbook. Its XML is slow to decode, so it is copied once to a file of CSV, where each row has its number,
// and then a text and a float for each cell.
type sheet struct {
	*Table
	book   *xlsx
	source *Source
	merged map[place]int // the last row of each area of several rows, by its first cell
}

func (s *Source) openWorkbook(name string) (*Table, error) {
	if err := s.unpack(zipMagic); err != nil {
		return nil, err
	}
	book, err := openXLSX(s.file, s.size)
	if err != nil {
		return nil, unreadable(err)
	}
	t := &Table{Unit: "row", Uncalculated: map[int]int{}, MergedDown: map[int]int{}, MergedNumbers: map[int]int{}}
	own := &sheet{Table: t, book: book, source: s, merged: map[place]int{}}
	t.Rows = Reading(own.read).annotated()
	if t.Sheet, err = own.choose(name); err != nil {
		return nil, err
	}
	if err := s.replace(own.write); err != nil || len(own.merged) == 0 {
		return t, err
	}
	return t, own.read("", func(r *Row) error {
		for c, cell := range r.Cells {
			if own.merged[place{r.Line, c}] > 0 && parse.IsNumeric(cell) {
				t.MergedNumbers[c] = r.Line
			}
		}
		return nil
	})
}

func unreadable(err error) error {
	return fmt.Errorf("this ZIP archive is damaged, or is no Excel workbook that import can read (%w): copy or save it again, or save the sheet as CSV", err)
}

// choose returns the named sheet, or the only one that may hold data.
func (s *sheet) choose(name string) (string, error) {
	sheets := s.book.names
	if name != "" && !slices.Contains(sheets, name) {
		return "", fmt.Errorf("--sheet %q is not among the sheets, which are %.1000s", name, parse.QuoteAll(sheets))
	}
	if len(sheets) > 1 && name == "" {
		sheets = slices.DeleteFunc(slices.Clone(sheets), func(sheet string) bool {
			_, err := s.book.readSheet(sheet, func(_ int, cells []sheetCell) error {
				if mayBeData(cells) {
					return ErrEnough
				}
				return s.source.ctx.Err()
			})
			if err == nil { // a damaged sheet may have held data
				s.SheetsLeftOut = append(s.SheetsLeftOut, sheet)
			}
			return err == nil
		})
	}
	switch {
	case len(sheets) == 0:
		return "", errors.New("no sheet of this Excel workbook holds numbers or times")
	case len(sheets) > 1 && name == "":
		return "", ask.For("--sheet", sheets[0], fmt.Errorf("the sheets %.1000s may all hold data: import each with --sheet, and its own --measurement or --label", parse.QuoteAll(sheets)))
	}
	return cmp.Or(name, sheets[0]), nil
}

// mayBeData reports whether a row has a number, or several cells with digits enough for a time in any format.
func mayBeData(cells []sheetCell) bool {
	const digitsOfTime = 4
	digits := 0
	for _, c := range cells {
		if c.uncalculated || parse.IsNumeric(strings.TrimSpace(c.text)) {
			return true
		}
		for _, letter := range c.text {
			if unicode.IsDigit(letter) {
				digits++
			}
		}
	}
	return len(cells) > 1 && digits >= digitsOfTime
}

func (s *sheet) write(w io.Writer) error {
	out, size := csv.NewWriter(w), 0
	var record []string
	var failure error
	areas, err := s.book.readSheet(s.Sheet, func(line int, cells []sheetCell) error {
		if len(cells) == 0 {
			return s.source.ctx.Err()
		}
		record = append(record, make([]string, max(3+2*cells[len(cells)-1].column-len(record), 0))...)
		clear(record)
		record[0] = strconv.Itoa(line)
		for _, c := range cells {
			if c.formula {
				s.Formulas++
			}
			if c.uncalculated {
				s.Uncalculated[c.column] = line
			} else {
				record[1+2*c.column], record[2+2*c.column] = s.spell(c)
			}
		}
		failure = cmp.Or(s.source.ctx.Err(), out.Write(record))
		if size += len(record) / 2; size > maxSheetCells {
			failure = fmt.Errorf("by row %d the sheet spans over %d cells, in %d columns: remove any stray cells on its right", line, maxSheetCells, len(record)/2)
		}
		return failure
	})
	if err != nil {
		return cmp.Or(failure, s.source.ctx.Err(), unreadable(err))
	}
	for _, a := range areas {
		if a.last.row > a.first.row {
			s.merged[a.first], s.MergedDown[a.first.column] = a.last.row, max(s.MergedDown[a.first.column], a.first.row)
		}
	}
	out.Flush()
	return out.Error()
}

// spell returns a cell's text, and its number if it can be a value. A time of day can be one, as a length of time in days.
func (s *sheet) spell(c sheetCell) (text, number string) {
	const daysTo1904 = 1462
	if c.shown != asNumber {
		days, bad := strconv.ParseFloat(c.text, 64)
		t, err := parse.Serial(days)
		if s.book.from1904 {
			t = t.AddDate(0, 0, daysTo1904)
		}
		switch {
		case bad != nil || err != nil:
		case days < 1 || days == 1 && c.shown == asClock:
			return parse.DayClock(days), c.text
		case c.shown == asDate || days >= parse.FirstLikelySerial:
			return t.Format(time.DateTime + ".999"), ""
		}
	}
	if f, _ := parse.Classify(c.text); c.number && f > parse.Whole {
		return c.text, c.text
	}
	return c.text, ""
}

// read gives a cell that is merged over several rows to each of them.
func (s *sheet) read(phase string, visit func(*Row) error) error {
	return s.source.read(phase, func(text io.Reader) error {
		r := Row{folded: true}
		var until []int // the last row that each cell stands in
		return dialect{delimiter: ',', ownSpaces: true, ownReturns: true}.records(text, func(record *Row) error {
			r.Line, _ = strconv.Atoi(record.Cells[0]) // write has spelled it
			for c := range len(record.Cells) / 2 {
				if c == len(until) {
					r.Cells, r.untrimmed, r.Floats, until = append(r.Cells, ""), append(r.untrimmed, ""), append(r.Floats, 0), append(until, 0)
				}
				if cell := record.Cells[1+2*c]; cell != "" || until[c] < r.Line {
					r.Cells[c] = strings.Join(strings.Fields(cell), " ") // a heading may be wrapped; see Row.Unfolded
					r.untrimmed[c], r.Floats[c], until[c] = record.Verbatim(1+2*c), math.NaN(), s.merged[place{r.Line, c}]
				}
				if number := record.Cells[2+2*c]; number != "" {
					r.Floats[c] = parse.Float(number)
				}
			}
			return visit(&r)
		})
	})
}
