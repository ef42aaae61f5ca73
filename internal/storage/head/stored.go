package head

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// A checkpoint has a device's references, by their indexes, and then its rows, by their first times. No entry has the
// index zero, and all numbers are uvarints.
//
//	reference   | 0 | 0 | index | size | reference | size | a bit for each place that is erased, or nothing |
//	coded row   | 0 | index | size | as in a Sequence |
//	plain row   | index | row |

// references returns those that the rows use, by their indexes.
func (rs *Rows) references() (all []*reference) {
	for i := range rs.list {
		if ref := rs.list[i].ref; ref != nil && (i == 0 || ref != rs.list[i-1].ref) {
			all = append(all, ref)
		}
	}
	slices.SortFunc(all, func(a, b *reference) int { return cmp.Compare(a.index, b.index) })
	return slices.Compact(all)
}

// Append appends the rows as Restore takes them.
func (rs *Rows) Append(dst []byte) []byte {
	for _, ref := range rs.references() {
		dst = binary.AppendUvarint(append(dst, 0, 0), ref.index)
		dst = appendSized(appendSized(dst, ref.data), ref.erased)
	}
	var (
		sequence Sequence
		buffer   [512]byte
	)
	record := buffer[:0]
	for i := range rs.list {
		if r := &rs.list[i]; r.ref == nil {
			dst = r.AppendPlain(binary.AppendUvarint(dst, r.index))
		} else {
			record = sequence.Append(record[:0], r)
			dst = appendSized(binary.AppendUvarint(append(dst, 0), r.index), record)
		}
	}
	return dst
}

// Restore adds the rows of a device that has so many series. It keeps data.
func (rs *Rows) Restore(data []byte, series int) error {
	in := restorer{data: data, references: map[uint64]*reference{}}
	for len(in.data) > 0 {
		r, ok := in.next()
		if !ok || r.Places() > series {
			return errors.New("the device's rows are damaged")
		}
		rs.insert(r)
	}
	return nil
}

type restorer struct {
	data       []byte
	sequence   Sequence
	references map[uint64]*reference
}

// uvarint leaves no data if the number is cut short.
func (in *restorer) uvarint() uint64 {
	x, size := binary.Uvarint(in.data)
	if size <= 0 {
		size = len(in.data)
	}
	in.data = in.data[size:]
	return x
}

func (in *restorer) sized() (own []byte) {
	own, in.data = cutSized(in.data)
	return own
}

// next reads a row, and the references before it.
func (in *restorer) next() (r Row, ok bool) {
	for {
		if index := in.uvarint(); index != 0 {
			r, in.data, ok = ReadPlain(in.data)
			r.index = index
			return r, ok && r.soundPlain()
		}
		if index := in.uvarint(); index != 0 {
			return in.readCoded(index)
		}
		if !in.readReference() {
			return r, false
		}
	}
}

func (in *restorer) readCoded(index uint64) (Row, bool) {
	r, name, ok := in.sequence.Read(in.sized())
	if r.ref = in.references[name]; !ok || r.ref == nil {
		return r, false
	}
	r.index, r.places = index, r.ref.places
	return r, r.soundCoded()
}

func (in *restorer) readReference() bool {
	index, ref := in.uvarint(), new(reference)
	if index == 0 || !ref.open(in.sized()) {
		return false
	}
	if erased := in.sized(); len(erased) > 0 {
		ref.erased = erased
	}
	ref.index, in.references[index] = index, ref
	return ref.erased == nil || len(ref.erased) == bitBytes(int(ref.places))
}
