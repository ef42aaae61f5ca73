package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

// Column is the points of one series. Its slices are valid until the next column is read, and must
// not be changed: neighbouring columns may share their times.
type Column struct {
	Device    []byte // a series.Device
	NewDevice bool   // false if the previous column had this device; a device's columns are adjacent
	Devices   int    // how many the Part has had so far
	Name      []byte
	NameIndex int  // equal within one Part for equal names of one type, and below Reader.Names
	Numbered  bool // the column has Series in place of the fields above
	Series    uint32
	Type      series.Type
	Ordinal   uint32 // of T[0]
	NewTimes  bool   // false if the previous column had these times
	Repeats   bool   // some of them are equal
	T         []int64
	V         []float64
}

// ErrDamaged is the error of a Reader that meets bytes which no Builder writes.
var ErrDamaged = errors.New("damaged write batch")

// Reader decodes a Part's Data. Its zero value is ready for Reset, and reuse avoids allocation.
type Reader struct {
	Column

	// SkipValues leaves V empty, for a caller that seldom needs AppendValues. Reset keeps it.
	SkipValues bool

	rest    []byte
	points  []byte // from the column's times on
	times   []byte // the column's, encoded, if they are one block
	values  []byte // the column's, encoded
	keptT   bool
	plain   bool
	names   []typedName
	strings [][]byte
	fields  []Field  // scratch
	listing bool     // the Part is of listingVersion
	list    []uint32 // the indexes of the names that it has last listed
	listed  []uint32 // those of them whose columns come next
	err     error
}

type typedName struct {
	text []byte
	as   series.Type
}

// Readers of long columns are pooled apart, so that small writes do not keep their memory from being collected.
var readers, longReaders sync.Pool

// Scan returns a Reader of data that skips values, and reuses an earlier one's memory. Close gives it back.
func Scan(data []byte) *Reader {
	const longPart = 256 << 10
	pool := &readers
	if len(data) >= longPart {
		pool = &longReaders
	}
	r, ok := pool.Get().(*Reader)
	if !ok {
		r = &Reader{SkipValues: true}
	}
	r.Reset(data)
	return r
}

// Close ends the use of a Reader from Scan.
func (r *Reader) Close() {
	const shortColumn = 4 << 10
	r.Reset(nil)
	if cap(r.T) <= shortColumn {
		readers.Put(r)
	} else {
		longReaders.Put(r)
	}
}

// Reset starts reading data. With nil it only lets go of the last.
func (r *Reader) Reset(data []byte) {
	*r = Reader{Column: Column{Device: r.Device[:0], T: r.spareT(), V: r.V[:0]}, SkipValues: r.SkipValues, names: r.names[:0], fields: r.fields, list: r.list[:0]}
	if data == nil {
		clear(r.names[:cap(r.names)])
		r.err = ErrDamaged
		return
	}
	if len(data) <= len(magic) || string(data[:len(magic)]) != magic {
		r.fail("no magic number")
		return
	}
	got := data[len(magic)]
	r.Numbered, r.plain = got%2 == 0, got <= plainNumberedVersion
	if got < plainVersion || got > listingVersion {
		r.fail(fmt.Sprintf("version %d, want %d to %d", got, plainVersion, listingVersion))
		return
	}
	r.rest, r.listing = data[len(magic)+1:], got == listingVersion
	if r.listing {
		r.names = append(r.names, typedName{})
	}
	for n := r.uvarint(); n > 0 && r.err == nil; n-- {
		name := typedName{text: r.text()}
		if got == typedVersion || r.listing {
			if s, ok := cutStringMark(name.text); ok {
				r.strings = append(r.strings, s)
				continue
			}
			name.text, name.as = series.CutMark(name.text)
		}
		r.names = append(r.names, name)
	}
}

// Names returns one more than the highest NameIndex.
func (r *Reader) Names() int { return len(r.names) }

// LongestName returns the length of the longest of them.
func (r *Reader) LongestName() (bytes int) {
	for _, name := range r.names {
		bytes = max(bytes, len(name.text))
	}
	return bytes
}

// Next moves to the next column. It returns false at the end, and on damage, which Err then reports.
func (r *Reader) Next() bool {
	if r.atList() {
		r.openList()
	}
	var tag uint64
	switch short, size := shortUvarint(r.rest); {
	case len(r.listed) > 0:
		tag, r.listed = uint64(r.listed[0])<<flagBits, r.listed[1:]
	case len(r.rest) == 0:
		return false
	case size > 0:
		tag, r.rest = short, r.rest[size:]
	default:
		tag = r.uvarint()
	}
	if len(r.T) == 0 && (tag&flagTimes == 0 || !r.Numbered && tag&flagDevice == 0) {
		return r.fail("bad column tag")
	}
	switch name := tag >> flagBits; {
	case r.Numbered:
		r.Series, r.Type = r.Series+uint32(vector.Unzigzag(name)), series.Type(tag&flagInteger)
	case name >= uint64(len(r.names)) || r.listing && name == 0:
		return r.fail("bad column tag")
	default:
		r.NameIndex, r.Name, r.Type, r.NewDevice = int(name), r.names[name].text, r.names[name].as, tag&flagDevice != 0
		if r.NewDevice && !r.readDevice() {
			return false
		}
	}
	r.Ordinal, r.points = r.Ordinal+uint32(len(r.T)), r.rest
	r.NewTimes = tag&flagTimes != 0
	if r.NewTimes && !r.readTimes() {
		return false
	}
	size := 0
	if len(r.T) == 1 && !r.plain {
		size = packed.LoneSize(r.rest)
	}
	if size > 0 {
		r.values, r.rest = r.rest[:size], r.rest[size:]
	} else if !r.skipValues() {
		return false
	}
	if !r.SkipValues {
		r.V = r.AppendValues(r.V[:0])
	}
	return true
}

// shortUvarint reads a number of one or two bytes, with no branch on which. Its size is zero for any other.
func shortUvarint(b []byte) (x uint64, size int) {
	if len(b) < 2 || b[0]&b[1] >= 0x80 {
		return 0, 0
	}
	more := uint64(b[0] >> 7)
	return uint64(b[0]&0x7f) | uint64(b[1])<<7&-more, 1 + int(more)
}

// AppendValues appends the column's values.
func (r *Reader) AppendValues(dst []float64) []float64 {
	return packed.ReadValues(buffers.Grow(dst, len(r.T)), r.values, len(r.T))
}

// PackedValues returns the column's values as packed.AppendValues wrote them.
func (r *Reader) PackedValues() []byte { return r.values }

// PackedTimes returns the block that packed.AppendTimes made of the column's times, or nil if there is no one such.
func (r *Reader) PackedTimes() []byte { return r.times }

// Keep gives the column's T and V to the caller for good. They must still not be changed.
func (r *Reader) Keep() (t []int64, v []float64) {
	t, v = r.T, r.V
	r.V, r.keptT = nil, true
	return t, v
}

// Err returns the damage that Next met.
func (r *Reader) Err() error { return r.err }

func (r *Reader) readDevice() bool {
	text, shared := r.text(), 0
	if len(text) >= 2 && text[0] == sharedStart {
		text, shared = text[2:], int(text[1])
	}
	if shared > len(r.Device) {
		return r.fail("bad device")
	}
	r.Device, r.Devices = append(r.Device[:shared], text...), r.Devices+1
	return true
}

// spareT returns the memory for the next times.
func (r *Reader) spareT() []int64 {
	if r.keptT {
		r.keptT = false
		return nil
	}
	return r.T[:0]
}

func (r *Reader) readTimes() bool {
	if r.plain {
		return r.readPlainTimes() && r.checkOrder()
	}
	var base int64
	if len(r.T) > 0 {
		base = r.T[0]
	}
	if at, size := packed.LoneTime(r.rest, base); size > 0 {
		r.T, r.times, r.rest, r.Repeats = append(r.spareT(), at), r.rest[:size], r.rest[size:], false
		return true
	}
	t, block := r.spareT(), packed.Times{N: packed.BlockLen}
	for block.N == packed.BlockLen {
		size := block.Open(r.rest, base)
		if size == 0 || len(t)+block.N == 0 {
			return r.fail("bad times")
		}
		if len(t) == packed.BlockLen {
			t = buffers.Grow(t, packed.CountTimes(r.rest))
		}
		r.times, r.rest = r.rest[:size], r.rest[size:]
		t = block.Append(t)
		base = t[len(t)-1]
	}
	if len(t) >= packed.BlockLen {
		r.times = nil
	}
	r.T = t
	return r.checkOrder()
}

func (r *Reader) checkOrder() bool {
	r.Repeats = false
	previous := r.T[0]
	for _, t := range r.T[1:] {
		if t <= previous {
			r.Repeats = true
			return ascending(r.T) || r.fail("times out of order")
		}
		previous = t
	}
	return true
}

// skipValues finds the column's values.
func (r *Reader) skipValues() bool {
	if r.plain {
		return r.skipPlainValues()
	}
	at := 0
	for left := len(r.T); left > 0; left -= packed.BlockLen {
		size := packed.ValuesSize(r.rest[at:], min(left, packed.BlockLen))
		if size == 0 {
			return r.fail("values cut short")
		}
		at += size
	}
	r.values, r.rest = r.rest[:at], r.rest[at:]
	return true
}

func (r *Reader) uvarint() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	x, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail("number cut short")
		return 0
	}
	r.rest = r.rest[size:]
	return x
}

func (r *Reader) text() []byte {
	n := r.uvarint()
	if n > uint64(len(r.rest)) {
		r.fail("text cut short")
		return nil
	}
	text := r.rest[:n:n]
	r.rest = r.rest[n:]
	return text
}

// fail records the first damage and ends the reading. It returns false.
func (r *Reader) fail(what string) bool {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrDamaged, what)
	}
	r.rest, r.listed = nil, nil
	return false
}
