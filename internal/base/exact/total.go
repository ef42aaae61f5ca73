package exact

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"

	"github.com/shardline/shardline/internal/base/vector"
)

// NumLimbs is how many digits cover the 2,098 bits of float64's range and 63 bits of count.
const NumLimbs = 42

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
	numLimbs = NumLimbs + 2 // with room for carries
	maxLoad  = 500          // two full loads still fit in an int64
)

// ErrEncoding means that some bytes are not an encoded Total.
var ErrEncoding = errors.New("malformed exact sum")

// Total is the exact sum of up to 2^63 finite float64 values. Its zero value is 0, and it may be copied.
//
// It is a fixed-point number in units of 2^-1074, the smallest float64. Limbs are signed and have room
// to spare, so an addition touches two of them and carries wait.
type Total struct {
	limbs  [numLimbs]int64
	lo, hi uint8  // limbs outside [lo, hi) are zero
	load   uint16 // no limb's magnitude exceeds (load+1) << limbBits; zero once carried
}

// Split returns m and e such that v = m * 2^(e-1074).
func Split(v float64) (m int64, e int) {
	b := math.Float64bits(v)
	m, e = int64(b&limbMask), int(b>>52&0x7ff)
	if e > 0 {
		m |= 1 << 52
		e--
	}
	sign := int64(b) >> 63
	return m ^ sign - sign, e
}

// Reset makes the total zero.
func (s *Total) Reset() {
	clear(s.limbs[s.lo:s.hi])
	s.lo, s.hi, s.load = 0, 0, 0
}

// Add adds v.
func (s *Total) Add(v float64) { s.addShifted(Split(v)) }

// addShifted adds m * 2^(e-1074), for an m of at most 53 bits.
func (s *Total) addShifted(m int64, e int) {
	if m == 0 {
		return
	}
	i, shift := uint(e)/limbBits, uint(e)%limbBits
	s.limbs[i] += m << shift & limbMask
	s.limbs[i+1] += m >> (limbBits - shift)
	s.grow(uint8(i), uint8(i+2), 1)
}

// AddTimes adds n*v.
func (s *Total) AddTimes(v float64, n int64) {
	m, e := Split(v)
	s.addWide(Mul64(m, n), e)
}

// addWide adds x * 2^(e-1074).
func (s *Total) addWide(x Int128, e int) {
	s.addShifted(int64(x.Lo&limbMask), e)
	s.addShifted(int64(uint64(x.Hi)<<(64-limbBits)|x.Lo>>limbBits)&limbMask, e+limbBits)
	s.addShifted(x.Hi>>(2*limbBits-64), e+2*limbBits)
}

// AddAll adds every value. Neighbours mostly share a sign and an exponent, and then their mantissas add
// as plain integers.
func (s *Total) AddAll(v []float64) {
	for alike := true; len(v) > 0; {
		first, n := math.Float64bits(v[0]), min(len(v), vector.MaxSplit)
		var fractions uint64
		if alike {
			fractions, alike = vector.Fractions(v[:n])
			if !alike && s.addSplit(v[:n]) {
				v, alike = v[n:], true
				continue
			}
		}
		if !alike {
			n, fractions = sameExponent(v[:n], first)
		}
		_, e := Split(v[0])
		sum := int64(fractions) + int64(min(first>>52&0x7ff, 1))*int64(n)<<52
		if int64(first) < 0 {
			sum = -sum
		}
		s.addShifted(sum&limbMask, e)
		s.addShifted(sum>>limbBits, e+limbBits)
		v = v[n:]
		if n < 4 { // exponents change often here, so stop guessing for a while
			n = min(len(v), 16)
			for _, x := range v[:n] {
				s.Add(x)
			}
			v = v[n:]
		}
	}
}

// addSplit adds values that are not too unlike in size, and reports whether they were.
func (s *Total) addSplit(v []float64) bool {
	high, low, ok := vector.SplitSum(v)
	if ok {
		s.Add(high)
		s.Add(low)
	}
	return ok
}

// sameExponent counts the leading values that have first's sign and exponent, and adds their fractions.
func sameExponent(v []float64, first uint64) (n int, fractions uint64) {
	first &^= limbMask
	for ; n+4 <= len(v); n += 4 {
		w := v[n : n+4]
		a, b := math.Float64bits(w[0])^first, math.Float64bits(w[1])^first
		c, d := math.Float64bits(w[2])^first, math.Float64bits(w[3])^first
		if a|b|c|d > limbMask {
			break
		}
		fractions += a + b + c + d
	}
	for ; n < len(v) && math.Float64bits(v[n])^first <= limbMask; n++ {
		fractions += math.Float64bits(v[n]) ^ first
	}
	return n, fractions
}

// Limbs returns the total as digits in [-2^51, 2^51): digit k counts units of 2^(52*(first+k)-1074).
func (s *Total) Limbs() (first int, limbs []int64) {
	s.carry()
	return int(s.lo), s.limbs[s.lo:s.hi]
}

// AddLimb adds x units of digit i, for an i below NumLimbs.
func (s *Total) AddLimb(i int, x int64) {
	if x != 0 {
		s.limbs[i] += x & limbMask
		s.limbs[i+1] += x >> limbBits
		s.grow(uint8(i), uint8(i+2), 1)
	}
}

// Float returns the total times 2^scale, within 2^-51 of its own size plus any underflow.
func (s *Total) Float(scale int) float64 {
	first, limbs := s.Limbs()
	skip := max(len(limbs)-3, 0)
	var x float64
	for _, limb := range limbs[skip:] {
		x = float64(x*0x1p-52) + float64(limb)
	}
	e := (first+len(limbs)-1)*limbBits - 1074 + scale
	if e < -1022 || e > 1023 {
		return math.Ldexp(x, e)
	}
	return x * math.Float64frombits(uint64(e+1023)<<52)
}

// Wrapped returns the total in units of 2^(unit-1074), modulo 2^64, if it is a whole number of them.
func (s *Total) Wrapped(unit int) (x int64, whole bool) {
	first, limbs := s.Limbs()
	var lost int64
	for k, limb := range limbs {
		part, rest := shift(limb, (first+k)*limbBits-unit)
		x, lost = x+part, lost|rest
	}
	return x, lost == 0
}

// Wrap returns v in units of 2^(unit-1074), modulo 2^64. It is a whole number of them if lost is zero.
func Wrap(v float64, unit int) (x, lost int64) {
	m, e := Split(v)
	return shift(m, e-unit)
}

func shift(m int64, by int) (x, lost int64) {
	if by >= 0 {
		return m << by, 0
	}
	return m >> -by, m & (1<<-by - 1)
}

// Merge adds o.
func (s *Total) Merge(o *Total) {
	if o.lo == o.hi {
		return
	}
	for i := o.lo; i < o.hi; i++ {
		s.limbs[i] += o.limbs[i]
	}
	s.grow(o.lo, o.hi, o.load+1)
}

func (s *Total) grow(lo, hi uint8, load uint16) {
	if s.lo == s.hi {
		s.lo, s.hi = lo, hi
	}
	s.lo, s.hi = min(s.lo, lo), max(s.hi, hi)
	s.load += load
	if s.load > maxLoad {
		s.carry()
	}
}

// carry brings every limb into [-2^51, 2^51), a form that is unique, and trims zero limbs.
func (s *Total) carry() {
	if s.load == 0 {
		return
	}
	var c int64
	i := s.lo
	for ; i < s.hi || c != 0 && i < numLimbs; i++ {
		x := s.limbs[i] + c
		c = (x + 1<<(limbBits-1)) >> limbBits
		s.limbs[i] = x - c<<limbBits
	}
	s.hi, s.load = i, 0
	for s.hi > s.lo && s.limbs[s.hi-1] == 0 {
		s.hi--
	}
	for s.lo < s.hi && s.limbs[s.lo] == 0 {
		s.lo++
	}
	if s.lo == s.hi {
		s.lo, s.hi = 0, 0
	}
}

// Big sets z such that the total is z * 2^(e-1074), and returns e.
func (s *Total) Big(z *big.Int) (e int) {
	var limb big.Int
	z.SetInt64(0)
	for i := int(s.hi) - 1; i >= int(s.lo); i-- {
		z.Add(z.Lsh(z, limbBits), limb.SetInt64(s.limbs[i]))
	}
	return int(s.lo) * limbBits
}

// Append encodes the total. Equal totals give equal bytes.
func (s *Total) Append(dst []byte) []byte {
	c := *s
	c.carry()
	dst = append(dst, c.lo, c.hi)
	for _, limb := range c.limbs[c.lo:c.hi] {
		dst = binary.AppendVarint(dst, limb)
	}
	return dst
}

// Shorten keeps only the first keep digits, if more than long are not zero. It returns a bound on what it dropped.
func (s *Total) Shorten(long, keep uint8) float64 {
	if s.hi-s.lo < long { // a carry adds at most one digit
		return 0
	}
	s.carry()
	var nonzero uint8
	for _, limb := range s.limbs[s.lo:s.hi] {
		if limb != 0 {
			nonzero++
		}
	}
	if nonzero <= long {
		return 0
	}
	cut := s.hi - keep
	clear(s.limbs[s.lo:cut])
	s.lo = cut
	return math.Ldexp(1, int(cut)*limbBits-1074) // each digit is at most half a unit of the next
}

// Decode reads what Append wrote and returns the rest.
func (s *Total) Decode(src []byte) ([]byte, error) {
	*s = Total{}
	return s.MergeEncoded(src)
}

// MergeEncoded adds what Append wrote and returns the rest. After an error, the total is arbitrary.
func (s *Total) MergeEncoded(src []byte) ([]byte, error) {
	if len(src) < 2 || src[0] > src[1] || src[1] > NumLimbs {
		return nil, ErrEncoding
	}
	lo, hi := src[0], src[1]
	src = src[2:]
	if lo == hi {
		return src, nil
	}
	for i := lo; i < hi; i++ {
		limb, n := binary.Varint(src)
		if n <= 0 || limb < -1<<(limbBits-1) || limb >= 1<<(limbBits-1) {
			s.grow(lo, hi, 1)
			return nil, ErrEncoding
		}
		s.limbs[i], src = s.limbs[i]+limb, src[n:]
	}
	s.grow(lo, hi, 1)
	return src, nil
}

// MergeTimes adds n times o.
func (s *Total) MergeTimes(o *Total, n int64) {
	first, limbs := o.Limbs()
	for k, limb := range limbs {
		x := Mul64(limb, n)
		s.AddLimb(first+k, int64(x.Lo&limbMask))
		s.AddLimb(first+k+1, x.Hi<<(64-limbBits)|int64(x.Lo>>limbBits))
	}
}
