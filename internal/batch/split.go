package batch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/cluster"
)

// none ends a linked list.
const none = math.MaxUint32

// splitter is the scratch space of Split. It regroups by threading linked lists through the rows and the
// pieces, which takes linear time and moves no point.
type splitter struct {
	firstDevice, nextDevice []uint32 // the devices of each group
	firstRow, nextRow       []uint32 // the rows of each device
	lastPiece, nextPiece    []uint32 // the pieces of each name, on the device at hand
	heads                   []uint32 // the first piece of each column of that device

	order []timedIndex // the column at hand
	t     []int64
	v     []float64

	nameIndex []uint32 // each name's place in partNames
	partNames []NameID
	prevT     []int64
	body      []byte
}

type timedIndex struct {
	t     int64
	index uint32
}

// filled returns s resized to n copies of none.
func filled(s []uint32, n int) []uint32 {
	s = slices.Grow(s[:0], n)[:n]
	for i := range s {
		s[i] = none
	}
	return s
}

// Split returns a Part for each home group that has points.
func (b *Builder) Split(groups int) []Part {
	s := &b.splitter
	s.firstRow, s.nextRow = filled(s.firstRow, b.devices.len()), filled(s.nextRow, len(b.rows))
	for r := len(b.rows) - 1; r >= 0; r-- {
		d := b.rows[r].device
		s.nextRow[r], s.firstRow[d] = s.firstRow[d], uint32(r)
	}
	s.firstDevice, s.nextDevice = filled(s.firstDevice, groups), filled(s.nextDevice, b.devices.len())
	for d := b.devices.len() - 1; d >= 0; d-- {
		text := b.devices.at(uint32(d))
		g := cluster.HomeOf(unsafe.String(unsafe.SliceData(text), len(text)), groups) // only hashed
		s.nextDevice[d], s.firstDevice[g] = s.firstDevice[g], uint32(d)
	}
	s.lastPiece, s.nameIndex = filled(s.lastPiece, b.names.len()), filled(s.nameIndex, b.names.len())
	s.nextPiece = filled(s.nextPiece, len(b.pieces))

	var parts []Part
	for g := range cluster.GroupID(groups) {
		if part := b.encode(g); part.Points > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// Indexes maps each ordinal of a Part from the last Split to the index that Origin takes.
// Lower indexes came earlier in the request.
func (b *Builder) Indexes(part Part) []uint32 {
	s := &b.splitter
	indexes := make([]uint32, 0, part.Points)
	for d := s.firstDevice[part.Group]; d != none; d = s.nextDevice[d] {
		for _, head := range b.linkColumns(d) {
			for _, point := range b.sortColumn(head) {
				indexes = append(indexes, point.index)
			}
		}
	}
	return indexes
}

// linkColumns chains a device's pieces by name, and returns the first of each chain.
func (b *Builder) linkColumns(device uint32) []uint32 {
	s := &b.splitter
	heads := s.heads[:0]
	for r := s.firstRow[device]; r != none; r = s.nextRow[r] {
		for p, end := b.piecesOf(r); p < end; p++ {
			last := &s.lastPiece[b.pieces[p].name]
			if *last == none {
				heads = append(heads, p)
			} else {
				s.nextPiece[*last] = p
			}
			*last = p
		}
	}
	for _, p := range heads {
		s.lastPiece[b.pieces[p].name] = none
	}
	s.heads = heads
	return heads
}

// sortColumn returns the points of a chain by time, and then in request order.
func (b *Builder) sortColumn(head uint32) []timedIndex {
	s := &b.splitter
	s.order = s.order[:0]
	for p := head; p != none; p = s.nextPiece[p] {
		for i := b.pieces[p].start; i < b.pieces[p].end; i++ {
			s.order = append(s.order, timedIndex{b.t[i], i})
		}
	}
	slices.SortFunc(s.order, func(x, y timedIndex) int {
		if x.t != y.t {
			return cmp.Compare(x.t, y.t)
		}
		return cmp.Compare(x.index, y.index)
	})
	return s.order
}

// column returns the times and values of a chain, in the order of sortColumn.
func (b *Builder) column(head uint32) ([]int64, []float64) {
	s := &b.splitter
	first := b.pieces[head]
	t, v := b.t[first.start:first.end], b.v[first.start:first.end]
	if s.nextPiece[head] != none {
		t, v = s.t[:0], s.v[:0]
		for p := head; p != none; p = s.nextPiece[p] {
			if at := b.pieces[p]; at.end-at.start == 1 {
				t, v = append(t, b.t[at.start]), append(v, b.v[at.start])
			} else {
				t, v = append(t, b.t[at.start:at.end]...), append(v, b.v[at.start:at.end]...)
			}
		}
		s.t, s.v = t, v
	}
	if ascending(t) {
		return t, v
	}
	s.t, s.v = s.t[:0], s.v[:0]
	for _, point := range b.sortColumn(head) {
		s.t, s.v = append(s.t, point.t), append(s.v, b.v[point.index])
	}
	return s.t, s.v
}

func ascending(t []int64) bool {
	for i := 1; i < len(t); i++ {
		if t[i] < t[i-1] {
			return false
		}
	}
	return true
}

func (b *Builder) encode(group cluster.GroupID) Part {
	s := &b.splitter
	part := Part{Group: group}
	body, prevT := s.body[:0], s.prevT[:0]
	s.partNames = s.partNames[:0]
	for d := s.firstDevice[group]; d != none; d = s.nextDevice[d] {
		for i, head := range b.linkColumns(d) {
			p := b.pieces[head]
			tag := s.indexOf(p.name) << flagBits
			if i == 0 {
				tag |= flagDevice
			}
			t, v := b.t[p.start:p.end], b.v[p.start:p.end]
			if len(t) > 1 || s.nextPiece[head] != none {
				t, v = b.column(head)
			}
			part.Points += len(t)
			if !slices.Equal(t, prevT) {
				tag |= flagTimes
			}
			body = binary.AppendUvarint(body, tag)
			if tag&flagDevice != 0 {
				body = appendText(body, b.devices.at(d))
			}
			if tag&flagTimes != 0 {
				body, prevT = appendTimes(body, t, prevT), append(prevT[:0], t...)
			}
			body = appendValues(body, v)
		}
	}
	if part.Points == 0 {
		return part
	}
	// The names are known only now, but go first.
	split := len(body)
	body = binary.AppendUvarint(append(append(body, magic...), version), uint64(len(s.partNames)))
	for _, name := range s.partNames {
		body = appendText(body, b.names.at(uint32(name)))
		s.nameIndex[name] = none
	}
	part.Data, s.body, s.prevT = bytes.Join([][]byte{body[split:], body[:split]}, nil), body, prevT
	return part
}

// indexOf returns a name's place in the dictionary of the Part at hand.
func (s *splitter) indexOf(name NameID) uint64 {
	if s.nameIndex[name] == none {
		s.nameIndex[name] = uint32(len(s.partNames))
		s.partNames = append(s.partNames, name)
	}
	return uint64(s.nameIndex[name])
}

func appendText(dst, text []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func appendValues(dst []byte, values []float64) []byte {
	for _, v := range values {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(v))
	}
	return dst
}

// appendTimes writes the first time as a distance from the previous column's, and then each change of step.
// The arithmetic wraps, as the reader's does.
func appendTimes(dst []byte, t, previous []int64) []byte {
	var base, step int64
	if len(previous) > 0 {
		base = previous[0]
	}
	dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(len(t))), t[0]-base)
	for i := 1; i < len(t); i++ {
		if next := t[i] - t[i-1]; next == step {
			dst = append(dst, 0)
		} else {
			dst, step = binary.AppendVarint(dst, next-step), next
		}
	}
	return dst
}
