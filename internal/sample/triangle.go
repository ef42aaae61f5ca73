package sample

import (
	"math"
	"math/big"

	"github.com/shardline/shardline/internal/exact"
)

// Larger reports whether p makes a strictly larger triangle than q with anchor and the mean of next.
func Larger(p, q, anchor Point, next *Sum) bool {
	var tr triangle
	tr.reset(anchor, next)
	return tr.larger(p, q)
}

// triangle compares areas for one anchor and mean. With run and rise the summed offsets of the next
// bucket from the anchor, a point's area is in proportion to |run*(v-anchor.V) - rise*(t-anchor.T)|.
type triangle struct {
	anchor      Point
	run, rise   big.Int // rise is in units of 2^(unit-1074)
	unit        int
	runF, riseF float64
}

func (tr *triangle) reset(anchor Point, next *Sum) {
	tr.anchor = anchor
	run := next.t.Sub(exact.Mul64(next.n, anchor.T))
	run.Big(&tr.run)
	tr.runF = run.Float()
	e := next.v.Big(&tr.rise)
	m, ea := exact.Split(anchor.V)
	tr.unit = min(e, ea)
	a := big.NewInt(m)
	a.Lsh(a.Mul(a, big.NewInt(next.n)), uint(ea-tr.unit))
	tr.rise.Sub(tr.rise.Lsh(&tr.rise, uint(e-tr.unit)), a)
	f := new(big.Float).SetInt(&tr.rise)
	tr.riseF, _ = f.SetMantExp(f, tr.unit-1074).Float64()
}

// estimate returns bounds on p's area. After an overflow they are not finite.
func (tr *triangle) estimate(p Point) (lo, hi float64) {
	dt := exact.From64(p.T).Sub(exact.From64(tr.anchor.T)).Float()
	a, b := tr.runF*(p.V-tr.anchor.V), tr.riseF*dt
	area, slack := math.Abs(a-b), (math.Abs(a)+math.Abs(b))*0x1p-49+0x1p-1000
	return area - slack, area + slack
}

func (tr *triangle) area(p Point, unit int) *big.Int {
	scaled := func(v float64) *big.Int {
		m, e := exact.Split(v)
		z := big.NewInt(m)
		return z.Lsh(z, uint(e-unit))
	}
	a, b := scaled(p.V), big.NewInt(p.T)
	a.Mul(a.Sub(a, scaled(tr.anchor.V)), &tr.run)
	b.Mul(b.Sub(b, big.NewInt(tr.anchor.T)), &tr.rise)
	return a.Sub(a, b.Lsh(b, uint(tr.unit-unit)))
}

func (tr *triangle) larger(p, q Point) bool {
	if p.V == q.V && tr.rise.Sign() == 0 {
		return false
	}
	pLo, pHi := tr.estimate(p)
	qLo, qHi := tr.estimate(q)
	if pLo > qHi || pHi < qLo {
		return pLo > qHi
	}
	_, ep := exact.Split(p.V)
	_, eq := exact.Split(q.V)
	unit := min(tr.unit, ep, eq)
	return tr.area(p, unit).CmpAbs(tr.area(q, unit)) > 0
}
