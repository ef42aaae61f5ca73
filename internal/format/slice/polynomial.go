package slice

import (
	"math"
	"math/bits"

	"github.com/shardline/shardline/internal/base/vector"
)

// A calculated signal is nearly a polynomial in its index. So a leaf may store that, and how far each value's bits are
// from the polynomial's. Products are wrapped in float64(), so that every processor fits the same one.
const (
	formPolynomial = 0x41 // the first byte of such a column
	maxTerms       = 16

	fewestForPolynomial = 48
	// The greatest magnitude among the values is within so many powers of two of one, so nothing overflows or underflows.
	polynomialRange = 800
	// A value whose offset has over 32 bits, such as an exact zero among others, is a patch. A leaf has at most so many.
	mostPatches = 8
)

// lejaNodes are where a polynomial is fitted to a leaf, as 256ths of it. Each is as far from the earlier ones as can be,
// so any first few are good nodes.
var lejaNodes = [maxTerms + 2]int{0, 256, 128, 202, 44, 235, 17, 89, 169, 249, 6, 67, 219, 148, 29, 253, 107, 186}

// polynomial is a fitted column of that form.
type polynomial struct {
	head    []byte
	offsets column
	patches []byte
	x       []int64
}

// isSmooth reports whether the third differences of some values are far smaller than the first, in one of two places.
// That turns down a noisy signal at once.
func isSmooth(v []float64) bool {
	for _, at := range [2]int{len(v) / 4, len(v) * 3 / 4} {
		x := v[at:][:5]
		first := [4]float64{x[1] - x[0], x[2] - x[1], x[3] - x[2], x[4] - x[3]}
		second := [3]float64{first[1] - first[0], first[2] - first[1], first[3] - first[2]}
		if math.Abs(second[1]-second[0])+math.Abs(second[2]-second[1]) < (math.Abs(first[0])+math.Abs(first[3]))/256 {
			return true
		}
	}
	return false
}

// interpolate fills terms with a polynomial through some of the values, highest first, and returns how many it has. It
// stops once two further nodes lie within a tolerance of it, or else takes the one that came nearest to its next two.
func interpolate(terms *[maxTerms]float64, v []float64, tolerance float64) (count int) {
	var u, newton [len(lejaNodes)]float64
	best, before := math.Inf(1), 0.0
	for k := 0; k < len(lejaNodes) && best > tolerance; k++ {
		i := (lejaNodes[k]*(len(v)-1) + 128) / 256
		u[k], newton[k] = vector.Abscissa(i), v[i]
		product := 1.0
		for j := range k {
			newton[k], product = (newton[k]-newton[j])/(u[k]-u[j]), product*(u[k]-u[j])
		}
		// That is how far the node is from the polynomial of those before. More terms must halve it to be worth their bytes.
		miss := math.Abs(newton[k] * product)
		if worse := max(miss, before); k >= 2 && worse < best/2 {
			best, count = worse, k-1
		}
		before = miss
	}
	for k := range count { // Horner's rule, on polynomials
		terms[k] = newton[count-1-k]
		for j, node := k, u[count-1-k]; j > 0; j-- {
			terms[j] -= float64(node * terms[j-1])
		}
	}
	return count
}

// fit reports whether a polynomial suits up to LeafLen values.
func (p *polynomial) fit(v []float64) bool {
	if len(v) < fewestForPolynomial || !isSmooth(v) {
		return false
	}
	_, exponent := math.Frexp(max(math.Abs(v[0]), math.Abs(v[len(v)/2]), math.Abs(v[len(v)-1])))
	if exponent < -polynomialRange || exponent > polynomialRange {
		return false
	}
	var buffer [maxTerms]float64
	unit := math.Ldexp(1, exponent-55) // a quarter of the last place
	terms := buffer[:interpolate(&buffer, v, 12*unit)]
	if len(terms) == 0 || !p.setHead(terms, unit) {
		return false
	}
	p.x, p.patches = resize(p.x, len(v)), p.patches[:0]
	vector.Polynomial(vector.Values(p.x), noFields[:], 0, terms)
	for i, own := range vector.Bits(v) {
		if p.x[i] = own - p.x[i]; fits32(p.x[i]) {
			continue
		}
		if len(p.patches) == mostPatches*patchSize {
			return false
		}
		p.x[i], p.patches = 0, le.AppendUint64(le.AppendUint16(p.patches, uint16(i)), uint64(own))
	}
	p.offsets.fit(p.x, anyForm)
	return true
}

// setHead rounds the terms to whole units, and reports whether those fit 63 bits.
func (p *polynomial) setHead(terms []float64, unit float64) bool {
	p.head = le.AppendUint16(append(p.head[:0], formPolynomial, byte(len(terms))), uint16(math.Float64bits(unit)>>52))
	sizes := len(p.head)
	p.head = append(p.head, make([]byte, (len(terms)+1)/2)...)
	for k := range terms {
		units := math.RoundToEven(terms[k] / unit)
		if !(math.Abs(units) < 0x1p62) {
			return false
		}
		code := vector.Zigzag(int64(units))
		size := (bits.Len64(code) + 7) / 8
		p.head[sizes+k/2] |= byte(size << (k % 2 * 4))
		p.head, terms[k] = le.AppendUint64(p.head, code)[:len(p.head)+size], float64(int64(units))*unit
	}
	return true
}

func (p *polynomial) bytes() int { return len(p.head) + p.offsets.bytes() + len(p.patches) }

// append appends the mode, the column and any patches.
func (p *polynomial) append(b []byte) []byte {
	if len(p.patches) == 0 {
		return p.offsets.append(append(append(b, 0), p.head...))
	}
	b = p.offsets.append(append(append(b, byte(modePatched)), p.head...))
	return append(le.AppendUint16(b, uint16(len(p.patches)/patchSize)), p.patches...)
}

// curve is a leaf's polynomial.
type curve struct {
	terms [maxTerms]float64
	count int
}

// values sets dst to the values from the first on, which have the given offsets.
func (c *curve) values(dst []float64, offsets []int32, first int) {
	vector.Polynomial(dst, offsets, first, c.terms[:c.count])
}

// curve decodes a column of that form as far as its offsets. spare is as for smallColumn.
func (c *cursor) curve(dst *curve, offsets []int32, spare []int64) bool {
	head := c.take(4)
	if head == nil || head[1]-1 >= maxTerms {
		return false
	}
	dst.count = int(head[1])
	unit, sizes := math.Float64frombits(uint64(le.Uint16(head[2:]))<<52), le.Uint64(c.b[c.at:])
	at := c.at + (dst.count+1)/2
	for k := 0; k < dst.count && at <= c.end; k, sizes = k+1, sizes>>4 {
		dst.terms[k], at = float64(vector.Unzigzag(le.Uint64(c.b[at:])&lowBytes[sizes&15]))*unit, at+int(sizes&15)
	}
	c.at = at
	vector.Prefetch(c.ahead)
	c.ahead, c.share = nil, 0
	return at <= c.end && c.smallColumn(offsets, spare)
}

// polynomial decodes a column of that form. dst needs capacity as for vector.Unpack.
func (c *cursor) polynomial(dst []float64) bool {
	var own curve
	var offsets []int32
	if len(dst) == LeafLen {
		offsets = vector.Tail(vector.Bits(dst))
	} else {
		offsets = make([]int32, LeafLen)[:min(len(dst), LeafLen)]
	}
	if len(dst) > LeafLen || !c.curve(&own, offsets, vector.Bits(dst)) {
		return false
	}
	own.values(dst, offsets, 0)
	return true
}
