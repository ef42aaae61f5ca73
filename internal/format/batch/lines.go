package batch

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

// A line is a device that has one point in each of many columns, all at one time. Most devices in a Builder of small posts
// are lines with the same fields, so what Split works out for one holds for the next.

// ListFields lets the next Split list the fields of a Part's lines once, which needs cluster.Version7. Reset undoes it.
func (b *Builder) ListFields() { b.listsFields = true }

// fieldList is the names of the last line, as they were added.
type fieldList struct {
	names  []NameID
	number int      // of such lists so far
	order  []uint32 // of their columns, by their places in names
}

// lineOf returns the first point of a device that is a line with the last one's fields.
func (b *Builder) lineOf(device uint32) (first uint32, ok bool) {
	strips := b.onlyVisit(device)
	if len(strips) == 0 || len(strips) != len(b.splitter.fields.names) {
		return 0, false
	}
	first = strips[0].start
	if int(strips[len(strips)-1].end-first) != len(strips) {
		return 0, false
	}
	times := b.t[first:][:len(strips)]
	for i, name := range b.splitter.fields.names[:len(strips)] {
		if strips[i].name != name || times[i] != times[0] {
			return 0, false
		}
	}
	return first, true
}

// onlyVisit returns the strips of a device that has one visit.
func (b *Builder) onlyVisit(device uint32) (strips []strip) {
	s := &b.splitter
	if v := s.firstVisit[device]; v != none && s.nextVisit[v] == none {
		_, strips = b.stripsIn(v)
	}
	return strips
}

// noteFields takes a device's columns. If it may be a line, the next ones are expected to have its fields.
func (b *Builder) noteFields(device uint32, c *columns) {
	strips, f := b.onlyVisit(device), &b.splitter.fields
	isText := func(s strip) bool { return series.IsText(b.NameText(s.name)) } // whose codes may have to change
	if len(strips) < orderedColumns || len(strips) != len(c.names) || b.strings.Bytes() > 0 && slices.ContainsFunc(strips, isText) {
		return
	}
	from, _ := b.stripsIn(b.splitter.firstVisit[device])
	f.names, f.order, f.number = f.names[:0], f.order[:0], f.number+1
	for i, head := range c.strips {
		f.names, f.order = append(f.names, strips[i].name), append(f.order, head-from)
	}
}

// line writes the columns of a line.
func (e *encoder) line(device []byte, f *fieldList, t []int64, v []float64) {
	first, others := f.order[0], f.order[1:]
	e.column(device, true, f.names[first], t, v[first:first+1])
	if !e.lists {
		for _, k := range others {
			e.column(device, false, f.names[k], t, v[k:k+1])
		}
		return
	}
	body := append(e.body, listTag, 0)
	if e.listed != f.number {
		body, e.listed = binary.AppendUvarint(body[:len(body)-1], uint64(len(others))), f.number
		for _, k := range others {
			body = binary.AppendUvarint(body, uint64(e.indexOf(f.names[k])))
		}
	}
	body = roomFor(body, len(others)*packed.LoneRoom)
	at := len(body)
	body = body[:cap(body)]
	for _, k := range others {
		at = packed.PutLone(body, at, v[k])
	}
	e.body, e.points = body[:at], e.points+len(others)
}

// atList reports whether a listTag is next.
func (r *Reader) atList() bool {
	return r.listing && len(r.listed) == 0 && len(r.rest) > 0 && r.rest[0] == listTag
}

// openList reads that, and the names that follow unless they are the last ones.
func (r *Reader) openList() {
	r.rest = r.rest[1:]
	n := r.uvarint()
	if n > 0 {
		r.list = r.list[:0]
	}
	for ; n > 0 && r.err == nil; n-- {
		index := r.uvarint()
		if index == 0 || index >= uint64(len(r.names)) {
			r.fail("bad name in a list")
		}
		r.list = append(r.list, uint32(index))
	}
	if len(r.list) == 0 {
		r.fail("no list of names")
	}
	if r.err == nil {
		r.listed = r.list
	}
}

// SharesTimes reports whether the device's later columns have the times of the column at hand, which are under a block.
func (r *Reader) SharesTimes() bool {
	if r.atList() {
		return true
	}
	for rest := r.rest; len(rest) > 0; {
		tag, tagSize := binary.Uvarint(rest)
		if tagSize <= 0 || tag&(flagDevice|flagTimes) != 0 {
			return tag&flagDevice != 0
		}
		size := packed.ValuesSize(rest[tagSize:], len(r.T))
		if size == 0 {
			return false
		}
		rest = rest[tagSize+size:]
	}
	return true
}

// Field is one of a line's columns in a Part.
type Field struct {
	NameIndex uint32
	At        uint32 // where its value begins, in the bytes that PeekFields returns
}

// PeekFields appends the next columns that have the device and the one time of the column at hand, and stays at that.
// It may leave out the last ones, so that each value begins at least nine bytes before the end of the data.
func (r *Reader) PeekFields(fields []Field) (_ []Field, data []byte) {
	if len(r.T) != 1 || r.plain || r.Numbered {
		return fields, nil
	}
	if r.atList() {
		r.openList()
	}
	if data = r.rest; len(r.listed) > 0 {
		return appendListed(fields, r.listed, data), data
	}
	const room = 2 + 1 + 8
	for at, names := 0, uint32(len(r.names)); at+room <= len(data); {
		column := (*[room]byte)(data[at : at+room])
		tag, tagSize := uint32(column[0]), 1
		if tag >= 0x80 {
			tag, tagSize = tag&0x7f|uint32(column[1])<<7, 2
		}
		size := packed.LoneSize(column[tagSize:])
		if size == 0 || tag&(1<<14|flagDevice|flagTimes) != 0 || tag>>flagBits >= names || r.listing && tag == listTag {
			break
		}
		fields, at = append(fields, Field{tag >> flagBits, uint32(at + tagSize)}), at+tagSize+size
	}
	return fields, data
}

func appendListed(fields []Field, names []uint32, values []byte) []Field {
	at := 0
	for _, name := range names {
		size := packed.LoneSize(values[at:])
		if size == 0 {
			break
		}
		fields, at = append(fields, Field{name, uint32(at)}), at+size
	}
	return fields
}

// PassFields passes over the first of those. Next must be the next call.
func (r *Reader) PassFields(fields []Field) {
	if len(fields) > 0 {
		last := r.rest[fields[len(fields)-1].At:]
		r.rest, r.Ordinal = last[packed.LoneSize(last):], r.Ordinal+uint32(len(fields))
		r.listed = r.listed[min(len(fields), len(r.listed)):]
	}
}

// SkipFields passes over all that PeekFields would return, and returns how many.
func (r *Reader) SkipFields() int {
	r.fields, _ = r.PeekFields(r.fields[:0])
	r.PassFields(r.fields)
	return len(r.fields)
}

// NameAt returns the name and the type of the columns with a NameIndex.
func (r *Reader) NameAt(index uint32) ([]byte, series.Type) {
	return r.names[index].text, r.names[index].as
}
