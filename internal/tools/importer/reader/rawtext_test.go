package reader

import (
	"slices"
	"strings"
	"testing"
)

func FuzzKeptSpacesChangeNoCell(f *testing.F) {
	f.Add("a, \"b\n\", c \r\r\n\n d,  \n, ")
	f.Add("a, b\n\n c , \n")
	f.Fuzz(func(t *testing.T, text string) {
		read := func(d dialect, cell func(*Row, int) string) (cells []string) {
			d.delimiter = ','
			if err := d.records(strings.NewReader(text), func(r *Row) error {
				for c := range r.Cells {
					cells = append(cells, cell(r, c))
				}
				return nil
			}); err != nil {
				cells = append(cells, err.Error())
			}
			return cells
		}
		if got, want := read(dialect{mayOwnSpaces: true}, (*Row).Cell), read(dialect{}, (*Row).Cell); !slices.Equal(got, want) {
			t.Fatalf("the cells are %q, not %q", got, want)
		}
		got, want := read(dialect{mayOwnSpaces: true}, (*Row).Verbatim), read(dialect{ownSpaces: true}, (*Row).Verbatim)
		if !strings.ContainsAny(text, "\"\r") && !slices.Equal(got, want) {
			t.Fatalf("with their spaces, the cells are %q, not %q", got, want)
		}
	})
}
