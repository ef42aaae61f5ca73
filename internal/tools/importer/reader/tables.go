package reader

import (
	"bytes"
	"errors"
	"io"
	"regexp"
)

const tableTime = `\d{4}-\d\d-\d\dT[-+:.\dZ]+`

// A node's CSV table has the times of its first and last rows in quotes, unless they are one row. A line break ends each row, and no cell has one.
var (
	// A wide table of merged series has no heading of its own but the time's.
	tableHeadings = regexp.MustCompile(`(^|,)(time|start),`)
	namedHeadings = regexp.MustCompile(`^(name|(.*,)?(_db|_measurement)),`)
	markedRow     = regexp.MustCompile(`(^|,)"` + tableTime + `"(,|$)`)
	unmarkedRow   = regexp.MustCompile(`,` + tableTime + `,`)
	// Other programs may quote every string. A table quotes no plain word.
	quotedWord = regexp.MustCompile(`(^|,)"\pL[\pL\d_ ]*",`)
)

var (
	errCutTable = errors.New("the table is cut short: fetch it again, or, if rows were left out on purpose, remove the quotes around its first time")
	errCutRow   = errors.New("the table is cut short in its only row: fetch it again, or, if that row is whole, end it with a line break")
)

// isMarkedTable looks at the first lines of a text, of which the last may be cut. It fails if they show a table of one row that is.
func isMarkedTable(head []byte) (bool, error) {
	lines := bytes.SplitAfterN(head, newline, 4)
	switch {
	case len(lines) < 2 || !tableHeadings.Match(lines[0]) || quotedWord.Match(lines[1]):
		return false, nil
	case len(lines) == 4 && markedRow.Match(lines[2]) && len(bytes.TrimSpace(lines[3])) > 0: // another program has quoted every time
		return false, nil
	case len(lines) == 2 && namedHeadings.Match(lines[0]) && unmarkedRow.Match(lines[1]) && !bytes.HasSuffix(head, []byte("\r")):
		return false, errCutRow
	}
	return markedRow.Match(lines[1]), nil
}

// wholeTable reads a marked table, and fails in place of its end unless the last row has the mark.
type wholeTable struct {
	io.Reader
	lines int    // that have ended
	last  []byte // the latest line that is not blank, as far as it has come
	ended bool   // that has
}

func (w *wholeTable) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	for line := range bytes.Lines(p[:n]) {
		if w.ended && len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if w.ended {
			w.last = w.last[:0]
		}
		w.last = append(w.last, line...)
		if w.ended = bytes.HasSuffix(line, newline); w.ended {
			w.lines++
		}
	}
	const headingAndFirstRow = 2
	if errors.Is(err, io.EOF) && (w.lines <= headingAndFirstRow || !w.ended || !markedRow.Match(w.last)) {
		return n, errCutTable
	}
	return n, err
}
