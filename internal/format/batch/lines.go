package batch

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

// A line is a device that has one point in each of many columns, all at one time. Most devices in a Builder of small posts
// are lines with the same fields, so what Split works out for one holds for the next.

// fieldList is the names of the last line, as they were added.
type fieldList struct {
	names []NameID
	order []uint32 // of their columns, by their places in names
}

// lineOf returns the first point of a device that is a line with the last one's fields.
func (b *Builder) lineOf(device uint32) (first uint32, ok bool) {
	strips := b.onlyRow(device)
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

// onlyRow returns the strips of a device that has one row, if those are many.
func (b *Builder) onlyRow(device uint32) []strip {
	s := &b.splitter
	r := s.firstRow[device]
	if r == none || s.nextRow[r] != none {
		return nil
	}
	if from, to := b.stripsOf(r); to-from >= orderedColumns {
		return b.strips[from:to]
	}
	return nil
}

// noteFields takes the first strips of a device's columns. If it may be a line, the next ones are expected to have its fields.
func (b *Builder) noteFields(device uint32, heads []uint32) {
	strips, f := b.onlyRow(device), &b.splitter.fields
	isText := func(s strip) bool { return series.IsText(b.NameText(s.name)) } // whose codes may have to change
	if len(strips) == 0 || len(strips) != len(heads) || b.strings.Bytes() > 0 && slices.ContainsFunc(strips, isText) {
		return
	}
	from, _ := b.stripsOf(b.splitter.firstRow[device])
	f.names, f.order = f.names[:0], f.order[:0]
	for i, head := range heads {
		f.names, f.order = append(f.names, strips[i].name), append(f.order, head-from)
	}
}

// line writes what column would for each field.
func (e *encoder) line(device []byte, f *fieldList, t []int64, v []float64) {
	first := f.order[0]
	e.column(device, true, f.names[first], t, v[first:first+1])
	body := roomFor(e.body, len(f.order)*(binary.MaxVarintLen64+packed.LoneRoom))
	at := len(body)
	body = body[:cap(body)]
	for _, k := range f.order[1:] {
		if tag := uint64(e.indexOf(f.names[k])) << flagBits; tag < 0x80 {
			body[at], at = byte(tag), at+1
		} else {
			at += binary.PutUvarint(body[at:], tag)
		}
		at = packed.PutLone(body, at, v[k])
	}
	e.body, e.points = body[:at], e.points+len(f.order)-1
}

// Field is one of a line's columns in a Part.
type Field struct {
	NameIndex uint32
	At        uint32 // where its value begins, in the bytes that PeekFields returns
}

// PeekFields appends the next columns that have the device and the one time of the column at hand, and stays at that.
// It leaves out those in the last few bytes of the Part, so at least nine bytes follow the start of each value.
func (r *Reader) PeekFields(fields []Field) (_ []Field, data []byte) {
	if len(r.T) != 1 || r.plain || r.Numbered {
		return fields, nil
	}
	data = r.rest
	const room = 2 + 1 + 8
	for at, names := 0, uint32(len(r.names)); at+room <= len(data); {
		column := (*[room]byte)(data[at : at+room])
		tag, tagSize := uint32(column[0]), 1
		if tag >= 0x80 {
			tag, tagSize = tag&0x7f|uint32(column[1])<<7, 2
		}
		size := packed.LoneSize(column[tagSize:])
		if size == 0 || tag&(1<<14|flagDevice|flagTimes) != 0 || tag>>flagBits >= names {
			break
		}
		fields, at = append(fields, Field{tag >> flagBits, uint32(at + tagSize)}), at+tagSize+size
	}
	return fields, data
}

// PassFields passes over the first of those. Next must be the next call.
func (r *Reader) PassFields(fields []Field) {
	if len(fields) > 0 {
		last := r.rest[fields[len(fields)-1].At:]
		r.rest, r.Ordinal = last[packed.LoneSize(last):], r.Ordinal+uint32(len(fields))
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
