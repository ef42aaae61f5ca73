package reader

import (
	"slices"
	"strings"
	"testing"
)

func FuzzKeptSpacesChangeNoCell(f *testing.F) {
	f.Add("a, b\n\n c , \n", uint8(0))
	f.Add("a\t b\t\t c \t \n", uint8(1))
	f.Fuzz(func(t *testing.T, text string, delimiter uint8) {
		read := func(d dialect) (cells []string) {
			d.delimiter = rune(",\t;|"[delimiter%4])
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
	})
}
