package batch

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/model/cluster"
)

// none ends a linked list.
const none = math.MaxUint32

// maxNameSlots bounds the name tables of all encoders together.
const maxNameSlots = 128 << 10

// splitter is the scratch space of Split.
type splitter struct {
	encoderOf, deviceEncoder []uint32 // the number of each group's encoder, and of each device's
	firstVisit, nextVisit    []uint32 // a linked list for each device

	columns columns // of the device at hand
	fields  fieldList

	encoders []encoder
}

// filled returns s resized to n copies of none.
func filled(s []uint32, n int) []uint32 {
	s = resized(s, n)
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
	c := &s.columns
	c.byName.rank, s.fields.names = c.byName.rank[:0], s.fields.names[:0]
	c.counts, c.names = resized(c.counts, 2*b.names.len()), resized(c.names, min(2*b.names.len(), len(b.strips))+1)
	clear(c.counts)
	s.firstVisit, s.nextVisit = filled(s.firstVisit, b.devices.len()), resized(s.nextVisit, len(b.visits))
	for v, visit := range slices.Backward(b.visits) {
		s.nextVisit[v], s.firstVisit[visit.device] = s.firstVisit[visit.device], uint32(v)
	}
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
		b.encodeDevice(&encoders[number-first], uint32(d))
	}
	for i := range encoders {
		e := &encoders[i]
		parts[i].Points, parts[i].First, parts[i].Last, parts[i].Data = e.points, e.first, e.last, e.addStrings(e.finish(&b.names))
	}
}

func (b *Builder) encodeDevice(e *encoder, d uint32) {
	device := b.devices.at(d)
	if strips := b.onlyVisit(d); len(strips) == 1 && strips[0].end-strips[0].start == 1 { // as in a fleet of sensors
		p := strips[0]
		e.column(device, true, p.name, b.t[p.start:p.end], b.valuesFor(&e.strings, p.name, b.v[p.start:p.end]))
		return
	}
	if at, ok := b.lineOf(d); ok {
		e.line(device, &b.splitter.fields, b.t[at:at+1], b.v[at:])
		return
	}
	c := b.columnsOf(d)
	b.noteFields(d, c)
	if t, v, ok := b.gatherLone(c); ok {
		from := uint32(0)
		for i, to := range c.ends {
			e.column(device, i == 0, c.names[i], t[from:to], b.valuesFor(&e.strings, c.names[i], v[from:to]))
			from = to
		}
		e.copyTimes()
		return
	}
	for i, name := range c.names {
		t, v, scratch := b.column(c.stripsOf(i))
		if e.column(device, i == 0, name, t, b.valuesFor(&e.strings, name, v)); scratch {
			e.copyTimes()
		}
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
		c := b.columnsOf(uint32(d))
		for i := range c.names {
			for _, point := range b.sortColumn(c.stripsOf(i)) {
				indexes = append(indexes, point.index)
			}
		}
	}
	return indexes
}
