package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/transform"
)

// maxRecordBytes keeps a quote that never closes from pulling the whole file into memory.
const maxRecordBytes = 16 << 20

var errLongRecord = fmt.Errorf("it is longer than %d bytes, or has a quote that is never closed", maxRecordBytes)

// recordLimit counts what has been read since the last record, and remembers the last byte.
type recordLimit struct {
	io.Reader
	pending int
	total   int64
	last    byte
}

func (l *recordLimit) Read(p []byte) (int, error) {
	if l.pending > maxRecordBytes {
		return 0, errLongRecord
	}
	n, err := l.Reader.Read(p)
	if n > 0 {
		l.pending, l.total, l.last = l.pending+n, l.total+int64(n), p[n-1]
	}
	return n, err
}

// readRecords calls visit with each record of delimited text. A row's cut only says that no line break ends it.
func readRecords(text io.Reader, delimiter rune, visit func(*row) error) error {
	limit := &recordLimit{Reader: text}
	in := csv.NewReader(bufio.NewReaderSize(limit, readBytes))
	in.Comma, in.FieldsPerRecord, in.ReuseRecord = delimiter, -1, true
	in.LazyQuotes = true                    // a text cell such as 5" pipe is common; checkQuotes catches the harm
	in.TrimLeadingSpace = delimiter != '\t' // it would take a tab for space, and lose empty cells
	var r row
	for {
		cells, err := in.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", r.line, err)
		}
		for i, cell := range cells {
			cells[i] = strings.TrimSpace(cell)
		}
		r.line, _ = in.FieldPos(0)
		r.cells, r.cut, limit.pending = cells, in.InputOffset() == limit.total && limit.last != '\n', 0
		if err := visit(&r); err != nil {
			return err
		}
	}
}

func (j *job) openDelimited(times *timeline) (*table, error) {
	head, err := j.source.head(j.Encoding)
	if err != nil {
		return nil, err
	}
	lineEnds := transform.Transformer(transform.Nop)
	if !bytes.Contains(head, []byte("\n")) { // the CSV of Excel for Mac
		lineEnds, head = returnsToNewlines{}, bytes.ReplaceAll(head, []byte("\r"), []byte("\n"))
	}
	if bytes.Count(head, []byte{0}) > len(head)/8 {
		return nil, errors.New("this is not UTF-8 text: if it is UTF-16 without a byte-order mark, pass --encoding utf-16le")
	}
	p := splitTop(head, &j.Options, times)
	if err := p.findData(); err != nil {
		return nil, err
	}
	heading, names, err := p.findHeadings()
	if err != nil {
		return nil, err
	}
	t := &table{headings: names, sample: p.data(), above: p.rows[:p.first], headingLine: heading.line, likelyDot: p.delimiter == ','}
	firstLine := t.sample[0].line
	if heading.line > 0 {
		j.report.note("the headings are on %s %d", times.place, heading.line)
	} else {
		t.headingLine = firstLine
		j.report.note("there are no headings, so the columns are named by their numbers")
	}
	if err := j.findTime(t, times); err != nil {
		return nil, err
	}
	t.rows = func(phase string, visit func(*row) error) error {
		return j.source.readText(phase, j.Encoding, func(text io.Reader) error {
			return readRecords(transform.NewReader(text, lineEnds), p.delimiter, func(r *row) error {
				if r.line <= heading.line || r.line < firstLine && t.isUnitRow(r) || slices.Contains(notHeadings, r.cell(0)) {
					return nil
				}
				r.cut = r.cut && len(r.cells) < len(t.headings)
				if again, err := t.isHeadingAgain(r, heading); again || err != nil {
					return err
				}
				if err := t.checkQuotes(r, p.delimiter); err != nil {
					return err
				}
				return visit(r)
			})
		})
	}
	return t, nil
}

type returnsToNewlines struct{ transform.NopResetter }

func (returnsToNewlines) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	return transform.Nop.Transform(dst, bytes.ReplaceAll(src, []byte("\r"), []byte("\n")), atEOF)
}

// isUnitRow reports whether a row above the data describes the columns, although it may hold a unit such as "1".
// It must not pass for a first row of data with a bad time.
func (t *table) isUnitRow(r *row) bool {
	if startsWithDigit(t.time.text(r)) {
		return false
	}
	return !slices.ContainsFunc(r.cells, func(cell string) bool { return cell != "1" && isNumeric(cell) }) &&
		slices.ContainsFunc(t.values, func(c int) bool { return r.cell(c) != "" && !isNumeric(r.cell(c)) })
}

// isHeadingAgain finds the seams of files that were joined. Other headings there would put values in the wrong series.
func (t *table) isHeadingAgain(r, headings *row) (bool, error) {
	when, heading := r.cell(t.time[0].column), headings.cell(t.time[0].column)
	if heading == "" || when != "" && isDigit(when[len(when)-1]) && isDigit(when[0]) && !isPlainNumber(heading) {
		return false, nil
	}
	if len(r.cells) > 0 {
		r.cells[0] = strings.Trim(r.cells[0], "\ufeff\"")
	}
	if !slices.Contains(r.cells, heading) {
		return false, nil
	}
	for c := range max(len(r.cells), len(headings.cells)) {
		if r.cell(c) != headings.cell(c) {
			return true, fmt.Errorf("line %d starts another table, with other headings: import each table from a file of its own", r.line)
		}
	}
	return true, nil
}

// checkQuotes finds a stray quote that has swallowed the rows after it.
func (t *table) checkQuotes(r *row, delimiter rune) error {
	for _, cell := range r.cells {
		if strings.IndexByte(cell, '\n') < 0 {
			continue
		}
		for _, line := range strings.Split(cell, "\n")[1:] {
			cells := row{cells: strings.Split(line, string(delimiter))}
			when := strings.Trim(cells.cell(t.time[0].column), `" `)
			if _, isDate := parseStamp(when); len(cells.cells) > 1 && (isDate || isPlainNumber(when)) {
				return fmt.Errorf("line %d has a quote that is not closed, and it hides the rows after it", r.line)
			}
		}
	}
	return nil
}
