package loader

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// isNoText reports whether a cell is what programs write for one that has none.
func isNoText(cell string) bool {
	return slices.Contains([]string{"", "NA", "<NA>", "#N/A", "NULL", "null", "NaN", "nan", `\N`}, cell)
}

// typeOf returns the type that a row of an export states, if any.
func (t *table) typeOf(r *reader.Row) string {
	if len(t.typed) == 0 {
		return ""
	}
	return r.Cell(t.typed[0])
}

// These continue a sentence that starts with the cell.
var (
	errChanged    = errors.New("may be what another program has left of some other string: import the file as it was first written")
	errBadQuotes  = errors.New("is not quoted as in an export")
	errNotText    = errors.New("is text in a row whose type is not")
	errNotDecoded = errors.New("is not UTF-8: pass the file's encoding, such as --encoding windows-1252")
)

// text reads a cell as text.
func (t *table) text(r *reader.Row, column int) (content, error) {
	s := r.Unfolded(column)
	switch declared := r.Declared(column).IsString(); {
	case len(t.typed) > 0:
		return t.exportedText(r, column)
	case declared && !math.IsNaN(r.Float(column)):
		return content{}, errChanged
	case declared && (r.Verbatim(column) != "" || r.Declared(column).Quoted):
		s = r.Verbatim(column)
	case isNoText(s):
		return content{}, nil
	}
	if parse.CheckText(s) != nil {
		return content{}, errNotDecoded
	}
	return content{kind: words, text: t.unquoted(s, column)}, nil
}

// unquoted takes off the quotes that the mapping says were added.
func (t *table) unquoted(cell string, column int) string {
	if t.Columns[column].Quotes == mapping.AddedQuotes && t.quoting.Added(cell) {
		cell, _ = flat.Unquote(cell)
	}
	return cell
}

// exportedText reads the text of a row that states its type.
func (t *table) exportedText(r *reader.Row, column int) (content, error) {
	cell := strings.TrimSpace(r.Verbatim(column))
	s, quoted := flat.Unquote(cell)
	switch isText := t.typeOf(r) == "text"; {
	case !isText && isNoText(cell):
		return content{}, nil
	case !isText:
		return content{}, errNotText
	case !math.IsNaN(r.Float(column)), slices.Contains(t.file.Integers, column), r.IsNull(column):
		return content{}, errChanged
	case !t.quotedText:
		s = r.Verbatim(column)
	case quoted:
	case strings.HasPrefix(cell, `"`):
		return content{}, errBadQuotes
	case isLeftOver(cell) && !r.OnlyTextQuoted && (flat.Changeable.Cell(cell) != cell || t.With(mapping.Series) != nil): // only a table leaves 17 bare
		return content{}, errChanged
	}
	return content{kind: words, text: s}, nil
}

var dayAndMonth = regexp.MustCompile(`^\d\d?[-. ]+\pL{3}$`)

// isLeftOver reports whether a program may have written a cell for a string that it took for no value, a number, a boolean or a date.
// Exports of release 0.6.0 have no quotes of their own around words such as true and Mar-2.
func isLeftOver(cell string) bool {
	_, dated := parse.Date(cell)
	return isNoText(cell) || parse.IsNumeric(cell) || parse.StartsWithDigit(cell) && dated || dayAndMonth.MatchString(cell)
}

func (t *table) checkTexts(r *reader.Row) error {
	if typ := t.typeOf(r); len(t.typed) > 0 {
		if typ != "float" && typ != "integer" && typ != "text" {
			return fmt.Errorf("the type %.40q is not one of float, integer and text", typ)
		}
		return nil
	}
	for _, columns := range [...][]int{t.texts, t.asides} {
		for _, c := range columns {
			if parse.IsNumeric(r.Cell(c)) && !r.Declared(c).IsString() && (t.Columns[c].Role != mapping.Text || !slices.Contains(t.file.Strings, c)) {
				return fmt.Errorf(`%q has the number %.40s, but the role %q: give it the role "value" or "skip"`, t.NameOf(c), r.Cell(c), t.Columns[c].Role)
			}
		}
	}
	for _, c := range t.texts {
		if err := parse.CheckText(r.Cell(c)); err != nil {
			return fmt.Errorf("%q: %w, or pass --skip-column %[1]q", t.NameOf(c), err)
		}
	}
	return nil
}

// textName keeps apart the text of rows that name different series, such as the quality of each.
func (t *table) textName(d *device, column int) string {
	switch {
	case d.name == "":
		return t.NameOf(column)
	case len(t.typed) > 0, t.Columns[column].Role == mapping.Value:
		return d.name
	}
	return d.name + "_" + t.NameOf(column)
}
