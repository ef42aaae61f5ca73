package stitch

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/cursor"
	"github.com/shardline/shardline/internal/sampling/sample"
)

var errMalformed = errors.New("malformed sampling message")

// PointBytes is the size of a point, in memory, and about the most that one takes between nodes.
const PointBytes = 16

// Points is a few points as they travel, or unsealed ones: each is a little-endian time and then its value's bits.
type Points []byte

// Len returns the number of points.
func (p Points) Len() int { return len(p) / PointBytes }

// Time returns the time of point i.
func (p Points) Time(i int) int64 { return int64(binary.LittleEndian.Uint64(p[i*PointBytes:])) }

func (p Points) at(i int) sample.Point {
	return sample.Point{T: p.Time(i), V: math.Float64frombits(binary.LittleEndian.Uint64(p[i*PointBytes+8:]))}
}

// AppendTo appends the points to two columns.
func (p Points) AppendTo(t []int64, v []float64) ([]int64, []float64) {
	n := p.Len()
	t, v = slices.Grow(t, n)[:len(t)+n], slices.Grow(v, n)[:len(v)+n]
	times, values := t[len(t)-n:], v[len(v)-n:]
	for i := range times {
		b := p[i*PointBytes:][:PointBytes]
		times[i] = int64(binary.LittleEndian.Uint64(b))
		values[i] = math.Float64frombits(binary.LittleEndian.Uint64(b[8:]))
	}
	return t, v
}

// AppendColumns encodes two columns as Points.
func AppendColumns(dst []byte, t []int64, v []float64) []byte {
	dst, out := extend(dst, len(t))
	for i, time := range t {
		putPoint(out[i*PointBytes:], time, v[i])
	}
	return dst
}

func appendPoints(dst []byte, points ...sample.Point) []byte {
	dst, out := extend(dst, len(points))
	for i, p := range points {
		putPoint(out[i*PointBytes:], p.T, p.V)
	}
	return dst
}

func extend(dst []byte, points int) (whole, added []byte) {
	whole = slices.Grow(dst, points*PointBytes)[:len(dst)+points*PointBytes]
	return whole, whole[len(dst):]
}

func putPoint(b []byte, t int64, v float64) {
	b = b[:PointBytes]
	binary.LittleEndian.PutUint64(b, uint64(t))
	binary.LittleEndian.PutUint64(b[8:], math.Float64bits(v))
}

func appendInts[T int | int64](dst []byte, numbers ...T) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func appendTime(dst []byte, t int64) []byte { return binary.LittleEndian.AppendUint64(dst, uint64(t)) }

func appendFlag(dst []byte, flag bool) []byte {
	if flag {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// reader decodes a message. After a failure it returns zeros, and end reports it.
type reader struct{ cursor.Cursor }

func read(message []byte) *reader { return &reader{cursor.At(message)} }

func (r *reader) int64() int64 { return int64(r.UpTo(math.MaxInt64)) }

func (r *reader) int() int { return int(r.int64()) }

func (r *reader) flag() bool { return r.int64() != 0 }

// points reads n points. The length of the rest bounds n first, so that no product overflows.
func (r *reader) points(n int) Points { return r.Take(min(n, len(r.Rest)+1) * PointBytes) }

func (r *reader) time() int64 { return int64(r.Uint64()) }

func (r *reader) point() sample.Point {
	if p := r.points(1); p != nil {
		return p.at(0)
	}
	return sample.Point{}
}

// sum decodes into dst, and returns the bytes that it read.
func (r *reader) sum(dst *sample.Rounded) []byte {
	rest, err := dst.Decode(r.Rest)
	if err != nil {
		r.Fail()
		return nil
	}
	return r.Take(len(r.Rest) - len(rest))
}

func (r *reader) end() error {
	if !r.Whole() {
		return errMalformed
	}
	return nil
}
