package reader

import (
	"encoding/xml"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A sheet ends at XFD1048576.
const lastRow, lastColumn = 1 << 20, 1 << 14

const maxMerged = 4 << 20

// place is where a cell is. Rows count from 1, and columns from 0.
type place struct{ row, column int }

// area is a rectangle of merged cells.
type area struct{ first, last place }

var reference = regexp.MustCompile(`^([A-Z]{1,3})(\d{1,7})$`)

// parsePlace reads a reference such as B7. A bad one gives the zero place.
func parsePlace(ref string) (p place) {
	if match := reference.FindStringSubmatch(ref); match != nil {
		for _, letter := range match[1] {
			p.column = 26*p.column + int(letter-'A') + 1
		}
		p.column--
		p.row, _ = strconv.Atoi(match[2]) // the pattern has checked it
	}
	return p
}

// sheetCell is a cell that holds something.
type sheetCell struct {
	column       int
	text         string
	number       bool // text is a number as the sheet stores it
	shown        shownAs
	formula      bool
	uncalculated bool
}

// storedRow is a row's XML. The numbers of rows and the references of cells are optional.
type storedRow struct {
	Number int `xml:"r,attr"`
	Cells  []struct {
		Ref     string    `xml:"r,attr"`
		Type    string    `xml:"t,attr"`
		Style   uint      `xml:"s,attr"`
		Formula *struct{} `xml:"f"`
		Value   *string   `xml:"v"`
		Inline  *richText `xml:"is"`
	} `xml:"c"`
}

// readSheet calls visit with the rows that a sheet stores, in order, and returns its merged areas.
func (x *xlsx) readSheet(name string, visit func(line int, cells []sheetCell) error) (merged []area, err error) {
	line := 0
	var cells []sheetCell
	err = x.walk(x.sheets[name], maxSheetBytes, func(in *xml.Decoder, e *xml.StartElement) error {
		switch e.Name.Local {
		case "mergeCell":
			for _, a := range e.Attr {
				if first, last, ok := strings.Cut(a.Value, ":"); ok && a.Name.Local == "ref" {
					merged = append(merged, area{parsePlace(first), parsePlace(last)})
				}
			}
			if len(merged) > maxMerged {
				return fmt.Errorf("it merges over %d areas", maxMerged)
			}
		case "row":
			r := storedRow{Number: line + 1}
			err := in.DecodeElement(&r, e)
			if err == nil && (r.Number <= line || r.Number > lastRow) {
				err = fmt.Errorf("the next is row %d", r.Number)
			}
			if err == nil {
				cells, err = x.appendCells(cells[:0], &r)
			}
			if err != nil {
				return fmt.Errorf("after row %d: %w", line, err)
			}
			line = r.Number
			return visit(line, cells)
		}
		return nil
	})
	return merged, err
}

func (x *xlsx) appendCells(cells []sheetCell, r *storedRow) ([]sheetCell, error) {
	column := -1
	for _, stored := range r.Cells {
		at := place{r.Number, column + 1}
		if stored.Ref != "" {
			at = parsePlace(stored.Ref)
		}
		if at.row != r.Number || at.column <= column || at.column >= lastColumn {
			return nil, fmt.Errorf("the cell %.20q is out of place", stored.Ref)
		}
		column = at.column
		c := sheetCell{column: column, formula: stored.Formula != nil}
		if stored.Value != nil {
			c.text = strings.TrimSpace(*stored.Value)
		}
		// A program that cannot calculate leaves a formula's result out, or writes 0 and asks for a calculation.
		c.uncalculated = stored.Formula != nil && stored.Inline == nil &&
			(x.behind || c.text == "" && (stored.Type != "str" || stored.Value == nil) || c.text == "0" && x.stale)
		switch {
		case stored.Inline != nil:
			c.text = stored.Inline.String()
		case c.text == "":
		case stored.Type == "s":
			n, err := strconv.Atoi(c.text)
			if err != nil || n < 0 || n >= len(x.strings) {
				return nil, fmt.Errorf("there is no string %.20q", c.text)
			}
			c.text = x.strings[n]
		case stored.Type == "" || stored.Type == "n":
			c.number = true
			if stored.Style < uint(len(x.styles)) {
				c.shown = x.styles[stored.Style]
			}
		default:
			c.text = (&richText{Text: c.text}).String()
		}
		if c.text != "" || c.uncalculated {
			cells = append(cells, c)
		}
	}
	return cells, nil
}
