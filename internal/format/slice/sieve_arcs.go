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
	knots   [PageBlocks + vector.GroupLen]int32
	bends   [PageBlocks]int32
	misses  [PageBlocks]int32 // codes for missOf
}

// KnotTime returns the time at which block b's arc begins, which is that of its first point. For the number of blocks
// it returns where the last arc ends.
func (p *SievePage) KnotTime(b int) int64 {
	if b < p.blocks {
		return p.firstOf(b)
	}
	return p.next + 1
}

// Knots fills dst with how far the knots from the first on are above a line. No time is 2^63 or more from the line's.
func (p *SievePage) Knots(dst []float64, first int, l *vector.Line) {
	base, quantum, origin, slope := p.base-l.V, p.arcs.quantum, l.T, l.Slope
	last := len(dst) - 1
	dst[last] = base + quantum*float64(p.arcs.knots[first+last]) - slope*float64(p.KnotTime(first+last)-origin)
	dst = dst[:last]
	knots := p.arcs.knots[first:][:len(dst)]
	if p.step == 0 {
		for k, t := range p.firsts[first:][:len(dst)] {
			dst[k] = base + quantum*float64(knots[k]) - slope*float64(t-origin)
		}
		return
	}
	since, step := p.firstOf(first)-origin, p.step<<p.bits
	for k := range dst {
		dst[k] = base + quantum*float64(knots[k]) - slope*float64(since)
		since += step
	}
}

// Widest bounds how far any point of the page is from its arc's chord.
func (p *SievePage) Widest() float64 { return p.arcs.quantum * missOf(p.arcs.widest) }

// Arc returns how far the middle of block b's arc is above its chord, and how far its points can be from the arc.
func (p *SievePage) Arc(b int) (bend, miss float64) {
	return p.arcs.quantum * float64(p.arcs.bends[b]), p.arcs.quantum * missOf(p.arcs.misses[b])
}

// Highest bounds the magnitudes of the page's knots, bends and misses.
func (p *SievePage) Highest() float64 { return p.arcs.quantum * (4 * mostQuanta) }

func (a *arcs) decode(c *cursor, blocks int, spare []int64) bool {
	head := c.take(3)
	if head == nil {
		return false
	}
	a.quantum, a.widest = math.Float64frombits(uint64(le.Uint16(head))<<52), int32(head[2])
	return c.smallColumn(a.knots[:blocks+1], spare) && c.smallColumn(a.bends[:blocks], spare) && c.smallColumn(a.misses[:blocks], spare)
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
