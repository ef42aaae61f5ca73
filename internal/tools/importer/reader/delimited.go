package reader

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/shardline/shardline/internal/tools/render"
)

// maxRecordBytes keeps a quote that never closes from pulling the whole file into memory.
const maxRecordBytes = 16 << 20

var errLongRecord = fmt.Errorf("it is longer than %d bytes, or has a quote that is never closed", maxRecordBytes)

// recordLimit counts what has been read since the last record, and remembers the last byte and where its line starts.
type recordLimit struct {
	io.Reader
	pending          int
	total, lineStart int64
	last             byte
}

func (l *recordLimit) Read(p []byte) (int, error) {
	if l.pending > maxRecordBytes {
		return 0, errLongRecord
	}
	n, err := l.Reader.Read(p)
	if end := bytes.LastIndexByte(p[:n], '\n'); end >= 0 {
		l.lineStart = l.total + int64(end) + 1
	}
	if n > 0 {
		l.pending, l.total, l.last = l.pending+n, l.total+int64(n), p[n-1]
	}
	return n, err
}

// Records calls visit with each record of delimited text.
func Records(text io.Reader, delimiter rune, visit func(*Row) error) error {
	return dialect{delimiter: delimiter, escape: NoEscape}.records(text, visit)
}

// dialect is how text is split into cells.
type dialect struct {
	delimiter rune
	escape    Escape
	// A program wrote it, so that a quote after spaces opens no cell, and every CR is part of one if its lines end without one.
	ownSpaces, ownReturns bool
	typed                 bool // its rows end in an export's type and text
}

// hiddenReturn, which UTF-8 never has, stands for a CR while package csv reads it, as that drops one before a line feed.
const hiddenReturn = "\xff"

func (d dialect) records(text io.Reader, visit func(*Row) error) error {
	if d.ownReturns {
		text = transform.NewReader(text, replaceReturns{with: hiddenReturn})
	}
	if d.escape == Backslash {
		spelled := string(d.delimiter)
		text = transform.NewReader(text, &unescape{delimiter: spelled[len(spelled)-1]})
	}
	var raw rawText
	if !d.ownSpaces {
		text = io.TeeReader(text, &raw)
	}
	delimiter, limit := d.delimiter, &recordLimit{Reader: text}
	in := csv.NewReader(bufio.NewReaderSize(limit, readBytes))
	in.Comma, in.FieldsPerRecord, in.ReuseRecord = delimiter, -1, true
	in.LazyQuotes = true                                    // a text cell such as 5" pipe is common; checkQuotes catches the harm
	in.TrimLeadingSpace = delimiter != '\t' && !d.ownSpaces // it would take a tab for space, and lose empty cells
	var r Row
	var start int64 // of the record
	for {
		cells, err := in.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", r.Line, err)
		}
		if d.escape == "" && !d.ownSpaces {
			if err := checkNoEscapes(raw.Bytes()[:in.InputOffset()-start], in); err != nil {
				return err
			}
		}
		if r.secondQuoted = len(cells) >= 3 && len(cells) <= 5; r.secondQuoted {
			_, second := in.FieldPos(1)
			_, third := in.FieldPos(2)
			r.secondQuoted = third-second == len(cells[1])+len(`"",`)
		}
		if last := len(cells) - 1; delimiter == ' ' && last > 0 && cells[last] == "" { // spaces end the line
			cells = cells[:last]
		}
		if r.Cut = in.InputOffset() == limit.total && limit.last != '\n'; r.Cut && limit.last != '"' {
			// The last cell takes one byte more than it has if a quote opens it.
			if line, from := in.FieldPos(len(cells) - 1); int(limit.total-limit.lineStart)-(from-1) == len(cells[len(cells)-1])+1 && limit.last > ' ' {
				return fmt.Errorf("line %d has a quote that is not closed, so the file is cut short", line)
			}
		}
		r.OnlyTextQuoted = d.typed && len(cells) > 1 && onlyLastQuoted(in, cells, start)
		if !d.ownSpaces {
			r.quotedBlanks = raw.mendBareCells(in, cells, int(in.InputOffset()-start))
		}
		start, r.untrimmed = in.InputOffset(), r.untrimmed[:0]
		for i, cell := range cells {
			if d.ownReturns {
				cell = strings.ReplaceAll(cell, hiddenReturn, "\r")
			}
			cells[i], r.untrimmed = strings.TrimSpace(cell), append(r.untrimmed, cell)
		}
		if slices.Equal(cells, r.untrimmed) {
			r.untrimmed = r.untrimmed[:0]
		}
		r.Line, _ = in.FieldPos(0)
		lastLine, _ := in.FieldPos(len(cells) - 1)
		r.Multiline = lastLine != r.Line || strings.Contains(cells[len(cells)-1], "\n")
		r.Cells, limit.pending = cells, 0
		if err := visit(&r); err != nil {
			return err
		}
	}
}

// onlyLastQuoted looks at the last two cells of the latest record, which began at some offset.
func onlyLastQuoted(in *csv.Reader, cells []string, start int64) bool {
	last := len(cells) - 1
	_, before := in.FieldPos(last - 1)
	_, from := in.FieldPos(last)
	return from-before == len(cells[last-1])+len(",") && int(in.InputOffset()-start)-from >= len(cells[last])+len(`""`)
}

// Head returns the first lines of delimited text, each ended by a line feed.
func (s *Source) Head(encoding string) ([]byte, error) {
	head, err := s.head(encoding)
	if bytes.Count(head, []byte{0}) > len(head)/8 {
		return nil, errors.New("this is not UTF-8 text: if it is UTF-16 without a byte-order mark, pass --encoding utf-16le")
	}
	if endsLinesWithReturns(head) {
		head = bytes.ReplaceAll(head, []byte("\r"), newline)
	}
	return head, err
}

func (s *Source) openDelimited(how Settings) (*Table, error) {
	head, err := s.head(how.Encoding)
	if err != nil {
		return nil, err
	}
	lineEnds := transform.Transformer(transform.Nop)
	if endsLinesWithReturns(head) {
		lineEnds = replaceReturns{with: "\n"}
	}
	t := &Table{Unit: "line"}
	t.Delimiter, _ = utf8.DecodeRuneInString(how.Delimiter)
	ending := typedHeadings.Find(head)
	if !bytes.ContainsRune(ending, t.Delimiter) { // a title
		ending = nil
	}
	crlf := bytes.HasSuffix(ending, []byte("\r\n")) || bytes.Contains(head, []byte("\"\r\n"))
	d := dialect{delimiter: t.Delimiter, escape: how.Escape, typed: ending != nil, ownSpaces: ending != nil}
	d.ownReturns = d.typed && !crlf && !exportStart.Match(head) // an export escapes its CRs
	marked, err := isMarkedTable(head)
	if err != nil {
		return nil, err
	}
	t.Rows = func(phase string, visit func(*Row) error) error {
		return s.readText(phase, how.Encoding, func(text io.Reader) error {
			if marked {
				text = &wholeTable{Reader: text}
			}
			return d.records(transform.NewReader(text, lineEnds), visit)
		})
	}
	if t.Export = exportStart.Match(head) || string(head) == render.EmptyExport; t.Export {
		t.Rows = t.Rows.wholeExports()
	} else {
		t.Rows = t.Rows.annotated()
	}
	return t, nil
}

// typedHeadings matches those of an export with text, whichever program has saved it.
var typedHeadings = regexp.MustCompile(`^.*(name|series).*[^\w" \n]"?value"?[^\w" \n]"?type"?[^\w" \n]"?text"?\r?\n`)

// exportStart matches an export's headings, and then a series in quotes.
var exportStart = regexp.MustCompile(`^series,time,value(?:,type(?:,text)?)?\r?\n"([\w:]+|[\w:]*\{.*""\})",`)

// wholeExports returns a reading that fails if a CSV export, or one of several in a file, lacks its end.
// An export has the times of its first and last rows in quotes. See render.NewExportCSV.
func (read Reading) wholeExports() Reading {
	return func(phase string, visit func(*Row) error) error {
		rows, line, open := 0, 0, false
		end := func() error {
			if rows = 0; open {
				return fmt.Errorf("the export is cut short after line %d: copy or export it again, or, if rows were left out on purpose, "+
					"remove the quotes around its first time", line)
			}
			return nil
		}
		var marked bool
		err := read(phase, func(r *Row) error {
			switch {
			case r.Cut:
				return fmt.Errorf("the export is cut short in line %d, which no line break ends: copy or export it again", r.Line)
			case r.Cell(1) == "time":
				return cmp.Or(end(), visit(r))
			case rows == 0:
				marked = r.secondQuoted
			}
			rows, line, open = rows+1, r.Line, marked && (rows == 0 || !r.secondQuoted)
			return visit(r)
		})
		return cmp.Or(err, end())
	}
}

// replaceReturns puts another byte in place of each CR.
type replaceReturns struct {
	transform.NopResetter
	with string
}

func (r replaceReturns) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	return transform.Nop.Transform(dst, bytes.ReplaceAll(src, []byte("\r"), []byte(r.with)), atEOF)
}

// loneReturn matches a CR that ends a line by itself. One before a delimiter is left from files that were pasted side by side.
var loneReturn = regexp.MustCompile(`\r[^\r\n,;|\t]`)

// endsLinesWithReturns reports whether a text's lines end as those of Excel for Mac do.
func endsLinesWithReturns(head []byte) bool {
	feeds := bytes.Count(bytes.TrimRight(head, "\r\n"), newline)
	return feeds == 0 || len(loneReturn.FindAllIndex(head, feeds+1)) > feeds
}
