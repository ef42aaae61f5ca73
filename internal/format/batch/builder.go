package batch

import (
	"sort"
	"unsafe"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// DeviceID and NameID stand for a device and a series name in one Builder, until its Reset.
type (
	DeviceID uint32
	NameID   uint32
)

// As returns the ID for points of that name which were written as a type. Builder.Name gives that of floats.
func (n NameID) As(t series.Type) NameID { return n | NameID(t) }

func (n NameID) twin() NameID      { return n ^ 1 } // of the other type
func (n NameID) number() uint32    { return uint32(n >> 1) }
func (n NameID) kind() series.Type { return series.Type(n & 1) }

// Builder collects the points of one request. Its zero value is ready, and reuse avoids allocation.
//
// It only appends while points arrive. Split does the grouping, once.
type Builder struct {
	devices, names dictionary
	visits         []visit
	rows           []row
	strips         []strip
	t              []int64
	v              []float64
	strings        spell.Book
	codes          []float64 // scratch
	mixed          bool
	listsFields    bool

	filling  uint64 // see Filling
	splitter splitter
}

// row is a run of strips on one device. It ends where the next row begins.
type row struct {
	device     DeviceID
	firstStrip uint32
	line       int
}

// visit is a run of rows of one device. It ends where the next visit begins.
type visit struct {
	device     DeviceID
	firstStrip uint32
}

// strip is a run of points of one series. Its k-th point is k lines after its row's.
type strip struct {
	name       NameID
	start, end uint32
}

// Reset empties the Builder. Parts that it returned stay valid.
func (b *Builder) Reset() {
	b.filling, b.mixed, b.listsFields = 0, false, false
	b.strings = spell.Book{}
	b.devices.reset()
	b.names.reset()
	b.visits, b.rows, b.strips, b.t, b.v = b.visits[:0], b.rows[:0], b.strips[:0], b.t[:0], b.v[:0]
}

// Points returns the number of points added.
func (b *Builder) Points() int { return len(b.t) }

// BytesPerPoint is the memory that a point of a long column needs, in a Builder and then in its Part.
const BytesPerPoint = 32

// Bytes estimates the memory that the Builder and its Parts will need for what was added.
func (b *Builder) Bytes() int64 {
	const perStrip, perRow, perText = 24, 24, 48
	return 3*b.strings.Bytes() + int64(BytesPerPoint*len(b.t)+perStrip*len(b.strips)+perRow*len(b.rows)+
		perText*(b.devices.len()+b.names.len())+2*(len(b.devices.text)+len(b.names.text)))
}

// Device returns the ID of a series.Device.
func (b *Builder) Device(device []byte) DeviceID { return b.Resolve(b.Announce(device)) }

// Announced is a device whose ID will soon be needed. Its bytes must not change until then.
type Announced struct {
	text []byte
	hash uint32
}

// Announce is the first half of Device. Among thousands of devices the second half waits for memory, unless
// the caller has done something else in between.
func (b *Builder) Announce(device []byte) Announced {
	hash := hashOf(device)
	b.devices.expect(hash)
	return Announced{device, hash}
}

// Resolve is the second half of Device.
func (b *Builder) Resolve(a Announced) DeviceID { return DeviceID(b.devices.id(a.text, a.hash)) }

// Name returns the ID of a series name.
func (b *Builder) Name(name []byte) NameID { return NameID(b.names.id(name, hashOf(name)) << 1) }

// NameText returns the name that an ID stands for. It must not be changed.
func (b *Builder) NameText(name NameID) []byte { return b.names.at(name.number()) }

// Series returns the series that the IDs stand for.
func (b *Builder) Series(device DeviceID, name NameID) series.Series {
	return series.Series{Name: string(b.NameText(name)), Device: string(b.devices.at(uint32(device)))}
}

// BeginLine sets the device and the line of the points that are added next.
func (b *Builder) BeginLine(device DeviceID, line int) {
	b.visit(device)
	b.rows = append(b.rows, row{device, uint32(len(b.strips)), line})
}

func (b *Builder) visit(device DeviceID) {
	if n := len(b.visits); n == 0 || b.visits[n-1].device != device {
		b.visits = append(b.visits, visit{device, uint32(len(b.strips))})
	}
}

// Add adds a point to the current line.
func (b *Builder) Add(name NameID, t int64, v float64) {
	at := uint32(len(b.t))
	b.strips = append(b.strips, strip{name, at, at + 1})
	b.t, b.v = append(b.t, t), append(b.v, v)
}

// AddFields adds a point of each name to the current line, all at one time.
func (b *Builder) AddFields(names []NameID, t int64, v []float64) {
	at, strips, times, values := uint32(len(b.t)), roomFor(b.strips, len(names)), roomFor(b.t, len(names)), roomFor(b.v, len(names))
	for i, name := range names {
		strips, times, values = append(strips, strip{name, at, at + 1}), append(times, t), append(values, v[i])
		at++
	}
	b.strips, b.t, b.v = strips, times, values
}

// AddLines adds lines of one device, from the given line on. The k-th is at t[k], and its fields end before ends[k].
func (b *Builder) AddLines(device DeviceID, line int, t []int64, ends []uint32, names []NameID, v []float64) {
	b.visit(device)
	at, firstStrip, firstRow := len(b.t), len(b.strips), len(b.rows)
	b.rows, b.strips = roomFor(b.rows, len(t))[:firstRow+len(t)], roomFor(b.strips, len(v))[:firstStrip+len(v)]
	b.t, b.v = roomFor(b.t, len(v))[:at+len(v)], append(roomFor(b.v, len(v)), v...)
	rows, strips, times := b.rows[firstRow:], b.strips[firstStrip:], b.t[at:]
	for i, name := range names {
		strips[i] = strip{name, uint32(at + i), uint32(at + i + 1)}
	}
	i := uint32(0)
	for k, end := range ends {
		rows[k] = row{device, uint32(firstStrip) + i, line + k}
		for ; i < end; i++ {
			times[i] = t[k]
		}
	}
}

// AddPoints adds points of one series, in any order. The first is on the current line, and the others follow.
func (b *Builder) AddPoints(name NameID, t []int64, v []float64) {
	if len(t) == 0 {
		return
	}
	at := uint32(len(b.t))
	b.strips = append(b.strips, strip{name, at, at + uint32(len(t))})
	b.t, b.v = append(roomFor(b.t, len(t)), t...), append(roomFor(b.v, len(t)), v[:len(t)]...)
}

// roomFor grows a slice by doubling. append grows a large one by a quarter, and so copies it five times over.
func roomFor[T any](s []T, more int) []T {
	if len(s)+more <= cap(s) {
		return s
	}
	return buffers.Grow(s, max(more, len(s)))
}

// AddColumn is AddTyped for floats.
func (b *Builder) AddColumn(device, name string, t []int64, v []float64, line int) {
	b.AddTyped(series.Series{Name: name, Device: device}, series.Float, t, v, line)
}

// AddTyped adds points of one series, in any order. The first is on the given line, and the others follow.
func (b *Builder) AddTyped(s series.Series, as series.Type, t []int64, v []float64, line int) {
	b.BeginLine(b.deviceOf(s.Device), line)
	b.AddPoints(b.Name(bytesOf(s.Name)).As(as), t, v)
}

// deviceOf is Device for one that is probably the last line's.
func (b *Builder) deviceOf(device series.Device) DeviceID {
	if n := len(b.visits); n > 0 && string(b.devices.at(uint32(b.visits[n-1].device))) == device {
		return b.visits[n-1].device
	}
	return b.Device(bytesOf(device))
}

// bytesOf lends text to a dictionary, which copies what it keeps.
func bytesOf(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// Origin says where a point was in its request.
type Origin struct {
	Line   int
	Series series.Series
	T      int64
}

// Origin describes the point that was added after index others.
func (b *Builder) Origin(index uint32) Origin {
	p := sort.Search(len(b.strips), func(i int) bool { return b.strips[i].end > index })
	r := sort.Search(len(b.rows), func(i int) bool { return int(b.rows[i].firstStrip) > p }) - 1
	return Origin{
		Line:   b.rows[r].line + int(index-b.strips[p].start),
		Series: b.Series(b.rows[r].device, b.strips[p].name),
		T:      b.t[index],
	}
}

// stripsOf returns the bounds of a row in b.strips.
func (b *Builder) stripsOf(r uint32) (from, to uint32) {
	if int(r)+1 < len(b.rows) {
		return b.rows[r].firstStrip, b.rows[r+1].firstStrip
	}
	return b.rows[r].firstStrip, uint32(len(b.strips))
}

// stripsIn returns those of a visit, and the place of the first in b.strips.
func (b *Builder) stripsIn(v uint32) (from uint32, strips []strip) {
	from = b.visits[v].firstStrip
	if int(v)+1 < len(b.visits) {
		return from, b.strips[from:b.visits[v+1].firstStrip]
	}
	return from, b.strips[from:]
}
