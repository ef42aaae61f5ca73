package loader

import (
	"errors"
	"math"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// kind is what a cell holds. A series has the greatest of its cells'.
type kind uint8

const (
	nothing kind = iota // it is empty, or has a mark for no value
	marks               // of a series: it has only those, and some may be text
	words
	number
)

// content is what a cell gives to store.
type content struct {
	kind kind
	v    float64
	text string
}

// isSomething reports whether the reading of a cell gives anything to store or to refuse.
func isSomething(c content, err error) bool { return c.kind != nothing || err != nil }

// These continue a sentence that starts with the cell.
var (
	errNotPlain  = errors.New("is not a plain number")
	errNotNumber = errors.New("is not the number that its type says")
	errMayBeText = errors.New(`may be text, or stand for no value: pass --marks text or --marks empty, or give the mapping such "marks"`)
	errNoMark    = errors.New(`is ambiguous, and the mapping gives its column no "decimal"`)
)

// value reads a cell in a column of values, of a series of some kind. Words there are the field's text.
func (t *table) value(r *reader.Row, column int, of kind) (content, error) {
	declared := r.Declared(column)
	if declared.IsString() {
		// Flux writes the empty string as it does a null.
		if r.Verbatim(column) == "" && !declared.Quoted && t.Columns[column].Heading == "_value" && parse.HasDigit(t.Time.Parts.Text(r)) {
			return t.doubtful("")
		}
		return t.text(r, column)
	}
	if v := r.Float(column); math.IsInf(v, 0) {
		return content{}, parse.ErrNotFinite
	} else if !math.IsNaN(v) {
		return content{kind: number, v: v}, nil
	}
	cell := r.Cell(column)
	switch f, plain := parse.Classify(cell); {
	case f.Numeric():
		mark, stated := t.decimalMark(column, declared)
		if !stated && f >= parse.DotEither {
			return content{}, errNoMark
		}
		v, err := parse.Number(cell, f, plain, mark)
		return content{kind: number, v: v}, err
	case of == marks && mayBeText(cell) && !declared.IsNumber() && len(t.typed) == 0 && !t.isIdleChannel(cell):
		return t.doubtful(cell)
	case cell == "", of != words && isNoValue(cell, f):
		return content{}, nil
	case declared.IsNumber(), len(t.typed) > 0, t.file.Export:
		return content{}, errNotNumber
	case f == parse.Dressed, parse.HasDigit(cell) && (of != words || parse.IsReadingLike(cell)): // "12.5x" is a value gone wrong
		return content{}, errNotPlain
	}
	return t.text(r, column)
}

func (t *table) decimalMark(column int, declared *reader.Declaration) (mark byte, stated bool) {
	switch own := t.Columns[column].Decimal; {
	case declared.Format != "" && declared.IsNumber() && strings.IndexAny(declared.Format, ".,") == 0:
		return declared.Format[0], true
	case own == mapping.Comma:
		return ',', true
	default:
		return '.', own != ""
	}
}

// isNoValue reports whether a cell among numbers is a mark such as n/a, #DIV/0! or ***.
func isNoValue(cell string, f parse.Form) bool {
	return f == parse.Missing || isNoText(cell) || parse.IsSheetError(cell) ||
		!strings.ContainsFunc(cell, func(c rune) bool { return c > unicode.MaxASCII || unicode.IsLetter(c) || unicode.IsDigit(c) })
}

// mayBeText reports whether a mark for no value may be a state too, as None and - may, and NaN may not.
func mayBeText(mark string) bool {
	return !isNoText(mark) && !isNoText(strings.ToLower(mark)) && !strings.EqualFold(mark, "-nan") && !parse.IsSheetError(mark)
}

// isIdleChannel reports whether a mark is one with which a logger fills the column of a sensor that it lacks.
func (t *table) isIdleChannel(mark string) bool {
	return t.Marks == "" && !strings.EqualFold(mark, "none") && !strings.EqualFold(mark, "nil") && (len(t.naming) == 0 || len(t.values) > 1)
}

// doubtful reads a cell of which only the user knows whether it is text.
func (t *table) doubtful(cell string) (content, error) {
	switch t.Marks {
	case mapping.TextMarks:
		return content{kind: words, text: cell}, nil
	case mapping.EmptyMarks:
		return content{}, nil
	}
	return content{}, errMayBeText
}

// observeKinds learns from a row of data what each of its series holds.
func (t *table) observeKinds(r *timed) {
	kinds := t.kinds[string(r.key)]
	if kinds == nil {
		kinds = make([]kind, len(t.values))
		t.kinds[string(r.key)] = kinds
	}
	for i, c := range t.values {
		if kinds[i] == number || r.Declared(c).IsString() {
			continue
		}
		if f, _ := parse.Classify(r.Cell(c)); f.Numeric() || !math.IsNaN(r.Float(c)) {
			kinds[i] = number
		} else if !isNoValue(r.Cell(c), f) {
			kinds[i] = words
		} else if kinds[i] == nothing && mayBeText(r.Cell(c)) {
			kinds[i] = marks
		}
	}
}

// kindsOf returns what each column of values holds for a row's key.
func (t *table) kindsOf(r *timed) []kind {
	if kinds := t.kinds[string(r.key)]; kinds != nil {
		return kinds
	}
	return make([]kind, len(t.values))
}
