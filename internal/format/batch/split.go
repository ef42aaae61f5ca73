package batch

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// none ends a linked list.
const none = math.MaxUint32

// maxNameSlots bounds the name tables of all encoders together.
const maxNameSlots = 128 << 10

// splitter is the scratch space of Split. It regroups by threading linked lists through the rows and the
// strips, which takes linear time and moves no point.
type splitter struct {
	encoderOf, deviceEncoder []uint32 // the number of each group's encoder, and of each device's
	firstRow, nextRow        []uint32 // the rows of each device
	lastStrip, nextStrip     []uint32 // the strips of each name, on the device at hand
	heads                    []uint32 // the first strip of each column of that device

	byName nameOrder
	fields fieldList

	order []timedIndex // the column at hand
	t     []int64
	v     []float64

	encoders []encoder
}

type timedIndex struct {
	t     int64
	index uint32
}

// filled returns s resized to n copies of none.
func filled(s []uint32, n int) []uint32 {
	s = buffers.Grow(s[:0], n)[:n]
	for i := range s {
		s[i] = none
	}
	return s
}

// Split is SplitBy for so many groups, whose devices go by hash.
func (b *Builder) Split(groups int) []Part { return b.SplitBy(cluster.ByHash(groups)) }

// SplitBy returns a Part for each home group that has points.
func (b *Builder) SplitBy(homes cluster.Homes) []Part {
	homes = homes.OfParts()
	s, groups := &b.splitter, homes.Count
	s.byName.rank, s.fields.names = s.byName.rank[:0], s.fields.names[:0]
	s.firstRow, s.nextRow = filled(s.firstRow, b.devices.len()), filled(s.nextRow, len(b.rows))
	for r := len(b.rows) - 1; r >= 0; r-- {
		d := b.rows[r].device
		s.nextRow[r], s.firstRow[d] = s.firstRow[d], uint32(r)
	}
	s.lastStrip, s.nextStrip = filled(s.lastStrip, 2*b.names.len()), filled(s.nextStrip, len(b.strips))
	s.encoderOf, s.deviceEncoder = filled(s.encoderOf, groups), s.deviceEncoder[:0]
	var parts []Part
	for d := range uint32(b.devices.len()) {
		text := b.devices.at(d)
		g := homes.Of(unsafe.String(unsafe.SliceData(text), len(text))) // only hashed
		if s.encoderOf[g] == none {
			s.encoderOf[g], parts = uint32(len(parts)), append(parts, Part{Group: g, Modulus: groups, Generation: homes.Generation()})
		}
		s.deviceEncoder = append(s.deviceEncoder, s.encoderOf[g])
	}
	// The parts grow side by side, so that the request is read once, in order. Each encoder has a table of all
	// names, so a request with very many takes several passes.
	width := min(len(parts), max(1, maxNameSlots/max(1, 2*b.names.len())))
	s.encoders = append(s.encoders, make([]encoder, max(0, width-len(s.encoders)))...)
	for from := 0; from < len(parts); from += width {
		b.encode(parts[from:min(from+width, len(parts))], uint32(from), len(parts))
	}
	parts = slices.DeleteFunc(parts, func(p Part) bool { return p.Points == 0 })
	slices.SortFunc(parts, func(x, y Part) int { return cmp.Compare(x.Group, y.Group) })
	return parts
}

// encode fills in the parts whose encoders are numbered from first on.
func (b *Builder) encode(parts []Part, first uint32, partCount int) {
	s := &b.splitter
	encoders := s.encoders[:len(parts)]
	for i := range encoders {
		encoders[i].reset(&b.names, b.Points()/partCount, b.listsFields)
	}
	for d, number := range s.deviceEncoder {
		if number-first >= uint32(len(encoders)) {
			continue
		}
		e, device := &encoders[number-first], b.devices.at(uint32(d))
		if at, ok := b.lineOf(uint32(d)); ok {
			e.line(device, &s.fields, b.t[at:at+1], b.v[at:])
			continue
		}
		heads := b.linkColumns(uint32(d))
		b.noteFields(uint32(d), heads)
		for i, head := range heads {
			p := b.strips[head]
			t, v, scratch := b.t[p.start:p.end], b.v[p.start:p.end], false
			if len(t) > 1 || s.nextStrip[head] != none {
				t, v, scratch = b.column(head)
			}
			e.column(device, i == 0, p.name, t, b.valuesFor(&e.strings, p.name, v))
			if scratch {
				e.copyTimes()
			}
		}
	}
	for i := range encoders {
		e := &encoders[i]
		parts[i].Points, parts[i].First, parts[i].Last, parts[i].Data = e.points, e.first, e.last, e.addStrings(e.finish(&b.names))
	}
}

// Indexes maps each ordinal of a Part from the last Split to the index that Origin takes.
// Lower indexes came earlier in the request.
func (b *Builder) Indexes(part Part) []uint32 {
	s := &b.splitter
	indexes := make([]uint32, 0, part.Points)
	for d, number := range s.deviceEncoder {
		if number != s.encoderOf[part.Group] {
			continue
		}
		for _, head := range b.linkColumns(uint32(d)) {
			for _, point := range b.sortColumn(head) {
				indexes = append(indexes, point.index)
			}
		}
	}
	return indexes
}

// linkColumns chains a device's strips by name, and returns the first of each chain.
func (b *Builder) linkColumns(device uint32) []uint32 {
	s := &b.splitter
	heads := s.heads[:0]
	for r := s.firstRow[device]; r != none; r = s.nextRow[r] {
		for p, end := b.stripsOf(r); p < end; p++ {
			last := &s.lastStrip[b.strips[p].name]
			if *last == none {
				heads = append(heads, p)
			} else {
				s.nextStrip[*last] = p
			}
			*last = p
		}
	}
	mixed := false
	for _, p := range heads {
		name := b.strips[p].name
		if s.lastStrip[name] = none; s.lastStrip[name.twin()] != none {
			mixed = true
		}
	}
	s.heads = heads
	if mixed {
		b.mixed = true
		b.mixTypes(heads)
		return b.linkColumns(device)
	}
	b.orderColumns(heads)
	return heads
}

// MixedTypes reports whether Split has made floats of integers.
func (b *Builder) MixedTypes() bool { return b.mixed }

// mixTypes makes floats of the chains of integers whose names also have a chain of floats.
func (b *Builder) mixTypes(heads []uint32) {
	s := &b.splitter
	for _, p := range heads {
		s.lastStrip[b.strips[p].name] = p
	}
	for _, head := range heads {
		if name := b.strips[head].name; name.kind() == series.Integer && s.lastStrip[name.twin()] != none {
			for p := head; p != none; p = s.nextStrip[p] {
				b.strips[p].name = name.twin()
			}
		}
	}
	for _, p := range heads {
		s.lastStrip[b.strips[p].name], s.lastStrip[b.strips[p].name.twin()] = none, none
	}
}

// sortColumn returns the points of a chain by time, and then in request order.
func (b *Builder) sortColumn(head uint32) []timedIndex {
	s := &b.splitter
	s.order = s.order[:0]
	for p := head; p != none; p = s.nextStrip[p] {
		for i := b.strips[p].start; i < b.strips[p].end; i++ {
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

// column returns the times and values of a chain, in the order of sortColumn. If they are in the splitter's
// scratch space, the next call overwrites them.
func (b *Builder) column(head uint32) (t []int64, v []float64, scratch bool) {
	s := &b.splitter
	start, end, p := b.strips[head].start, b.strips[head].end, s.nextStrip[head]
	for ; p != none && b.strips[p].start == end; p = s.nextStrip[p] {
		end = b.strips[p].end
	}
	t, v, scratch = b.t[start:end], b.v[start:end], p != none
	if scratch {
		t, v = append(s.t[:0], t...), append(s.v[:0], v...)
		for ; p != none; p = s.nextStrip[p] {
			if at := b.strips[p]; at.end-at.start == 1 {
				t, v = append(t, b.t[at.start]), append(v, b.v[at.start])
			} else {
				t, v = append(t, b.t[at.start:at.end]...), append(v, b.v[at.start:at.end]...)
			}
		}
		s.t, s.v = t, v
	}
	if ascending(t) {
		return t, v, scratch
	}
	s.t, s.v = s.t[:0], s.v[:0]
	for _, point := range b.sortColumn(head) {
		s.t, s.v = append(s.t, point.t), append(s.v, b.v[point.index])
	}
	return s.t, s.v, true
}

func ascending(t []int64) bool {
	for i := 1; i < len(t); i++ {
		if t[i] < t[i-1] {
			return false
		}
	}
	return true
}
