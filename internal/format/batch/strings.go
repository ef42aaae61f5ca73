package batch

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// A column of text has codes for values: those of the spell.Book of the Part's long strings, which it lists in order after its
// names, each followed by stringMark.
const stringMark = 0xfb

func cutStringMark(item []byte) ([]byte, bool) {
	if n := len(item) - 1; n >= 0 && item[n] == stringMark {
		return item[:n], true
	}
	return nil, false
}

// Code returns the value that stands for a string in a series of text.
func (b *Builder) Code(s string) float64 { return b.strings.Add(s) }

// TextName returns the ID of the series of a field's text.
func (b *Builder) TextName(field NameID) NameID {
	var buffer [64]byte
	return b.Name(append(append(buffer[:0], b.NameText(field)...), series.TextMark...))
}

// AddText is AddTyped for a field's text.
func (b *Builder) AddText(field series.Series, t []int64, all []string, line int) {
	codes := make([]float64, len(all))
	for i, s := range all {
		codes[i] = b.Code(s)
	}
	b.AddTyped(field.Text(), series.Float, t, codes, line)
}

// AddPart adds the wanted columns of a Part that this process has made, with their strings. The test may Reset the Builder.
func (b *Builder) AddPart(part Part, wanted func(*Reader) bool) {
	var r Reader
	r.Reset(part.Data)
	book := spell.Of(r.Strings())
	for r.Next() {
		if !wanted(&r) {
			continue
		}
		v := r.V
		if series.IsText(r.Name) {
			v = b.recode(&b.strings, book, v)
		}
		b.AddTyped(series.Series{Name: string(r.Name), Device: string(r.Device)}, r.Type, r.T, v, 1)
	}
}

// valuesFor returns some values of a name as they are in another book, which takes their strings.
func (b *Builder) valuesFor(book *spell.Book, name NameID, v []float64) []float64 {
	if b.strings.Bytes() == 0 {
		return v
	}
	return b.codesFor(book, name, v)
}

func (b *Builder) codesFor(book *spell.Book, name NameID, v []float64) []float64 {
	if !series.IsText(b.NameText(name)) {
		return v
	}
	return b.recode(book, &b.strings, v)
}

// recode returns the codes of one book as those of another. They last until the next call.
func (b *Builder) recode(to, from *spell.Book, codes []float64) []float64 {
	b.codes = b.codes[:0]
	for _, code := range codes {
		b.codes = append(b.codes, to.Take(from, code))
	}
	return b.codes
}

// addStrings completes what finish has returned.
func (e *encoder) addStrings(data []byte) []byte {
	if e.strings.Bytes() == 0 {
		return data
	}
	var r Reader
	r.Reset(data)
	all, names := e.strings.All(), data[len(magic)+1:len(data)-len(r.rest)]
	count, size := binary.Uvarint(names)
	out := append(append(make([]byte, 0, len(data)+int(e.strings.Bytes())), magic...), max(data[len(magic)], typedVersion))
	out = append(binary.AppendUvarint(out, count+uint64(len(all))), names[size:]...)
	for _, s := range all {
		out = append(append(binary.AppendUvarint(out, uint64(len(s)+1)), s...), stringMark)
	}
	e.strings = spell.Book{}
	return append(out, r.rest...)
}

// Strings returns copies of the Part's long strings.
func (r *Reader) Strings() (all []string) {
	for _, s := range r.strings {
		all = append(all, string(s))
	}
	return all
}
