package guess

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Reading is a way to name the columns under two rows of headings.
type Reading struct {
	Line  int // the row that it takes alone, or 0 if it has each caption hold for all columns up to the next
	names []string
}

// NameOf returns the name of a column, counted from 0, or "" if the rows do not reach it.
func (r Reading) NameOf(column int) string {
	if column >= len(r.names) {
		return ""
	}
	return r.names[column]
}

// readingsOf returns those of two rows besides their join: the upper alone, the lower alone, and with unbounded captions.
func readingsOf(upper, lower *reader.Row) []Reading {
	if lower.Line < upper.Line {
		upper, lower = lower, upper
	}
	width := max(len(upper.Cells), len(lower.Cells))
	captioned, caption := make([]string, width), ""
	for c := range captioned {
		caption = cmp.Or(upper.Cell(c), caption)
		captioned[c] = strings.TrimSpace(caption + " " + lower.Cell(c))
	}
	return []Reading{readAlone(upper, width), readAlone(lower, width), {names: captioned}}
}

func readAlone(r *reader.Row, width int) Reading {
	names, taken := make([]string, width), map[string]bool{}
	for c := range names {
		names[c] = uniqueName(cmp.Or(r.Cell(c), mapping.Unnamed+strconv.Itoa(c+1)), c, taken)
	}
	return Reading{r.Line, names}
}
