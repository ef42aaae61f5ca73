package plan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/sampling/fold"
)

var modeReducer = fold.Reducer{Op: fold.Mode}

// foldModeOfText is fold for text, with the lowest string as the mode of a window in which none repeats. The store ranks only codes.
func (s *Session) foldModeOfText(ctx context.Context, sel Selection, names []string, spec fold.Spec) ([]fold.Row, error) {
	mode, asked := slices.Index(spec.Reducers, modeReducer), len(spec.Reducers)
	spec.Reducers = append(slices.Clip(spec.Reducers), fold.Reducer{Op: "count"}, fold.Reducer{Op: fold.Distinct})
	rows, err := s.fold(ctx, sel, names, spec)
	text := func(v fold.Value) string {
		text, _ := s.store.strings.String(v.V) // the reader has checked
		return text
	}
	for k, row := range rows {
		counts, distinct := row.Columns[asked], row.Columns[asked+1]
		for i, count := range counts {
			n := 0
			for n < len(distinct) && distinct[n].Window == count.Window {
				n++
			}
			if n == int(count.V) {
				row.Columns[mode][i] = slices.MinFunc(distinct[:n], func(a, b fold.Value) int { return cmp.Compare(text(a), text(b)) })
			}
			distinct = distinct[n:]
		}
		rows[k].Columns = row.Columns[:asked]
	}
	return rows, err
}
