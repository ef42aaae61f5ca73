package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// mode says how a column's integers stand for values. Zero means that they are the values' bits.
type mode byte

const (
	modeDigits  mode = 0x0f // the decimal places
	modeDecimal mode = 0x10 // k stands for the float64 nearest k/10^digits
	modeNarrow  mode = 0x20 // and that is then rounded to float32; alone, k's low bits are those of a float32
	modePatched mode = 0x40 // some values follow the column as they are

	patchSize = 10 // an index and a value
)

// integer returns the k that stands for exactly v, if there is a short one. power is 10^digits.
func (m mode) integer(v, power float64) (k int64, ok bool) {
	rounded := float64(v*power) + 0x1.8p52 - 0x1.8p52
	back := rounded / power
	if m&modeNarrow != 0 {
		back = float64(float32(back))
	}
	return int64(rounded), math.Abs(rounded) < float64(m.limit()) && math.Float64bits(back) == math.Float64bits(v)
}

// limit bounds a decimal's k, to keep out values that are decimals only by chance.
func (m mode) limit() int64 {
	if m&modeNarrow != 0 {
		return 1 << 21
	}
	return 1 << 46
}

func (m mode) isSingle() bool { return m&(modeDecimal|modeNarrow) == modeNarrow }

var powers = [modeDigits + 1]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

func (m mode) power() float64 { return powers[m&modeDigits] }

// value returns what k stands for, in a mode other than zero.
func (m mode) value(k int64) float64 {
	if m&modeDecimal == 0 {
		return float64(math.Float32frombits(uint32(k)))
	}
	v := float64(k) / powers[m&modeDigits]
	if m&modeNarrow != 0 {
		return float64(float32(v))
	}
	return v
}

// expand is vector.Widen for the numbers of a mode, and gives the bits of their values. Float32 bits have no line.
func (m mode) expand(dst []int64, fields []int32, p vector.Packing) {
	if m.isSingle() {
		vector.WidenSingles(vector.Values(dst), fields)
		return
	}
	p.Decimal, p.Digits = m&modeDecimal != 0, uint8(m&modeDigits)
	vector.Widen(dst, fields, &p)
	if m&modeNarrow != 0 {
		vector.RoundToSingles(vector.Values(dst))
	}
}

// widen returns m with enough decimal places for v, if there can be enough.
func (m mode) widen(v float64) (mode, bool) {
	for wider := m; ; wider++ {
		if _, ok := wider.integer(v, wider.power()); ok {
			return wider, true
		}
		if wider&modeDigits == vector.MaxDigits {
			return m, false
		}
	}
}

// guessMode looks at a few values.
func guessMode(v []float64) mode {
	for _, m := range [2]mode{modeDecimal, modeDecimal | modeNarrow} {
		hits, misses := 0, 0
		for i := 0; i < len(v) && misses < 3; i += len(v)/8 + 1 {
			var ok bool
			m, ok = m.widen(v[i])
			if ok {
				hits++
			} else {
				misses++
			}
		}
		if hits > misses && misses < 3 {
			return m
		}
	}
	return 0
}

// encoder writes columns of points.
type encoder struct {
	column, other     column
	integers, singles []int64
	patches           []byte
	polynomial        polynomial
}

func (e *encoder) appendIntegers(b []byte, x []int64) []byte {
	e.column.fit(x, anyForm)
	return e.column.append(b)
}

func (e *encoder) appendPoints(b []byte, t []int64, v []float64) []byte {
	return e.appendValues(e.appendIntegers(b, t), v, false)
}

// appendValues may use a polynomial if it is told so, for up to LeafLen values.
func (e *encoder) appendValues(b []byte, v []float64, mayCurve bool) []byte {
	m := guessMode(v)
	if m != 0 {
		m = e.toIntegers(v, m)
		e.column.fit(e.integers, anyForm)
		if len(e.patches) == 0 {
			return e.column.append(append(b, byte(m)))
		}
	}
	binary := e.fitBinary(v)
	if d := &e.polynomial; mayCurve && binary == 0 && d.fit(v) && d.bytes() < e.other.bytes()*7/8 {
		if m == 0 || d.bytes() <= e.column.bytes()+len(e.patches) {
			return d.append(b)
		}
	}
	if m == 0 || e.other.bytes() <= e.column.bytes()+len(e.patches) {
		return e.other.append(append(b, byte(binary)))
	}
	b = e.column.append(append(b, byte(m|modePatched)))
	return append(le.AppendUint16(b, uint16(len(e.patches)/patchSize)), e.patches...)
}

// fitBinary fits e.other to the values' bits, and returns the mode.
func (e *encoder) fitBinary(v []float64) mode {
	e.singles = resize(e.singles, len(v))
	if vector.Singles(e.singles, v) == len(v) {
		e.other.fit(e.singles, low32Bit)
		return modeNarrow
	}
	e.other.fit(vector.Bits(v), anyForm)
	return 0
}

// toIntegers fills e.integers and e.patches, and returns the mode that it used.
func (e *encoder) toIntegers(v []float64, m mode) mode {
	e.integers, e.patches = slices.Grow(e.integers[:0], len(v))[:len(v)], e.patches[:0]
	firstGood, power := -1, m.power()
	if vector.Decimals(e.integers, v, power, m.limit(), m&modeNarrow != 0) == len(v) {
		return m
	}
	for i, x := range v {
		k, ok := m.integer(x, power)
		if ok {
			e.integers[i] = k
			if firstGood < 0 {
				firstGood = i
			}
			continue
		}
		if len(e.patches) == 3*patchSize { // the guess may have seen only round values
			if wider, ok := m.widen(x); ok {
				return e.toIntegers(v, wider)
			}
		}
		e.patches = le.AppendUint64(le.AppendUint16(e.patches, uint16(i)), math.Float64bits(x))
		e.integers[i] = e.integers[max(i-1, 0)] // any neighbour keeps the column narrow
	}
	for i := range firstGood {
		e.integers[i] = e.integers[firstGood]
	}
	if firstGood < 0 {
		clear(e.integers)
	}
	return m
}

// points decodes len(v) points that end the unit, less their times if t is nil. t and v need capacity as for vector.Unpack.
func (c *cursor) points(t []int64, v []float64) bool {
	c.share = len(c.ahead) / 2
	return (t == nil && c.skip(len(v)) || t != nil && c.column(t, 0)) && c.values(v)
}

// values decodes the mode, the values and the patches that end the unit.
func (c *cursor) values(v []float64) bool {
	m := mode(c.b[c.at])
	c.at, c.share = c.at+1, len(c.ahead)
	if m&^modePatched == 0 && c.b[c.at] == formPolynomial {
		if !c.polynomial(v) {
			return false
		}
	} else if !c.column(vector.Bits(v), m) {
		return false
	}
	if m&(modeDecimal|modeNarrow) == modeDecimal|modeNarrow {
		vector.RoundToSingles(v)
	}
	if m&modePatched != 0 {
		count := int(le.Uint16(c.b[c.at:]))
		c.at += 2
		for patches := c.take(count * patchSize); len(patches) > 0; patches = patches[patchSize:] {
			i := int(le.Uint16(patches))
			if i >= len(v) {
				return false
			}
			v[i] = math.Float64frombits(le.Uint64(patches[2:]))
		}
	}
	return c.at == c.end
}
