package slice

import (
	"math"
	"math/bits"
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
	Index []int32 // in the page
	T     []int64
	V     []float64
}

// detailCode is how a page's details turn points into small numbers.
type detailCode struct {
	mode  mode  // zero if no value is a decimal
	shift uint8 // the low bits that are zero in every value
	unit  int64 // divides all differences of time
	pace  int64 // the usual time between points, in 256ths of a unit
}

const detailCodeSize = 18

func (d *detailCode) append(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(append(b, byte(d.mode), d.shift), uint64(d.unit)), uint64(d.pace))
}

func (d *detailCode) decode(b []byte) {
	*d = detailCode{mode(b[0]), b[1] % 64, int64(le.Uint64(b[2:])), int64(le.Uint64(b[10:]))}
}

func (d *detailCode) fit(t []int64, v []float64, blockLen int) {
	*d = detailCode{mode: guessMode(v), unit: 1}
	for i := 0; i < len(v) && d.mode != 0; i += len(v)/64 + 1 {
		d.mode, _ = d.mode.widen(v[i])
	}
	used := uint64(1) << 63
	for _, x := range v {
		used |= math.Float64bits(x)
	}
	if d.shift = uint8(bits.TrailingZeros64(used)); len(t) > 1 {
		d.unit = commonUnit(t)
	}
	var paces []float64
	for i := blockLen; i < len(t); i += blockLen {
		paces = append(paces, float64((t[i]-t[i-blockLen])/d.unit)*256/float64(blockLen))
	}
	d.pace = int64(min(median(paces), 1<<60))
}

// key returns the integer that stands for v, if there is one.
func (d *detailCode) key(v float64, raw bool) (k int64, ok bool) {
	if raw {
		return int64(math.Float64bits(v)) >> d.shift, true
	}
	if k, ok = d.mode.integer(v, d.mode.power()); !ok || d.mode == 0 {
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

// appendDetail writes the points of t and v that have the given indexes. No points take no bytes.
func (d *detailCode) appendDetail(b []byte, from blockStart, t []int64, v []float64, indexes []int32) []byte {
	if len(indexes) == 0 {
		return b
	}
	raw := false
	for _, i := range indexes {
		_, ok := d.key(v[i], false)
		raw = raw || !ok
	}
	var steps [3][MaxDetail]uint64
	lastKey, _ := d.key(from.v, raw)
	last := from.index
	for k, i := range indexes {
		key, _ := d.key(v[i], raw)
		steps[0][k] = uint64(i - last - 1)
		steps[1][k] = zigzag(key - lastKey)
		steps[2][k] = zigzag((t[i]-t[last])/d.unit - d.expected(i-last))
		last, lastKey = i, key
	}
	n, head := len(indexes), uint64(len(indexes)-1)<<1
	if raw {
		head |= 1
	}
	w := bitWriter{b: b}
	w.number(head, 3)
	w.number(uint64(indexes[0]-from.index), 5)
	w.numbers(steps[0][1:n])
	w.numbers(steps[1][:n])
	w.numbers(steps[2][:n])
	return w.finish()
}

// decodeDetail reads b, which has eight more bytes after its end.
func (d *detailCode) decodeDetail(dst *Detail, b []byte, from blockStart) bool {
	if dst.T == nil {
		*dst = Detail{make([]int32, MaxDetail), make([]int64, MaxDetail), make([]float64, MaxDetail)}
	}
	r, n, raw := bitReader{b: b[:len(b)+8], end: 8 * uint(len(b))}, 0, false
	if len(b) > 0 {
		head := r.number(3)
		n, raw = int(min(head>>1, MaxDetail-1))+1, head&1 != 0
	}
	indexes, t, v := dst.Index[:n], dst.T[:n], dst.V[:n]
	if dst.Index, dst.T, dst.V = indexes, t, v; n == 0 {
		return true
	}
	indexes[0] = from.index + int32(r.number(5))
	r.numbers(t[1:])
	for k := 1; k < n; k++ {
		indexes[k] = indexes[k-1] + int32(t[k]) + 1
	}
	r.numbers(t)
	key, _ := d.key(from.v, raw)
	power := d.mode.power()
	for k, step := range t {
		switch key += unzigzag(uint64(step)); {
		case raw:
			v[k] = math.Float64frombits(uint64(key) << d.shift)
		case d.mode&modeNarrow != 0:
			v[k] = float64(float32(float64(key) / power))
		default:
			v[k] = float64(key) / power
		}
	}
	r.numbers(t)
	last, at := from.index, from.t
	for k, i := range indexes {
		at += (unzigzag(uint64(t[k])) + d.expected(i-last)) * d.unit
		t[k], last = at, i
	}
	return r.at <= r.end
}

// bitWriter writes numbers in the exponential Golomb code, in which an outlier costs only its own bits.
type bitWriter struct {
	b       []byte
	pending uint64
	used    uint
}

func (w *bitWriter) put(x uint64, width uint) {
	for ; width > 32; width -= 32 {
		w.put(x, 32)
		x >>= 32
	}
	w.pending |= x & (1<<width - 1) << w.used
	for w.used += width; w.used >= 8; w.used -= 8 {
		w.b, w.pending = append(w.b, byte(w.pending)), w.pending>>8
	}
}

// number writes how many bits x has beyond its low k, as so many zeros and a one, and then x less any such top bit.
func (w *bitWriter) number(x uint64, k uint) {
	more := uint(bits.Len64(x >> k))
	w.put(0, more)
	w.put(1, 1)
	w.put(x, k+max(more, 1)-1)
}

// numbers writes zero if all of x are, and otherwise one more than the best k, and x.
func (w *bitWriter) numbers(x []uint64) {
	var lengths [65]int
	longest := 0
	for _, y := range x {
		lengths[bits.Len64(y)]++
		longest = max(longest, bits.Len64(y))
	}
	best, least := -1, math.MaxInt
	for k := range longest {
		size := 0
		for length, count := range lengths[:longest+1] {
			size += count * (k + max(2*(length-k), 1))
		}
		if size < least {
			best, least = k, size
		}
	}
	w.number(uint64(best+1), 2)
	for i := 0; i < len(x) && best >= 0; i++ {
		w.number(x[i], uint(best))
	}
}

func (w *bitWriter) finish() []byte {
	w.put(0, -w.used%8)
	return w.b
}

// bitReader reads zeros once it has passed the end.
type bitReader struct {
	b       []byte
	at, end uint
}

// peek returns at least 57 bits.
func (r *bitReader) peek() uint64 {
	if r.at > r.end {
		return 0
	}
	return le.Uint64(r.b[r.at/8:]) >> (r.at % 8)
}

func (r *bitReader) get(width uint) uint64 {
	x := r.peek() & (1<<width - 1)
	r.at += width
	return x
}

func (r *bitReader) number(k uint) uint64 {
	var more uint
	if r.peek()&math.MaxUint32 == 0 {
		more, r.at = 32, r.at+32
	}
	zeros := uint(bits.TrailingZeros64(r.peek() | 1<<33))
	more, r.at = more+zeros, r.at+zeros+1
	width := min(k+max(more, 1)-1, 63)
	low := r.get(min(width, 32))
	return low | r.get(max(width, 32)-32)<<32 | uint64(min(more, 1))<<width
}

func (r *bitReader) numbers(dst []int64) {
	k := uint(r.number(2))
	if k == 0 {
		clear(dst)
		return
	}
	k = (k - 1) % 64
	for i := range dst {
		word := r.peek()
		more := uint(bits.TrailingZeros64(word))
		width := k + max(more, 1) - 1
		if more+width >= 56 {
			dst[i] = int64(r.number(k))
			continue
		}
		dst[i] = int64(word>>((more+1)%64)&(1<<(width%64)-1) | uint64(min(more, 1))<<(width%64))
		r.at += more + 1 + width
	}
}
