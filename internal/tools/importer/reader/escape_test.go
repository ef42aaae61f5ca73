package reader

import (
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"
)

func FuzzEscapedCellsComeBack(f *testing.F) {
	f.Add(`a "b", \`, `\"`)
	f.Add("two\nlines", `""`)
	f.Fuzz(func(t *testing.T, a, b string) {
		if strings.Contains(a+b, "\r") || !utf8.ValidString(a) || !utf8.ValidString(b) {
			t.Skip()
		}
		escape, rows := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace, 0
		text := `"` + escape(a) + `",5" \pipe, "` + escape(b) + "\"\n"
		err := dialect{delimiter: ',', escape: Backslash}.records(iotest.OneByteReader(strings.NewReader(text)), func(r *Row) error {
			rows++
			if r.Verbatim(0) != a || r.Cell(1) != `5" \pipe` || r.Verbatim(2) != b {
				t.Errorf("%q was read as %q", text, r.Cells)
			}
			return nil
		})
		if err != nil || rows != 1 {
			t.Errorf("%q has %d rows, with the error %v", text, rows, err)
		}
	})
}
