package fold

import (
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Counts reports whether the Op gives a number even for text.
func (op Op) Counts() bool { return op == "count" || op == CountDistinct }

// GivesText reports whether it suits text, and then gives codes.
func (op Op) GivesText() bool {
	return op == "first" || op == "last" || op == Earliest || op == Latest || op == Mode || op == Distinct || op == Durations
}

// ComparesValues reports whether a result depends on which points have equal ones.
func (p *Plan) ComparesValues() bool { return p.histogram }

// Recode gives the answer's text the codes of another book, which takes its strings.
func (a *Answer) Recode(reducers []Reducer, into *spell.Book) {
	for _, row := range a.Rows {
		for k := 0; a.Strings != nil && series.IsText(row.Series.Name) && k < len(row.Columns); k++ {
			for i := 0; reducers[k].Op.GivesText() && i < len(row.Columns[k]); i++ {
				row.Columns[k][i].V = into.Take(a.Strings, row.Columns[k][i].V)
			}
		}
	}
	a.Strings = into
}
