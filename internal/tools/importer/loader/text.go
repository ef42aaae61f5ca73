package loader

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// noText is what programs write for a cell that has none.
var noText = []string{"", "NA", "<NA>", "#N/A", "NULL", "null", "NaN", "nan", `\N`}

// typeOf returns the type that a row of an export states, if any.
func (t *table) typeOf(r *reader.Row) string {
	if len(t.typed) == 0 {
		return ""
	}
	return r.Cell(t.typed[0])
}

// text reads a cell of a column of text. One that has no value is no error.
func (t *table) text(r *reader.Row, column int) (s string, ok bool, err error) {
	s = r.Cell(column)
	switch {
	case len(t.typed) == 0:
		return s, !slices.Contains(noText, s), parse.CheckText(s)
	case t.file.Unit == "line" && strings.HasPrefix(s, `"`): // see flat.Quoting
		if s, err = strconv.Unquote(s); err != nil {
			err = fmt.Errorf("%.60s is not quoted as in an export", r.Cell(column))
		}
	}
	return s, t.typeOf(r) == "text", err
}

func (t *table) checkTexts(r *reader.Row) error {
	if typ := t.typeOf(r); len(t.typed) > 0 && typ != "float" && typ != "integer" && typ != "text" {
		return fmt.Errorf("the type %.40q is not one of float, integer and text", typ)
	}
	for _, columns := range [...][]int{t.texts, t.asides} {
		for _, c := range columns {
			if len(t.typed) == 0 && parse.IsNumeric(r.Cell(c)) {
				return fmt.Errorf(`%q has the number %.40s, but the role %q: give it the role "value" or "skip"`, t.NameOf(c), r.Cell(c), t.Columns[c].Role)
			}
		}
	}
	for _, c := range t.texts {
		if _, _, err := t.text(r, c); err != nil {
			return fmt.Errorf("%q: %w, or pass --skip-column %[1]q", t.NameOf(c), err)
		}
	}
	return nil
}

func (p *pass) addTexts(d *device, r *timed) {
	for i, c := range p.texts {
		s, ok, _ := p.text(r.Row, c) // the first reading has checked
		if !ok {
			continue
		}
		if err := spell.Check(s); err != nil {
			p.report.refuse(r.Line, 1, "%q: %v", p.NameOf(c), err)
			continue
		}
		to := &d.pieces[len(p.values)+i]
		if *to == nil {
			*to = p.sender.newPiece(p.textName(d, c), d.labels, 0)
		}
		p.sender.addText(*to, r.at, s, r.Line)
	}
}

// textName keeps apart the text of rows that name different series, such as the quality of each.
func (t *table) textName(d *device, column int) string {
	switch {
	case len(t.typed) > 0:
		return d.name
	case d.name != "":
		return d.name + "_" + t.NameOf(column)
	}
	return t.NameOf(column)
}
