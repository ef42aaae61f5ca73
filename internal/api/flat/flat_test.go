package flat

import (
	"bytes"
	"encoding/csv"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

func readCell(t *testing.T, s string) string {
	t.Helper()
	text := appendText(nil, s)
	cells, err := csv.NewReader(bytes.NewReader(text)).Read()
	if err != nil || len(cells) != 1 || bytes.ContainsAny(text, "\r\n") {
		t.Fatalf("%q is written as %q, which reads as %q and %v", s, text, cells, err)
	}
	return cells[0]
}

func TestOnlyTextThatAReaderWouldChangeGetsQuotes(t *testing.T) {
	for _, s := range []string{"RUN", "Größe", "a,b", `say "x"`, "17", "_measurement", "none", "Marsh 2", "a;b"} {
		if got := readCell(t, s); got != s {
			t.Errorf("%q becomes %q", s, got)
		}
	}
	for _, s := range []string{"", "=1+1", "-3", "@x", "007", "1-2", "1e5", "123456789012345678", "TRUE", "NA", "Mar-2", "SEPT1", "a ", "a\nb"} {
		if got := readCell(t, s); got != strconv.Quote(s) {
			t.Errorf("%q becomes %q", s, got)
		}
	}
}

func FuzzTextStaysText(f *testing.F) {
	for _, s := range []string{"a;=1", `a;"=1`, "a;\t=1", `"x"`, "\t=1", "1", "-5", "a\n=1", `"None"`} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if !utf8.ValidString(s) {
			return
		}
		for _, cell := range []string{readCell(t, s), Harmful.Cell(s), AllButWords.Cell(s)} {
			for piece := range strings.FieldsFuncSeq(cell, func(r rune) bool { return strings.ContainsRune(";\t\r\n", r) }) {
				if strings.IndexAny(strings.TrimLeft(piece, " "), "=+-@") == 0 && (cell == readCell(t, s) || !signedNumber.MatchString(cell)) {
					t.Errorf("%q is written as %q, which may be a formula", s, cell)
				}
			}
			if back, _ := Unquote(cell); back != s && (cell == readCell(t, s) || Harmful.Cell(back) == cell) {
				t.Errorf("%q reads back as %q", s, back)
			}
		}
	})
}
