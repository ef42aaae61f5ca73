package slice

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

// running is the running sum of a sieve page's offsets, in time or in value. It is known at the ends of blocks to
// within a quantum, and inside a block to within that block's miss.
type running struct {
	quantum float64
	ends    [PageBlocks + 1]int64 // in quanta
	misses  smalls                // codes for missOf
	wild    []wildBlock
}

// wildBlock is what a block adds beyond the running sum. One sentinel would otherwise drown a whole page's sums.
type wildBlock struct {
	block     int
	sum, size float64 // size is the sum of the magnitudes
}

const (
	wildSize = 18
	// wildFactor is how many times farther than usual a wild block's points stray.
	wildFactor = 1 << 14
)

// missOf returns a number of quanta: 1/2, 3/4, 1, 3/2, 2, 3 and so on.
func missOf(code int32) float64 { return math.Float64frombits(uint64(code+2*1022) << 51) }

func missCode(quanta float64) int32 {
	return max(0, int32((math.Float64bits(quanta)>>51)+1)-2*1022)
}

// curve returns the shape of the running sum in block b, in quanta. A fraction f into the block it is about
// start + f*size + f*(f-1)*bend. whole is how many of the page's blocks are not short.
func (r *running) curve(b, whole int) (start, size, bend float64) {
	e := &r.ends
	own := e[b+1] - e[b]
	var change int64
	switch {
	case b > 0 && b+1 < whole:
		change = e[b+2] - e[b+1] - (e[b] - e[b-1])
	case b+1 < whole:
		change = 2 * (e[b+2] - e[b+1] - own)
	case b > 0 && b < whole:
		change = 2 * (own - (e[b] - e[b-1]))
	}
	return float64(e[b]), float64(own), float64(change) / 4
}

// Estimate is a running sum at a Mark.
type Estimate struct {
	Sum, Err float64 // Err leaves out the doubt about the mark's rank
	Each     float64 // what one point more adds, if there is such doubt
}

// at estimates the sum of all before block b, and of a share f of its points, of which one is the share each. The true
// number of those is within doubt.
func (r *running) at(e *Estimate, b, whole int, f, each float64, doubt int) {
	var start, size, bend float64
	if b > 0 && b+1 < whole { // as curve does
		near := (*[4]int64)(r.ends[b-1:])
		start, size, bend = float64(near[1]), float64(near[2]-near[1]), float64(near[3]-near[2]-(near[1]-near[0]))/4
	} else {
		start, size, bend = r.curve(b, whole)
	}
	e.Sum, e.Err = r.quantum*(start+f*(size+(f-1)*bend)), r.quantum*missOf(r.misses.at(b))
	if doubt > 0 {
		loose := float64(doubt) * each
		e.Err, e.Each = e.Err+r.quantum*loose*loose*math.Abs(bend), r.quantum*(size+(2*f-1)*bend)*each
	}
}

// upTo estimates the sum of the first so many blocks.
func (r *running) upTo(blocks int) Estimate {
	return Estimate{Sum: r.quantum * float64(r.ends[blocks]), Err: r.quantum}
}

// wildBetween returns what wild blocks add between two marks that cut the blocks from and to.
func (r *running) wildBetween(from, to int) (sum, err float64) {
	for _, w := range r.wild {
		if w.block == from || w.block == to {
			err += w.size
		} else if from < w.block && w.block < to {
			sum, err = sum+w.sum, err+w.size*0x1p-36
		}
	}
	return sum, err
}

// offsets is the numbers of which a running sum is made, in blocks.
type offsets struct {
	x           []float64
	blockLen    int
	sums, reach []float64 // of each block; reach is its greatest magnitude
}

func (o *offsets) reset(n, blockLen int) {
	o.x, o.blockLen, o.sums, o.reach = slices.Grow(o.x[:0], n)[:n], blockLen, o.sums[:0], o.reach[:0]
}

func (o *offsets) block(b int) []float64 { return o.x[b*o.blockLen : min(len(o.x), (b+1)*o.blockLen)] }

// add makes the next block of v*scale - base, and reports whether those are all the same.
func (o *offsets) add(v []float64, scale, base float64) (same bool) {
	sum, r := vector.Shift(o.block(len(o.sums)), v, scale, base)
	o.sums, o.reach = append(o.sums, sum), append(o.reach, max(-r.Low, r.High))
	return r.Low == r.High
}

// fineness says how fine a running sum's quantum is.
type fineness struct {
	least   float64
	perBend float64 // quanta in the usual bend
	// straight says that a few bends among many straight blocks are not the usual. So one dropout leaves the rest of a page's times sharp.
	straight bool
}

// fit sets r to the running sum of o, which it overwrites.
func (r *running) fit(o *offsets, f fineness) {
	r.tame(o)
	var starts [PageBlocks + 1]float64
	var bends magnitudes
	size := 0.0
	for b, sum := range o.sums {
		starts[b+1], size = starts[b]+sum, size+float64(o.reach[b]*float64(o.blockLen))
		if b < 2 {
			continue
		}
		// That is how far the sum of a block lies from the mean of its neighbours' sums.
		if bend := sum - o.sums[b-1] - o.sums[b-1] + o.sums[b-2]; bend != 0 || f.straight {
			bends.add(bend)
		}
	}
	// All roundings here and in at, and those that made o, come to under 2^-40 of size: a sixteenth of a quantum.
	_, exponent := math.Frexp(max(f.least, bends.usual()/f.perBend, size*0x1p-36, 0x1p-1000))
	r.quantum = math.Ldexp(1, exponent)
	curve := vector.Parabola{Scale: 1 / r.quantum}
	for b := range o.sums {
		r.ends[b+1] = int64(math.RoundToEven(starts[b+1] * curve.Scale))
	}
	misses := r.misses.resize(len(o.sums))
	for b := range o.sums {
		start, own, bend := r.curve(b, len(o.x)/o.blockLen)
		curve.Base, curve.Size, curve.Bend = float64(starts[b]*curve.Scale)-start, own, bend
		misses[b] = missCode(max(math.Abs(curve.Base), curve.Miss(o.block(b))) + 0.125)
	}
}

// magnitudes counts numbers by their exponents.
type magnitudes struct {
	counts [2048]uint16
	n      int
}

func (m *magnitudes) add(x float64) {
	m.counts[math.Float64bits(x)<<1>>53]++
	m.n++
}

// usual returns the median magnitude, rounded down to a power of two. It is zero for no numbers.
func (m *magnitudes) usual() float64 {
	for exponent, left := 0, m.n/2; m.n > 0; exponent++ {
		left -= int(m.counts[exponent])
		if left < 0 {
			return math.Float64frombits(uint64(exponent) << 52)
		}
	}
	return 0
}

// tame sets the wild blocks aside, and gives their points the value of an earlier one.
func (r *running) tame(o *offsets) {
	var reaches magnitudes
	for _, reach := range o.reach {
		reaches.add(reach)
	}
	limit := wildFactor * reaches.usual()
	r.wild = r.wild[:0]
	for b, reach := range o.reach {
		if reach <= limit || limit == 0 || len(r.wild) == math.MaxUint8 {
			continue
		}
		w, usual, x := wildBlock{block: b}, 0.0, o.block(b)
		if b > 0 {
			usual = o.x[b*o.blockLen-1]
		}
		for i := range x {
			w.sum, w.size, x[i] = w.sum+(x[i]-usual), w.size+math.Abs(x[i]-usual)+math.Abs(usual), usual
		}
		w.size *= 1.001
		r.wild, o.sums[b], o.reach[b] = append(r.wild, w), usual*float64(len(x)), math.Abs(usual)
	}
}

func (r *running) append(b []byte, e *encoder, blocks int) []byte {
	var sizes, misses [PageBlocks]int64
	for k := range blocks {
		sizes[k], misses[k] = r.ends[k+1]-r.ends[k], int64(r.misses.at(k))
	}
	b = append(le.AppendUint16(b, uint16(math.Float64bits(r.quantum)>>52)), byte(len(r.wild)))
	for _, w := range r.wild {
		b = appendFloat(appendFloat(le.AppendUint16(b, uint16(w.block)), w.sum), w.size)
	}
	return e.appendIntegers(e.appendIntegers(b, sizes[:blocks]), misses[:blocks])
}

func (r *running) decode(c *cursor, blocks int, spare []int64) bool {
	head := c.take(3)
	if head == nil {
		return false
	}
	r.quantum, r.wild = math.Float64frombits(uint64(le.Uint16(head))<<52), r.wild[:0]
	for w := c.take(int(head[2]) * wildSize); len(w) > 0; w = w[wildSize:] {
		r.wild = append(r.wild, wildBlock{int(le.Uint16(w)), float(w[2:]), float(w[10:])})
	}
	c.share = len(c.ahead) / 3
	if !c.runningSums(r.ends[1:blocks+1], r.misses.resize(blocks)) || !r.misses.decode(c, blocks, spare) {
		return false
	}
	c.share = 0
	return true
}

// runningSums decodes a column as its running sums. It may overwrite spare, which is as long.
func (c *cursor) runningSums(dst []int64, spare []int32) bool {
	var p vector.Packing
	var g vector.Groups
	start := c.at
	// Within these limits, a number is small if its low 32 bits are.
	if grouped := c.head(&p, &g); grouped && p.Unit == 1 && uint64(p.Base+1<<29)>>30|uint64(p.Step+1<<20)>>21 == 0 && g.Least < 16 {
		g.Start, g.Step, g.Ahead = int32(p.Base), int32(p.Step), c.ahead[:c.share]
		if c.groups(spare, &g) && vector.AccumulateSmall(dst, spare) {
			c.ahead = c.ahead[c.share:]
			return true
		}
	}
	c.at = start
	ok := c.column(dst, 0)
	vector.Accumulate(dst)
	return ok
}

func appendFloat(b []byte, x float64) []byte { return le.AppendUint64(b, math.Float64bits(x)) }
func float(b []byte) float64                 { return math.Float64frombits(le.Uint64(b)) }
