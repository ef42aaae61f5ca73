package importer

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
)

// A sheet holds a date as a count of days, and only the cell's format tells it from a number. The library's row reader
// does not give the format, but applies it. So each format of time is replaced by one that shows only these marks.
const (
	dateMark  = "\x01date"
	clockMark = "\x01clock"
)

// maxWorkbookBytes bounds a workbook once it is unpacked.
const maxWorkbookBytes = 8 << 30

// openWorkbook turns a sheet into CSV, line for row, so that both obey the same rules.
func (j *job) openWorkbook(times *timeline) (t *table, err error) {
	defer recoverDamage(&err)
	j.report.Unit, times.place = "row", "row"
	book, err := j.source.workbook()
	if err != nil {
		return nil, err
	}
	defer book.Close()
	sheet, err := chooseSheet(book, j.Sheet)
	if err != nil {
		return nil, err
	}
	if err := j.source.replace(func(w io.Writer) error { return j.writeSheet(w, book, sheet) }); err != nil {
		return nil, err
	}
	j.Delimiter, j.Encoding = ',', ""
	j.report.note("the sheet is %q", sheet)
	return j.openDelimited(times)
}

func (s *source) workbook() (book *excelize.File, err error) {
	err = s.read(checking, func(r io.Reader) error {
		book, err = excelize.OpenReader(r, excelize.Options{UnzipSizeLimit: maxWorkbookBytes})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("this is a ZIP archive, but not an Excel workbook that import can read (%w): unpack it, or save the sheet as CSV", err)
	}
	return book, nil
}

// chooseSheet returns the named sheet, or the only one with numbers.
func chooseSheet(book *excelize.File, name string) (string, error) {
	sheets := book.GetSheetList()
	if name != "" && !slices.Contains(sheets, name) {
		return "", fmt.Errorf("--sheet %q is not among the sheets, which are %.1000s", name, quoteAll(sheets))
	}
	if len(sheets) > 1 && name == "" {
		sheets = slices.DeleteFunc(sheets, func(sheet string) bool { return !hasNumbers(book, sheet) })
	}
	switch {
	case len(sheets) == 0:
		return "", errors.New("no sheet of this ZIP archive or Excel workbook holds numbers")
	case len(sheets) > 1 && name == "":
		return "", fmt.Errorf("the sheets %.1000s all hold numbers: import each with --sheet, and its own --measurement or --label", quoteAll(sheets))
	}
	return cmp.Or(name, sheets[0]), nil
}

func hasNumbers(book *excelize.File, sheet string) bool {
	rows, err := book.Rows(sheet)
	if err != nil { // a chart
		return false
	}
	defer rows.Close()
	for rows.Next() {
		if cells, err := rows.Columns(excelize.Options{RawCellValue: true}); err != nil || slices.ContainsFunc(cells, isNumeric) {
			return true
		}
	}
	return false
}

// literalInFormat matches what a number format shows as it is, and its colours, conditions and locales.
var literalInFormat = regexp.MustCompile(`"[^"]*"|[\\_*].|\[[^\]hH][^\]]*\]|(?i:general)`)

// markOf returns the mark for a style that shows a time, or "".
func markOf(style *excelize.Style) string {
	if style.CustomNumFmt != nil {
		switch code := strings.ToLower(literalInFormat.ReplaceAllString(*style.CustomNumFmt, "")); {
		case strings.ContainsAny(code, "yd"):
			return dateMark
		case strings.ContainsAny(code, "hs"):
			return clockMark
		}
		return ""
	}
	switch id := style.NumFmt; { // the built-in formats of ECMA-376, part 1, 18.8.30
	case id >= 18 && id <= 21, id >= 32 && id <= 35, id >= 45 && id <= 47:
		return clockMark
	case id >= 14 && id <= 22, id >= 27 && id <= 36, id >= 50 && id <= 58:
		return dateMark
	}
	return ""
}

// markTimes makes each style of the workbook, in memory, show its mark or else the plain value.
func markTimes(book *excelize.File) error {
	if _, err := book.GetStyle(0); err != nil { // this loads the styles
		return nil //nolint:nilerr // a workbook without styles has no dates
	}
	marks := make([]string, len(book.Styles.CellXfs.Xf))
	for i := range marks {
		style, err := book.GetStyle(i)
		if err != nil {
			return err
		}
		marks[i] = markOf(style)
	}
	formats := map[string]*int{"": nil}
	for _, mark := range []string{dateMark, clockMark} {
		id, err := book.NewStyle(&excelize.Style{CustomNumFmt: new(`"` + mark + `"`)})
		if err != nil {
			return err
		}
		formats[mark] = book.Styles.CellXfs.Xf[id].NumFmtID
	}
	for i, mark := range marks {
		book.Styles.CellXfs.Xf[i].NumFmtID = formats[mark]
	}
	return nil
}

// sheetRows reads a sheet, blank rows included, as it is stored or as it is shown.
func sheetRows(book *excelize.File, sheet string, stored bool) reading {
	return func(_ string, visit func(*row) error) (err error) {
		defer recoverDamage(&err)
		rows, err := book.Rows(sheet)
		if err != nil {
			return err
		}
		defer rows.Close()
		for r := (row{}); err == nil && rows.Next(); {
			r.cells, err = rows.Columns(excelize.Options{RawCellValue: stored})
			if err == nil {
				err = visit(&r)
			}
		}
		return cmp.Or(err, rows.Error())
	}
}

// writeSheet reads the values and their marks side by side. Each has its own copy of the workbook, which is for one goroutine.
func (j *job) writeSheet(w io.Writer, book *excelize.File, sheet string) error {
	marked, err := j.source.workbook()
	if err != nil {
		return err
	}
	defer marked.Close()
	properties, err := book.GetWorkbookProps()
	err = errors.Join(err, markTimes(marked))
	if err != nil {
		return err
	}
	from1904 := properties.Date1904 != nil && *properties.Date1904
	var marksErr error
	nextMarks, stop := iter.Pull(func(yield func(*row) bool) {
		marksErr = sheetRows(marked, sheet, false).ahead()("", func(r *row) error {
			if !yield(r) {
				return errAbandoned
			}
			return nil
		})
	})
	defer stop()
	out, width := csv.NewWriter(w), 0
	err = sheetRows(book, sheet, true)("", func(r *row) error {
		marks, ok := nextMarks()
		if !ok {
			return cmp.Or(marksErr, io.ErrUnexpectedEOF)
		}
		for c, cell := range r.cells {
			r.cells[c] = spellCell(cell, marks.cell(c), from1904)
		}
		width = max(width, len(r.cells))
		if len(r.cells) > 0 { // a sheet leaves out a row's last empty cells
			r.cells = append(r.cells, make([]string, width-len(r.cells))...)
		}
		return cmp.Or(j.source.ctx.Err(), out.Write(r.cells))
	})
	out.Flush()
	return cmp.Or(err, out.Error())
}

func spellCell(cell, mark string, from1904 bool) string {
	const daysTo1904, clock = 1462, "15:04:05.999"
	days, err := strconv.ParseFloat(cell, 64)
	if err != nil {
		return strings.Join(strings.Fields(cell), " ") // a heading may be wrapped
	} else if mark != dateMark && mark != clockMark {
		return cell
	}
	t, err := serialTime(days + float64(daysTo1904*oneIf(from1904)))
	switch {
	case err != nil:
		return cell
	case days < 1:
		return t.Format(clock)
	case days == 1 && mark == clockMark:
		return "24:00:00"
	case mark == clockMark && days < firstLikelySerial: // a length of time
		return cell
	}
	return t.Format(time.DateOnly + " " + clock)
}
