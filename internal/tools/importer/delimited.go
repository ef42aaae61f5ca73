package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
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
		if r.secondQuoted = len(cells) == 3; r.secondQuoted {
			_, second := in.FieldPos(1)
			_, third := in.FieldPos(2)
			r.secondQuoted = third-second == len(cells[1])+len(`"",`)
		}
		if last := len(cells) - 1; delimiter == ' ' && last > 0 && cells[last] == "" { // spaces end the line
			cells = cells[:last]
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
	if endsLinesWithReturns(head) {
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
	if err := p.checkNoDataAbove(heading); err != nil {
		return nil, err
	}
	t := &table{headings: names, sample: p.data(), above: p.rows[:p.first], headingLine: heading.line, delimiter: p.delimiter, likelyDot: p.delimiter == ','}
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
				if err := t.checkQuotes(r, times); err != nil {
					return err
				}
				if r.line < firstLine && t.isTitle(r, heading, &j.Options) || slices.Contains(annotations, r.cell(0)) {
					return nil
				}
				if t.isHeadingAgain(r, heading) {
					return visit(&row{line: r.line, headings: true})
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

// isHeadingAgain finds the seams of files that were joined.
func (t *table) isHeadingAgain(r, headings *row) bool {
	at := t.time[0].column
	return headings.line > 0 && strings.Trim(r.cell(at), "\ufeff\"") == headings.cell(at) && gist(r) == gist(headings)
}

// isTitle reports whether a row above the data is none of it. One with a date of sorts and a number is data whose time cannot be read.
func (t *table) isTitle(r, headings *row, opts *Options) bool {
	when := r.cell(t.time[0].column)
	switch {
	case r.line == headings.line, r.line < opts.HeadingLine:
		return true
	case r.line < headings.line:
		return !startsWithDigit(when) || !dateOrClock.MatchString(when) || r.numbersBeside(t.time[0].column) == 0
	case headings.line == 0 && (opts.NoHeadings || isSetting(r)):
		dated := dateOrClock.MatchString(when) || anyYear.MatchString(when)
		return !startsWithDigit(when) && (!dated || isSetting(r) || r.numbersBeside(t.time[0].column) == 0)
	}
	return t.isUnitRow(r)
}

// loneReturn matches a CR that ends a line by itself. One before a delimiter is left from files that were pasted side by side.
var loneReturn = regexp.MustCompile(`\r[^\r\n,;|\t]`)

// endsLinesWithReturns reports whether a text's lines end as those of Excel for Mac do.
func endsLinesWithReturns(head []byte) bool {
	feeds := bytes.Count(bytes.TrimRight(head, "\r\n"), newline)
	return feeds == 0 || len(loneReturn.FindAllIndex(head, feeds+1)) > feeds
}
