package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/vector"
)

// On a smooth curve any point can be a pick, so no sieve could hold them. A sieve of arcs has no candidates. It says how
// far each block's points are from a parabola in time, which leads a chart to the one or two leaves that it needs.

const (
	flagArcs = 0x80 // in a sieve's block bits
	// mostQuanta bounds the magnitude of a knot and of a bend.
	mostQuanta = 1 << 29
)

// arcs is a page's curve. A share u of the time from knot b to the next, it is the chord between those plus
// 4u(1-u) times bend b, in quanta above the page's base. Block b's points are within its miss of that.
type arcs struct {
	quantum float64
	widest  int32 // a code for the greatest bend and miss together
	times   [PageBlocks + vector.GroupLen]int64
	knots   [PageBlocks + vector.GroupLen]float64 // above the base, and not scaled
	bends   smalls
	misses  smalls // codes for missOf
}

// Knots returns where the arcs of the blocks [a, b] begin, and where the last of them ends. An arc begins at the time of its
// block's first point. The values count from the page's base, and are not scaled.
func (p *SievePage) Knots(a, b int) (t []int64, v []float64) {
	return p.arcs.times[a : b+2], p.arcs.knots[a : b+2]
}

// IsEven reports whether block b is whole and its points are evenly spaced, as far as the next block's first.
func (p *SievePage) IsEven(b int) bool { return p.step != 0 && b+1 < p.blocks }

// Widest bounds how far any point of the page is from its arc's chord.
func (p *SievePage) Widest() float64 { return p.arcs.quantum * missOf(p.arcs.widest) }

// Arc returns how far the middle of block b's arc is above its chord, and how far its points can be from the arc.
func (p *SievePage) Arc(b int) (bend, miss float64) {
	return p.arcs.quantum * float64(p.arcs.bends.at(b)), p.arcs.quantum * missOf(p.arcs.misses.at(b))
}

// Highest bounds the magnitudes of the page's knots, bends and misses.
func (p *SievePage) Highest() float64 { return p.arcs.quantum * (4 * mostQuanta) }

func (a *arcs) decode(c *cursor, p *SievePage, spare []int64) bool {
	head, knots := c.take(3), a.knots[:p.blocks+1]
	if head == nil || !c.column(vector.Bits(knots), modeDecimal) {
		return false
	}
	a.quantum, a.widest = math.Float64frombits(uint64(le.Uint16(head))<<52), int32(head[2])
	knots = a.knots[:(len(knots)+3)&^3] // for the vector loop
	clear(knots[p.blocks+1:])
	vector.Shift(knots, knots, a.quantum/vector.Scale, 0)
	if p.step == 0 {
		copy(a.times[:], p.firsts[:p.blocks])
	} else {
		vector.Unpack(a.times[:p.blocks], noUnit[:], &vector.Packing{Base: p.start, Step: p.step << p.bits})
	}
	a.times[p.blocks] = p.next + 1
	return a.bends.decode(c, p.blocks, spare) && a.misses.decode(c, p.blocks, spare)
}

// appendArcs fits arcs to a page's points, whose scaled base is given.
func (w *SieveWriter) appendArcs(b []byte, d *SieveDraft, base float64) []byte {
	blockLen := 1 << w.BlockBits
	blocks := (len(d.T)-1)/blockLen + 1
	o := &w.offsets
	o.reset(len(d.V), blockLen)
	var exact [PageBlocks]arc
	var misses magnitudes
	largest := 0.0
	for k := range blocks {
		o.add(d.V[k*blockLen:min(len(d.V), (k+1)*blockLen)], vector.Scale, base)
		largest = max(largest, o.reach[k])
	}
	for k := range blocks {
		a := &exact[k]
		count, next := d.block(k*blockLen, blockLen)
		if k+1 == blocks {
			next++
		}
		a.t, a.y, a.next = d.T[k*blockLen:][:count], o.block(k), next
		a.from, a.to = a.y[0], o.x[min((k+1)*blockLen, len(o.x)-1)]
		a.fitBend()
		misses.add(a.miss())
	}
	// A miss is a few quanta, as a rule. All roundings in measuring it come to under 2^-16 of one.
	_, exponent := math.Frexp(max(misses.usual()/4, largest*(4.0/mostQuanta), 0x1p-1000))
	quantum := math.Ldexp(1, exponent)
	inQuanta := func(x float64) int64 { return int64(math.RoundToEven(min(max(x/quantum, -mostQuanta), mostQuanta))) }
	var knots [PageBlocks + 1]int64
	var bends, codes [PageBlocks]int64
	widest := 0.0
	for k := range blocks {
		a := &exact[k]
		knots[k], knots[k+1], bends[k] = inQuanta(a.from), inQuanta(a.to), inQuanta(a.bend)
		a.from, a.to, a.bend = quantum*float64(knots[k]), quantum*float64(knots[k+1]), quantum*float64(bends[k])
		codes[k] = int64(missCode(a.miss()/quantum + 0x1p-16))
		widest = max(widest, math.Abs(float64(bends[k]))+missOf(int32(codes[k])))
	}
	b = append(le.AppendUint16(b, uint16(math.Float64bits(quantum)>>52)), byte(missCode(widest)))
	b = w.encoder.appendIntegers(b, knots[:blocks+1])
	return w.encoder.appendIntegers(w.encoder.appendIntegers(b, bends[:blocks]), codes[:blocks])
}

// arc is a block's curve while it is being fitted. Its products are wrapped in float64(), so that no processor fuses them.
type arc struct {
	t              []int64
	y              []float64
	next           int64 // the time of the next knot
	from, to, bend float64
}

// fitBend has the arc pass through the middle point, unless that is near an end in time.
func (a *arc) fitBend() {
	i := len(a.t) / 2
	u := float64(a.t[i]-a.t[0]) / float64(a.next-a.t[0])
	if shape := 4 * u * (1 - u); shape > 0.5 {
		a.bend = (a.y[i] - a.from - float64((a.to-a.from)*u)) / shape
	}
}

// miss returns about how far the farthest point is from the arc.
func (a *arc) miss() float64 {
	each, rise, bend := 1/float64(a.next-a.t[0]), a.to-a.from, float64(4*a.bend)
	var most uint64 // bits order as the distances do
	for i, t := range a.t {
		u := float64(float64(t-a.t[0]) * each)
		most = max(most, math.Float64bits(a.y[i]-a.from-float64(u*(rise+float64(bend*(1-u)))))&math.MaxInt64)
	}
	return math.Float64frombits(most)
}
