package slice

import (
	"math"
	"math/bits"
	"slices"
)

// bitWriter writes numbers in the exponential Golomb code, in which an outlier costs only its own bits.
type bitWriter struct {
	b       []byte
	pending uint64
	used    uint
}

// put writes the low bits of x, at most 32.
func (w *bitWriter) put(x uint64, width uint) {
	w.pending |= x & (1<<(width%64) - 1) << (w.used % 64)
	w.used += width
	if w.used >= 32 {
		w.b, w.pending, w.used = le.AppendUint32(w.b, uint32(w.pending)), w.pending>>32, w.used-32
	}
}

// number writes how many bits x has beyond its low k, as so many zeros and a one, and then x less any such top bit.
func (w *bitWriter) number(x uint64, k uint) {
	more := uint(bits.Len64(x >> (k % 64)))
	width := k + max(more, 1) - 1
	if more+width < 32 {
		w.put((x<<1|1)<<(more%64), more+1+width)
		return
	}
	w.put(0, more/2)
	w.put(0, more-more/2)
	w.put(1, 1)
	w.put(x, width/2)
	w.put(x>>(width/2), width-width/2)
}

// lengths counts numbers by how many bits they have.
type lengths struct {
	counts  [65]int32
	longest int
}

func (l *lengths) add(x []uint64) {
	for _, y := range x {
		l.counts[bits.Len64(y)]++
		l.longest = max(l.longest, bits.Len64(y))
	}
}

// best returns the k that codes the numbers shortest, or -1 if all are zero.
func (l *lengths) best() int {
	shortest := 0
	for shortest < l.longest && l.counts[shortest] == 0 {
		shortest++
	}
	best, least := -1, math.MaxInt
	for k := max(shortest-1, 0); k < l.longest; k++ {
		size := 0
		for length := shortest; length <= l.longest; length++ {
			size += int(l.counts[length]) * (k + max(2*(length-k), 1))
		}
		if size > least {
			break
		}
		best, least = k, size
	}
	return best
}

// numbers writes a few numbers with the usual k. Before more it writes one more than their best, or only zero if all are.
func (w *bitWriter) numbers(x []uint64, usual uint) {
	k := int(usual)
	if len(x) > shortDetail {
		var l lengths
		if slices.Max(x) > 0 { // counting zeros would wait for each count
			l.add(x)
		}
		k = l.best()
		w.number(uint64(k+1), 2)
	}
	for i := 0; i < len(x) && k >= 0; i++ {
		w.number(x[i], uint(k))
	}
}

func (w *bitWriter) finish() []byte {
	return le.AppendUint32(w.b, uint32(w.pending))[:len(w.b)+int(w.used+7)/8]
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
	word := r.peek()
	more := uint(bits.TrailingZeros64(word))
	width := k + max(more, 1) - 1
	if more+width >= 56 {
		return r.longNumber(k)
	}
	r.at += more + 1 + width
	return word>>((more+1)%64)&(1<<(width%64)-1) | uint64(min(more, 1))<<(width%64)
}

func (r *bitReader) longNumber(k uint) uint64 {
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

// numbers returns false if they were written as all zero.
func (r *bitReader) numbers(dst []int64, usual uint8) bool {
	k := uint(usual) + 1
	if len(dst) > shortDetail {
		k = uint(r.number(2))
	}
	if k == 0 {
		clear(dst)
		return false
	}
	// This is number with the bits kept in a register, as each load would wait for the length of the number before.
	k = (k - 1) % 64
	word, at, left := uint64(0), r.at, uint(0)
	for i := range dst {
		more := uint(bits.TrailingZeros64(word | 1<<63))
		size := 2*more + k + uint(word&1)
		if size > left {
			r.at = at
			word, left = r.peek(), 56
			more = uint(bits.TrailingZeros64(word | 1<<63))
			if size = 2*more + k + uint(word&1); size > left {
				dst[i] = int64(r.longNumber(k))
				at, left = r.at, 0
				continue
			}
		}
		top := uint64(1) << ((size - more - 1) % 64)
		dst[i] = int64(word>>((more+1)%64)&(top-1) | top&(word&1-1))
		word, at, left = word>>(size%64), at+size, left-size
	}
	r.at = at
	return true
}
