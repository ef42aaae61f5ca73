package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// Column is the points of one series. Its slices are valid until the next column is read, and must
// not be changed: neighbouring columns may share their times.
type Column struct {
	Device    []byte // a series.Device
	NewDevice bool   // false if the previous column had this device; a device's columns are adjacent
	Name      []byte
	NameIndex int  // equal within one Part for equal names, and below Reader.Names
	Numbered  bool // the column has Series in place of the fields above
	Series    uint32
	Ordinal   uint32 // of T[0]
	NewTimes  bool   // false if the previous column had these times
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

	rest   []byte
	points []byte // from the column's times on
	values []byte // the column's, encoded
	keptT  bool
	names  [][]byte
	err    error
}

// Reset starts reading data.
func (r *Reader) Reset(data []byte) {
	*r = Reader{Column: Column{Device: r.Device[:0], T: r.spareT(), V: r.V[:0]}, SkipValues: r.SkipValues, names: r.names[:0]}
	if len(data) <= len(magic) || string(data[:len(magic)]) != magic {
		r.fail("no magic number")
		return
	}
	got := data[len(magic)]
	if r.Numbered = got == numberedVersion; got != version && !r.Numbered {
		r.fail(fmt.Sprintf("version %d, want %d or %d", got, version, numberedVersion))
		return
	}
	r.rest = data[len(magic)+1:]
	for n := r.uvarint(); n > 0 && r.err == nil; n-- {
		r.names = append(r.names, r.text())
	}
}

// Names returns how many different series names the Part has.
func (r *Reader) Names() int { return len(r.names) }

// Next moves to the next column. It returns false at the end, and on damage, which Err then reports.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	tag := r.uvarint()
	if len(r.T) == 0 && tag&flagTimes == 0 {
		return r.fail("bad column tag")
	}
	if r.Numbered {
		r.Series += uint32(unzigzag(tag >> flagBits))
	} else if !r.readSeries(tag) {
		return false
	}
	r.Ordinal, r.points = r.Ordinal+uint32(len(r.T)), r.rest
	if r.NewTimes = tag&flagTimes != 0; r.NewTimes && !r.readTimes() {
		return false
	}
	size := 8 * len(r.T)
	if len(r.rest) < size {
		return r.fail("values cut short")
	}
	if r.values, r.rest = r.rest[:size], r.rest[size:]; !r.SkipValues {
		r.V = r.AppendValues(r.V[:0])
	}
	return true
}

// AppendValues appends the column's values.
func (r *Reader) AppendValues(dst []float64) []float64 {
	at, src := len(dst), r.values
	dst = slices.Grow(dst, len(src)/8)[:at+len(src)/8]
	for i := range dst[at:] {
		dst[at+i] = math.Float64frombits(binary.LittleEndian.Uint64(src[8*i:]))
	}
	return dst
}

// Keep gives the column's T and V to the caller for good. They must still not be changed.
func (r *Reader) Keep() (t []int64, v []float64) {
	t, v = r.T, r.V
	r.V, r.keptT = nil, true
	return t, v
}

// Err returns the damage that Next met.
func (r *Reader) Err() error { return r.err }

func (r *Reader) readSeries(tag uint64) bool {
	if r.NewDevice = tag&flagDevice != 0; tag>>flagBits >= uint64(len(r.names)) || len(r.T) == 0 && !r.NewDevice {
		return r.fail("bad column tag")
	}
	r.NameIndex = int(tag >> flagBits)
	r.Name = r.names[r.NameIndex]
	return !r.NewDevice || r.readDevice()
}

func (r *Reader) readDevice() bool {
	text, shared := r.text(), 0
	if len(text) >= 2 && text[0] == sharedStart {
		text, shared = text[2:], int(text[1])
	}
	if shared > len(r.Device) {
		return r.fail("bad device")
	}
	r.Device = append(r.Device[:shared], text...)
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
	n := r.uvarint()
	if n == 0 || n > uint64(len(r.rest)/8) {
		return r.fail("bad point count")
	}
	t := unzigzag(r.uvarint())
	if len(r.T) > 0 {
		t += r.T[0]
	}
	r.T = slices.Grow(r.spareT(), int(n))[:n]
	times, src, at := r.T, r.rest, 0
	times[0] = t
	var step int64
	for i := 1; i < len(times); i++ {
		if at < len(src) && src[at] == 0 {
			at++
		} else {
			change, size := binary.Uvarint(src[at:])
			if size <= 0 {
				return r.fail("times cut short")
			}
			at += size
			step += unzigzag(change)
		}
		if t += step; t < times[i-1] {
			return r.fail("times out of order")
		}
		times[i] = t
	}
	r.rest = src[at:]
	return true
}

func (r *Reader) uvarint() uint64 {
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
	r.rest = nil
	return false
}

func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }
