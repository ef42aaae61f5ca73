package reader

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
)

func FuzzKeptSpacesChangeNoCell(f *testing.F) {
	f.Add("a, b\n\n c , \n", uint8(0))
	f.Add("a\t b\t\t c \t \n", uint8(1))
	f.Add(`\"`, uint8(0))
	f.Add("a, \"b\n\", c \r\r\n\n d,  \n, ", uint8(0))
	f.Fuzz(func(t *testing.T, text string, delimiter uint8) {
		comma := rune(",\t;|"[delimiter%4])
		read := func(d dialect) (cells []string) {
			d.delimiter, d.escape = comma, NoEscape // as package csv reads a backslash
			if err := d.records(strings.NewReader(text), func(r *Row) error {
				for c := range r.Cells {
					cells = append(cells, r.Verbatim(c))
				}
				return nil
			}); err != nil {
				cells = append(cells, err.Error())
			}
			return cells
		}
		got, want := read(dialect{}), read(dialect{ownSpaces: true})
		if !strings.ContainsAny(text, "\"\r") && !slices.Equal(got, want) {
			t.Fatalf("with their spaces, the cells are %q, not %q", got, want)
		}
		plain := csv.NewReader(strings.NewReader(text))
		plain.Comma, plain.FieldsPerRecord, plain.LazyQuotes, plain.TrimLeadingSpace = comma, -1, true, comma != '\t'
		records, err := plain.ReadAll()
		alike := func(a, b string) bool { return strings.TrimSpace(a) == strings.TrimSpace(b) }
		cutShort := strings.HasSuffix(strings.Join(got, ""), "cut short") && !strings.HasSuffix(text, "\n") // which package csv does not mind
		if want := slices.Concat(records...); !cutShort && !slices.EqualFunc(got, want, alike) {
			t.Fatalf("the cells are %q, not %q (%v)", got, want, err)
		}
	})
}
