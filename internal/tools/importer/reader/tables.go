package reader

import (
	"bytes"
	"errors"
	"io"
	"regexp"
)

// A node's CSV table has the times of its first and last rows in quotes, unless they are one row. No cell has a line break.
var (
	tableHeadings = regexp.MustCompile(`^(name|(.*,)?(_db|_measurement)),(.*,)?(time|start),`)
	markedRow     = regexp.MustCompile(`,"\d{4}-\d\d-\d\dT[-+:.\dZ]+",.*\r?\n`)
	// Other programs may quote every string. A table quotes no plain word.
	quotedWord = regexp.MustCompile(`(^|,)"\pL[\pL\d_ ]*",`)
)

var errCutTable = errors.New("the table is cut short: fetch it again, or, if rows were left out on purpose, remove the quotes around its first time")

// isMarkedTable looks at the first lines of a text.
func isMarkedTable(head []byte) bool {
	lines := bytes.SplitAfterN(head, newline, 3)
	return len(lines) > 1 && tableHeadings.Match(lines[0]) && markedRow.Match(lines[1]) && !quotedWord.Match(lines[1])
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
	if errors.Is(err, io.EOF) && (w.lines <= headingAndFirstRow || !markedRow.Match(w.last)) {
		return n, errCutTable
	}
	return n, err
}
