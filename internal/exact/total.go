package exact

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
)

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
	numLimbs = 43  // 2,098 bits of float64 range, 63 of count, and a spare limb for carries
	maxLoad  = 500 // two full loads still fit in an int64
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
	load   uint16 // no limb's magnitude exceeds (load+1) << limbBits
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

// Add adds v.
func (s *Total) Add(v float64) {
	m, e := Split(v)
	if m == 0 {
		return
	}
	i, shift := e/limbBits, uint(e%limbBits)
	s.limbs[i] += m << shift & limbMask
	s.limbs[i+1] += m >> (limbBits - shift)
	s.grow(uint8(i), uint8(i+2), 1)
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
	if s.load += load; s.load > maxLoad {
		s.carry()
	}
}

// carry brings every limb into [-2^51, 2^51), a form that is unique, and trims zero limbs.
func (s *Total) carry() {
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

// Decode reads what Append wrote and returns the rest.
func (s *Total) Decode(src []byte) ([]byte, error) {
	if len(src) < 2 || src[0] > src[1] || src[1] > numLimbs {
		return nil, ErrEncoding
	}
	*s = Total{lo: src[0], hi: src[1]}
	src = src[2:]
	for i := s.lo; i < s.hi; i++ {
		limb, n := binary.Varint(src)
		if n <= 0 || limb < -1<<limbBits || limb > 1<<limbBits {
			return nil, ErrEncoding
		}
		s.limbs[i], src = limb, src[n:]
	}
	return src, nil
}
