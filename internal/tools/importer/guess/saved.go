package guess

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// savedLabel watches a label in an export's CSV for what other programs make of one that some series lack.
// R writes NA in the gaps. pandas reads whole numbers with gaps as floats, and writes 7 back as 7.0.
type savedLabel struct {
	column             int
	typed              bool // the file is no CSV, though it may have been
	gap, float, others bool
	quoted             bool
	null               string
}

var nulls = []string{"NA", "<NA>", "NULL", "null", "NaN", "nan", "None", `\N`}

func (l *savedLabel) observe(r *reader.Row) {
	cell := r.Cell(l.column)
	if l.typed {
		l.quoted = l.quoted || flat.Changeable.Added(cell)
		return
	}
	float := !l.others && isWholeFloat(cell)
	l.gap, l.float, l.others = l.gap || cell == "", l.float || float, l.others || cell != "" && !float
	if slices.Contains(nulls, cell) {
		l.null = cell
	} else if len(cell) > 1 && cell[0] == '"' && cell[len(cell)-1] == '"' {
		l.quoted = true
	}
}

func (g *guesser) checkSavedLabels() error {
	for _, l := range g.saved {
		if name := g.name(l.column); l.quoted || strings.HasPrefix(name, `"`) {
			return mapping.QuotesDoubt(name)
		} else if g.columns[l.column].Role == mapping.Name {
			continue
		}
		if l.gap && l.float && !l.others {
			return fmt.Errorf("the label %q has only values like 7.0, as pandas writes 7 in a column with gaps: %s", g.name(l.column), mappingAdvice)
		} else if l.null != "" && !l.gap {
			return fmt.Errorf("the label %q has %s, which may be a value or stand for an empty cell: %s", g.name(l.column), l.null, mappingAdvice)
		}
	}
	return nil
}

// savedText watches the text beside a column of names. It has added quotes if the file began as a table's CSV, and none if it began as Parquet.
type savedText struct {
	column       int
	quoted, bare bool // some cell has the quotes that a table adds; some cell lacks them
}

func (t *savedText) observe(r *reader.Row) {
	cell := r.Verbatim(t.column)
	switch {
	case r.Cell(t.column-1) != "text", cell == "", isWholeFloat(cell): // other programs make these of either
	case flat.Changeable.Added(cell):
		t.quoted = true
	case !t.bare:
		t.bare = flat.Changeable.Cell(cell) != cell
	}
}

func (g *guesser) settleSavedText() error {
	switch t, delimited := g.savedText, g.file.Delimiter != 0; {
	case t == nil:
	case t.quoted && t.bare == delimited: // the cells and the format disagree
		return mapping.QuotesDoubt(g.name(t.column))
	case t.bare:
		g.columns[t.column].Quotes = mapping.OwnQuotes
	}
	return nil
}

func isWholeFloat(cell string) bool { return strings.HasSuffix(cell, ".0") && parse.IsPlain(cell) }
