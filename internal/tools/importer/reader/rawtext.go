package reader

import (
	"bytes"
	"encoding/csv"
	"strings"
	"unicode"
)

// rawText holds the text that package csv has read, from the start of its latest record.
type rawText struct {
	bytes.Buffer
	breaks int // before that
}

// mendBareCells takes a record of some size. Its cells without quotes get back the spaces before them, which package csv
// skips to find a quote. They lose the CRs after them, which are left from the ends of lines.
func (t *rawText) mendBareCells(in *csv.Reader, cells []string, size int) {
	raw, at := t.Next(size), t.breaks+1
	t.breaks += bytes.Count(raw, newline)
	for i, cell := range cells {
		line, column := in.FieldPos(i)
		for ; at < line; at++ {
			_, raw, _ = bytes.Cut(raw, newline)
		}
		if from := min(column-1, len(raw)); from == len(raw) || raw[from] != '"' {
			spaces := raw[len(bytes.TrimRightFunc(raw[:from], unicode.IsSpace)):from]
			cells[i] = strings.TrimRight(string(spaces)+cell, "\r")
		}
	}
}
