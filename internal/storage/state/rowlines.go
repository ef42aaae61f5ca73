package state

import (
	"bytes"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/head"
)

// lineFields is what a leader has worked out of the fields of a part's last line, which the next one is expected to have.
type lineFields struct {
	peeked []batch.Field
	first  int // the NameIndex of the column before them
	known  []knownField
	places []head.Field
}

// knownField is one whose name follows that of the one before it.
type knownField struct {
	nameIndex, number uint32
	as                series.Type
}

// addFields is add for the columns that follow the one at hand in its line. It leaves the first that needs a closer look to
// the reader, and returns how many it has taken. The caller has seen that the device's files have no point at this time.
func (sh *shortener) addFields(x *index, col *batch.Reader, at *cursor) int {
	f, ro := &sh.line, sh.roster
	if !sh.coding || len(col.T) > 1 {
		return 0
	}
	var data []byte
	if f.peeked, data = col.PeekFields(f.peeked[:0]); len(f.peeked) == 0 {
		return 0
	}
	if f.first != col.NameIndex {
		f.first, f.known = col.NameIndex, f.known[:0]
	}
	places := f.places[:0]
	for i, field := range f.peeked {
		if (i >= len(f.known) || f.known[i].nameIndex != field.NameIndex) && !f.learn(i, x, col, at) {
			break
		}
		known := f.known[i]
		place := int(*ro.slot(known.number)) - 1
		if uint(place) >= head.MaxPlaces || known.as == series.Integer && ro.kinds.at(place) == series.Float {
			break
		}
		places = append(places, head.Field{Place: uint16(place), Type: known.as, At: field.At})
	}
	if f.places = places; len(places) > 0 {
		sh.coder.AddFields(places, data)
		sh.name, _ = col.NameAt(f.peeked[len(places)-1].NameIndex)
		col.PassFields(f.peeked[:len(places)])
	}
	return len(places)
}

// learn makes a peeked field the last known one, if its name follows that before it.
func (f *lineFields) learn(i int, x *index, col *batch.Reader, at *cursor) bool {
	before, index := col.Name, f.peeked[i].NameIndex
	if i > 0 {
		before, _ = col.NameAt(f.known[i-1].nameIndex)
	}
	name, as := col.NameAt(index)
	if f.known = f.known[:i]; bytes.Compare(before, name) >= 0 {
		return false
	}
	f.known = append(f.known, knownField{index, at.number(x, int(index), name), as})
	return true
}
