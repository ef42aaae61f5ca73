package compact

import (
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
)

// mode says how a column's integers stand for values.
type mode byte

const (
	modeBits    mode = 0x00 // those of a float64
	modeSingle  mode = 0x10 // those of a float32
	modeDecimal mode = 0x20 // k stands for the float64 nearest k/10^digits
	modeNarrow  mode = 0x30 // and that is then rounded to float32
	modeKind    mode = 0x30
	modeDigits  mode = 0x0f
	modeOdd     mode = 0x40 // a bitmap names the values that do not fit, and a second column has their bits
)

func (m mode) power() float64 { return math.Pow10(int(m & modeDigits)) }

// limit keeps out most values that are decimals only by chance.
func (m mode) limit() int64 {
	if m&modeKind == modeNarrow {
		return 1 << 21
	}
	return 1 << 46
}

// integers fills dst up to the first value that does not fit, and returns how many do.
func (m mode) integers(dst []int64, v []float64) int {
	if m == modeSingle {
		return vector.Singles(dst, v)
	}
	return vector.Decimals(dst, v, m.power(), m.limit(), m&modeKind == modeNarrow)
}

// widen returns a decimal mode with enough digits for v too, if there is one.
func (m mode) widen(v float64) (mode, bool) {
	var k [1]int64
	_, exponent := math.Frexp(v)
	most := m&modeKind | mode(min(max(0, (bits.Len64(uint64(m.limit()))-1-exponent)*3/10), vector.MaxDigits))
	if most < m || most.integers(k[:], []float64{v}) == 0 {
		return m, false
	}
	for ; most > m && k[0]%10 == 0; most-- {
		k[0] /= 10
	}
	return most, true
}

// guessMode returns the simplest mode that fits all of a few values, or else the decimal one for those that it can.
func guessMode(v []float64) mode {
	stride := len(v)/8 + 1
	decimal, hits, all := modeDecimal, 0, true
	for i := 0; i < len(v); i += stride {
		var k [1]int64
		fits := decimal.integers(k[:], v[i:i+1]) == 1
		if !fits {
			decimal, fits = decimal.widen(v[i])
		}
		if fits {
			hits++
		}
		all = all && fits
	}
	if all {
		return decimal
	}
	narrow, single, all := modeNarrow, true, true
	for i := 0; i < len(v) && single; i += stride {
		single = float64(float32(v[i])) == v[i]
		if all {
			narrow, all = narrow.widen(v[i])
		}
	}
	switch {
	case single && all:
		return narrow
	case single:
		return modeSingle
	case hits > 0:
		return decimal
	}
	return modeBits
}

// block is scratch space for one block.
type block struct {
	integers, odd [blockLen + vector.Lanes]int64
	bitmap        [blockLen / 8]byte
	padded        [8*blockLen + vector.Overread]byte // fields that end too near the end of a message to be unpacked there
}

// split divides the values between b.integers and b.odd, and returns how many are odd.
func (b *block) split(v []float64, m mode) (odd int) {
	clear(b.bitmap[:])
	for i := 0; ; i, odd = i+1, odd+1 {
		if odd > 2+i/16 && m != modeSingle {
			return b.splitFrom(v, m, i, odd)
		}
		i += m.integers(b.integers[i-odd:], v[i:])
		if i == len(v) {
			return odd
		}
		b.odd[odd] = int64(math.Float64bits(v[i]))
		b.bitmap[i/8] |= 1 << (i % 8)
	}
}

// splitFrom goes on where many values are odd, as among a formula's results. It does not branch on which.
func (b *block) splitFrom(v []float64, m mode, i, odd int) int {
	power, limit, narrow := m.power(), float64(m.limit()), m&modeKind == modeNarrow
	for ; i < len(v); i++ {
		k, back := vector.Decimal(v[i], power, narrow)
		own := math.Float64bits(v[i])
		change := own ^ math.Float64bits(back)
		if !(math.Abs(k) < limit) {
			change = 1
		}
		isOdd := (change | -change) >> 63
		b.integers[i-odd], b.odd[odd] = int64(k), int64(own)
		b.bitmap[i>>3] |= byte(isOdd << (i & 7))
		odd += int(isOdd)
	}
	return odd
}

func (b *block) appendValues(dst []byte, v []float64) []byte {
	m, odd := guessMode(v), 0
	for m != modeBits {
		odd = b.split(v, m)
		if odd <= len(v)/16 {
			break
		}
		// The guess may have seen only round values.
		wider, ok, first := m, false, math.Float64frombits(uint64(b.odd[0]))
		if m != modeSingle {
			wider, ok = m.widen(first)
		}
		triesSingles := m != modeSingle && modeSingle.integers(make([]int64, 1), []float64{first}) == 1
		switch {
		case ok && wider > m:
			m = wider
		case triesSingles && modeSingle.integers(b.odd[:], v) == len(v):
			m = modeSingle
		case odd > len(v)*3/4:
			m = modeBits
		case triesSingles: // which has overwritten b.odd
			return b.appendSplit(dst, m, len(v), b.split(v, m))
		default:
			return b.appendSplit(dst, m, len(v), odd)
		}
	}
	if m == modeBits {
		return appendColumn(append(dst, byte(m)), vector.Bits(v), 0)
	}
	return b.appendSplit(dst, m, len(v), odd)
}

func (b *block) appendSplit(dst []byte, m mode, n, odd int) []byte {
	if odd == 0 {
		return appendColumn(append(dst, byte(m)), b.integers[:n], 0)
	}
	dst = append(append(dst, byte(m|modeOdd)), b.bitmap[:(n+7)/8]...)
	return appendColumn(appendColumn(dst, b.integers[:n-odd], 0), b.odd[:odd], 0)
}

// values reads n values into dst. If the reader has no block it passes over them.
func (r *reader) values(dst []float64, n int) {
	b, m, odd := r.block, mode(r.Byte()), 0
	var bitmap []byte
	if m&modeOdd != 0 {
		bitmap = r.Take((n + 7) / 8)
		for _, set := range bitmap {
			odd += bits.OnesCount8(set)
		}
		if odd == 0 || odd >= n || bitmap[len(bitmap)-1]>>((n-1)%8) > 1 {
			r.Fail()
			return
		}
	}
	var integers, oddBits []int64
	if b != nil {
		integers, oddBits = b.integers[:], b.odd[:]
	}
	r.column(integers, n-odd, 0)
	if odd > 0 {
		r.column(oddBits, odd, 0)
	}
	if m >= 2*modeOdd {
		r.Fail()
	}
	if b == nil || r.Bad {
		return
	}
	m.convert(dst[:n-odd], integers)
	for i, fitting := n-1, n-odd; odd > 0; i-- {
		if bitmap[i/8]>>(i%8)&1 != 0 {
			odd--
			dst[i] = math.Float64frombits(uint64(oddBits[odd]))
		} else {
			fitting--
			dst[i] = dst[fitting]
		}
	}
}

func (m mode) convert(dst []float64, integers []int64) {
	integers, power := integers[:len(dst)], m.power()
	switch m & modeKind {
	case modeSingle:
		for i, k := range integers {
			dst[i] = float64(math.Float32frombits(uint32(k)))
		}
	case modeDecimal:
		vector.FromDecimals(dst, integers, power)
	case modeNarrow:
		vector.FromDecimals(dst, integers, power)
		for i, x := range dst {
			dst[i] = float64(float32(x))
		}
	default:
		copy(vector.Bits(dst), integers)
	}
}
