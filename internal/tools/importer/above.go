package importer

import (
	"fmt"
	"slices"
	"strings"
)

// checkNoDataAbove makes sure that the rows above the headings are titles and settings, which import leaves out.
func (p *top) checkNoDataAbove(headings *row) error {
	if p.HeadingLine > 0 {
		return nil
	}
	own := &row{} // the last row of words, which may head the rows below it
	for i := 0; p.rows[i].line < headings.line; i++ {
		switch r := resplit(&p.rows[i]); {
		case isSetting(r), isComment(r):
		case r.numbersBeside(-1) == 0:
			if len(filledCells(r)) > 1 && !slices.ContainsFunc(own.cells, p.namesTime) {
				own = r
			}
		case p.isShapedLikeData(r, own), p.continues(r, resplit(&p.rows[i+1]), own, headings), p.isUnderSameNames(r, own, headings):
			return fmt.Errorf("line %d looks like data, but stands above the headings on line %d: import each table from a file of its own, "+
				"or pass --heading-line %[2]d to leave out what is above them", r.line, headings.line)
		}
	}
	return nil
}

// resplit returns a row as it would be with another delimiter, if it has one.
func resplit(r *row) *row {
	if line := strings.Join(r.cells, ","); strings.ContainsAny(line, ";|\t") {
		return &row{line: r.line, cells: splitAnyhow(line)}
	}
	return r
}

// isShapedLikeData reports whether a row has a numeric time, and its other numbers, where the first row of data has them.
func (p *top) isShapedLikeData(r, own *row) bool {
	name := own.cell(p.key)
	return isPlainNumber(r.cell(p.key)) && r.numbersBeside(p.key) > 0 && (name == "" || p.namesTime(name)) && (isLikelyEpoch(r.cell(p.key)) ||
		slices.EqualFunc(r.cells, p.rows[p.first].cells, func(a, b string) bool { return isNumeric(a) == isNumeric(b) }))
}

// continues reports whether two rows have times in one column, and numbers beside them. One such row may describe the file.
func (p *top) continues(r, next, own, headings *row) bool {
	for c := range r.cells {
		isTimed := func(r *row) bool {
			when, name := r.cell(c), own.cell(c)
			return r.numbersBeside(c) > 0 && (p.times.isDate(when) || isLikelyEpoch(when) && (name == "" || p.namesTime(name)) ||
				isPlainNumber(when) && name != "" && name == headings.cell(p.key))
		}
		if isTimed(r) && isTimed(next) {
			return true
		}
	}
	return false
}

// isUnderSameNames reports whether a row has a time and a number under two of the file's headings.
func (p *top) isUnderSameNames(r, own, headings *row) bool {
	at := slices.Index(own.cells, headings.cell(p.key))
	if at < 0 || !hasDigit(r.cell(at)) {
		return false
	}
	for c, name := range own.cells {
		if c != at && name != "" && isNumeric(r.cell(c)) && slices.Contains(headings.cells, name) {
			return true
		}
	}
	return false
}
