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
// skips to find a quote, unless white space is the delimiter. They lose the CRs after them, which are left from the ends of lines.
// It returns the other cells that begin or end with blanks.
func (t *rawText) mendBareCells(in *csv.Reader, cells []string, size int) (quotedBlanks []int) {
	raw, at := t.Next(size), t.breaks+1
	t.breaks += bytes.Count(raw, newline)
	for i, cell := range cells {
		line, column := in.FieldPos(i)
		for ; at < line; at++ {
			_, raw, _ = bytes.Cut(raw, newline)
		}
		from := min(column-1, len(raw))
		if from < len(raw) && raw[from] == '"' {
			if strings.TrimSpace(cell) != cell {
				quotedBlanks = append(quotedBlanks, i)
			}
			continue
		}
		if from > 0 && rune(raw[from-1]) != in.Comma && !unicode.IsSpace(in.Comma) {
			cell = string(raw[len(bytes.TrimRightFunc(raw[:from], unicode.IsSpace)):from]) + cell
		}
		cells[i] = strings.TrimRight(cell, "\r")
	}
	return quotedBlanks
}
