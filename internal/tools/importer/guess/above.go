package guess

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// checkNoDataAbove makes sure that the rows above the headings are titles and settings, which import leaves out.
func (p *top) checkNoDataAbove(headings *reader.Row) error {
	if p.HeadingLine > 0 {
		return nil
	}
	own := &reader.Row{} // the last row of words, which may head the rows below it
	for i := 0; p.rows[i].Line < headings.Line; i++ {
		switch r := resplit(&p.rows[i]); {
		case isSetting(r), r.IsComment():
		case r.NumbersBeside(-1) == 0:
			if len(r.Filled()) > 1 && !slices.ContainsFunc(own.Cells, p.namesTime) {
				own = r
			}
		case p.isShapedLikeData(r, own), p.continues(r, resplit(&p.rows[i+1]), own, headings), p.isUnderSameNames(r, own, headings),
			parse.StartsWithDigit(r.Cell(p.key)) && parse.DateOrClock.MatchString(r.Cell(p.key)) && r.NumbersBeside(p.key) > 0:
			return ask.For("--heading-line", strconv.Itoa(headings.Line), fmt.Errorf("line %d looks like data, but stands above the headings on line %d: import each table from a file of its own, "+
				"or pass --heading-line %[2]d to leave out what is above them", r.Line, headings.Line))
		}
	}
	return nil
}

// resplit returns a row as it would be with another delimiter, if it has one.
func resplit(r *reader.Row) *reader.Row {
	if line := strings.Join(r.Cells, ","); strings.ContainsAny(line, ";|\t") {
		return &reader.Row{Line: r.Line, Cells: parse.SplitAnyhow(line)}
	}
	return r
}

// isShapedLikeData reports whether a row has a numeric time, and its other numbers, where the first row of data has them.
func (p *top) isShapedLikeData(r, own *reader.Row) bool {
	name := own.Cell(p.key)
	return parse.IsPlain(r.Cell(p.key)) && r.NumbersBeside(p.key) > 0 && (name == "" || p.namesTime(name)) && (parse.IsLikelyEpoch(r.Cell(p.key)) ||
		slices.EqualFunc(r.Cells, p.rows[p.first].Cells, func(a, b string) bool { return parse.IsNumeric(a) == parse.IsNumeric(b) }))
}

// continues reports whether two rows have times in one column, and numbers beside them. One such row may describe the file.
func (p *top) continues(r, next, own, headings *reader.Row) bool {
	for c := range r.Cells {
		isTimed := func(r *reader.Row) bool {
			when, name := r.Cell(c), own.Cell(c)
			return r.NumbersBeside(c) > 0 && (p.times.IsDate(when) || parse.IsLikelyEpoch(when) && (name == "" || p.namesTime(name)) ||
				parse.IsPlain(when) && name != "" && name == headings.Cell(p.key))
		}
		if isTimed(r) && isTimed(next) {
			return true
		}
	}
	return false
}

// isUnderSameNames reports whether a row has a time and a number under two of the file's headings.
func (p *top) isUnderSameNames(r, own, headings *reader.Row) bool {
	at := slices.Index(own.Cells, headings.Cell(p.key))
	if at < 0 || !parse.HasDigit(r.Cell(at)) {
		return false
	}
	for c, name := range own.Cells {
		if c != at && name != "" && parse.IsNumeric(r.Cell(c)) && slices.Contains(headings.Cells, name) {
			return true
		}
	}
	return false
}
