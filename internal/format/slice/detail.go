package slice

import (
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
)

// MaxDetail is the most points that a detail has.
const MaxDetail = 1024

// DetailKind says for which buckets a detail holds a block's possible picks.
type DetailKind uint8

// A kind is a sum of these. Without Below the pick lies above the line, and without Ending the bucket starts in the block.
const (
	Below DetailKind = 1 << iota
	Ending

	detailKinds = 4
)

// Detail is some points of one block, in time order.
type Detail struct {
	T []int64
	V []float64

	level   bool // all have the first value, and V is not yet filled
	indexes [MaxDetail]int32
	t       [MaxDetail]int64
	v       [MaxDetail]float64
}

// keep keeps the points [a, b). Of points that have one value, only the first and last can be a pick.
func (d *Detail) keep(a, b int) {
	if d.level && b-a > 0 {
		d.t[0], d.t[1], d.v[1] = d.t[a], d.t[b-1], d.v[0]
		a, b = 0, min(b-a, 2)
	}
	d.T, d.V = d.t[a:b], d.v[a:b]
}

// A detail is three streams of steps from point to point: in index, in value and, if times are uneven, in time.
const streams = 3

// shortDetail is the most steps that a stream codes in the page's usual way. A longer one says how it is coded.
const shortDetail = 4

// detailCode is how a page's details turn points into small numbers.
type detailCode struct {
	mode   mode           // zero if no value is a decimal
	shift  uint8          // the low bits that are zero in every value
	orders [streams]uint8 // of the code for short streams
	unit   int64          // divides all differences of time
	pace   int64          // the usual time between points, in 256ths of a unit
	even   bool
	power  float64 // of the mode
}

const detailCodeSize = 18 + streams

func (d *detailCode) append(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(append(b, byte(d.mode), d.shift), uint64(d.unit)), uint64(d.pace))
	return append(b, d.orders[:]...)
}

func (d *detailCode) decode(b []byte, step int64) {
	*d = detailCode{mode(b[0]), b[1] % 64, [streams]uint8(b[18:]), int64(le.Uint64(b[2:])), int64(le.Uint64(b[10:])), step != 0, mode(b[0]).power()}
}

// fit suits the code to a page's points t, v, of which the details need codedT, codedV.
func (d *detailCode) fit(t []int64, v []float64, codedT []int64, codedV []float64, blockLen int, step int64) {
	*d = detailCode{mode: guessMode(v), unit: step, pace: 256, even: step != 0}
	for i := 0; i < len(v) && d.mode != 0; i += len(v)/64 + 1 {
		d.mode, _ = d.mode.widen(v[i])
	}
	d.power = d.mode.power()
	used := uint64(1) << 63
	for _, x := range codedV {
		used |= math.Float64bits(x)
	}
	d.shift = uint8(bits.TrailingZeros64(used))
	if d.even {
		return
	}
	d.unit = max(commonUnit(codedT), 1)
	var paces []float64
	for i := blockLen; i < len(t); i += blockLen * (len(t)/blockLen/32 + 1) {
		paces = append(paces, float64((t[i]-t[i-blockLen])/d.unit)*256/float64(blockLen))
	}
	d.pace = int64(min(median(paces), 1<<60))
}

// likelySize returns about the fewest bytes that a detail takes, which spares coding those that are not worth as many.
func (d *detailCode) likelySize(v []float64, indexes []int32) int {
	each := d.orders[2]
	if v[indexes[0]] != v[indexes[len(indexes)-1]] {
		each += d.orders[1]
	}
	return 1 + len(indexes)*int(each)*3/32
}

// key returns the integer that stands for v, if there is one.
func (d *detailCode) key(v float64, raw bool) (k int64, ok bool) {
	if raw {
		return int64(math.Float64bits(v)) >> d.shift, true
	}
	k, ok = d.mode.integer(v, d.power)
	if !ok || d.mode == 0 {
		return 0, false
	}
	return k, true
}

func (d *detailCode) expected(points int32) int64 { return (int64(points)*d.pace + 128) >> 8 }

// blockStart is what a block's details are coded against.
type blockStart struct {
	index int32 // with t, the block's first point
	t     int64
	v     float64 // of its first candidate
}

// detailSteps is a detail of one or more points, before it is coded.
type detailSteps struct {
	raw   bool // the values' keys are their bits
	first uint64
	n     int
	steps [streams][MaxDetail]uint64
}

func (s *detailSteps) streams() [streams][]uint64 {
	return [streams][]uint64{s.steps[0][1:s.n], s.steps[1][:s.n], s.steps[2][:s.n]}
}

// stepsOf sets s to the points of t and v that have the given indexes.
func (d *detailCode) stepsOf(s *detailSteps, from blockStart, t []int64, v []float64, indexes []int32) *detailSteps {
	s.raw, s.first, s.n = false, uint64(indexes[0]-from.index), len(indexes)
	if !d.valueSteps(s, from.v, v, indexes) {
		s.raw = true
		d.valueSteps(s, from.v, v, indexes)
	}
	last := from.index
	for k, i := range indexes {
		s.steps[0][k], s.steps[2][k] = uint64(i-last-1), 0
		if !d.even {
			s.steps[2][k] = vector.Zigzag((t[i]-t[last])/d.unit - d.expected(i-last))
		}
		last = i
	}
	return s
}

// valueSteps reports whether every value has a key.
func (d *detailCode) valueSteps(s *detailSteps, from float64, v []float64, indexes []int32) bool {
	last, _ := d.key(from, s.raw)
	for k, i := range indexes {
		if k > 0 && math.Float64bits(v[i]) == math.Float64bits(v[indexes[k-1]]) {
			s.steps[1][k] = 0
			continue
		}
		key, ok := d.key(v[i], s.raw)
		if !ok {
			return false
		}
		s.steps[1][k], last = vector.Zigzag(key-last), key
	}
	return true
}

func (d *detailCode) appendDetail(b []byte, s *detailSteps) []byte {
	head := uint64(s.n-1) << 1
	if s.raw {
		head |= 1
	}
	w := bitWriter{b: b}
	w.number(head, 2)
	w.number(s.first, 5)
	for k, steps := range s.streams() {
		if k < 2 || !d.even {
			w.numbers(steps, uint(d.orders[k]))
		}
	}
	return w.finish()
}

// decodeDetail reads b, which has eight more bytes after its end.
func (d *detailCode) decodeDetail(dst *Detail, b []byte, from blockStart) bool {
	r, n, raw := bitReader{b: b[:len(b)+8], end: 8 * uint(len(b))}, 0, false
	if len(b) > 0 {
		head := r.number(2)
		n, raw = int(min(head>>1, MaxDetail-1))+1, head&1 != 0
	}
	indexes, t, v := dst.indexes[:n], dst.t[:n], dst.v[:n]
	dst.T, dst.V = t, v
	if n == 0 {
		return true
	}
	index := from.index + int32(r.number(5))
	t[0] = -1
	r.numbers(t[1:], d.orders[0])
	for k, step := range t {
		index += int32(step) + 1
		indexes[k] = index
	}
	dst.level = !r.numbers(t, d.orders[1])
	if dst.level {
		v = v[:1]
	}
	key, _ := d.key(from.v, raw)
	power := d.power
	for k, step := range t[:len(v)] {
		key += vector.Unzigzag(uint64(step))
		switch {
		case raw:
			v[k] = math.Float64frombits(uint64(key) << d.shift)
		case d.mode&modeNarrow != 0:
			v[k] = float64(float32(float64(key) / power))
		default:
			v[k] = float64(key) / power
		}
	}
	if d.even {
		for k, i := range indexes {
			t[k] = from.t + int64(i-from.index)*d.unit
		}
		return r.at <= r.end
	}
	r.numbers(t, d.orders[2])
	last, at := from.index, from.t
	for k, i := range indexes {
		at += (vector.Unzigzag(uint64(t[k])) + d.expected(i-last)) * d.unit
		t[k], last = at, i
	}
	return r.at <= r.end
}
