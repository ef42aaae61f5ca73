// Package derive works out a series from the values that others hold, as a stream of short blocks. It has no I/O.
//
// A Stream covers one span of time. All that it needs of earlier spans is the last point of each input, so spans can be
// worked out anywhere and in any order.
package derive

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
)

// Program says how to work out a series.
type Program struct {
	Inputs []Input
	// There is a point at each time at which an input of Expr has one, unless an input that is not Optional holds no value, Where
	// is zero or null, or Expr is not finite. Where may be empty.
	Expr, Where formula.Formula
	// Beside, if not empty, gives each point a second value.
	Beside formula.Formula
	// Holds asks for the spans of time in which the result holds a value, which is for at most Hold unless that is zero.
	Holds bool
	Hold  int64
	// Cuts adds a NaN at each time at which the result stops holding, but for its own Hold. No line crosses those.
	Cuts bool
	// CutsRises adds one wherever Where stops being true. Beside then has what Expr reads there, if it would have had a point.
	// It is only for a program that is Pointwise.
	CutsRises bool
	// Pointwise has the result hold at just those times at which the values that hold then make Expr finite and Where true,
	// and some input of Expr has one. Hold counts from their newest point. It needs cluster.Version8: see chain.go.
	Pointwise bool
}

// Input is how one series counts in a Program.
type Input struct {
	Hold     int64 // zero is no limit, and one means only at the times of its points
	Optional bool  // where it holds no value it is null, and the formulas decide
	// AtPoints takes it only at the times of Expr's points, and keeps that until the next. Its carry is what the last of them took.
	// It is only for a program that Follows.
	AtPoints bool
}

// Carry is the last point of an input before some time.
type Carry struct {
	chart.Point
	Has bool
}

// Valid reports whether a Stream can run the program.
func (p *Program) Valid() bool {
	n := len(p.Inputs)
	return p.Expr.Valid(n) && (len(p.Where) == 0 || p.Where.Valid(n)) && (len(p.Beside) == 0 || p.Beside.Valid(n) && !p.Holds)
}

// Follows reports whether the result is worked out between its points too, from the values that hold there.
func (p *Program) Follows() bool { return p.Pointwise && (p.Holds || p.Cuts || p.CutsRises) }

// CarryHold returns for how long an input's point may matter, or zero for no limit. It may renew the result's Hold for
// longer than its own value holds.
func (p *Program) CarryHold(input int) int64 {
	in := p.Inputs[input]
	if in.Hold > 0 && in.Optional && p.Holds && p.Expr.Names(input) {
		return max(in.Hold, p.Hold)
	}
	return in.Hold
}

// NeedsCarry reports whether an input's earlier points matter to a span.
func (p *Program) NeedsCarry(input int) bool {
	if p.Holds || p.Follows() {
		return true
	}
	for other := range p.Inputs {
		if other != input && p.Expr.Names(other) {
			return p.Inputs[input].Hold != 1
		}
	}
	return false
}

// LineHold returns how far apart two points of the result may lie for a line to join them, or zero for any distance.
// The result holds no longer than any input of Expr that it cannot do without, nor than all of them.
func (p *Program) LineHold() int64 {
	shortest, longest := cmp.Or(p.Hold, math.MaxInt64), int64(0)
	for i, in := range p.Inputs {
		if !p.Expr.Names(i) {
			continue
		}
		hold := cmp.Or(in.Hold, math.MaxInt64)
		if longest = max(longest, hold); !in.Optional {
			shortest = min(shortest, hold)
		}
	}
	if shortest = min(shortest, longest); shortest == math.MaxInt64 {
		return 0
	}
	return shortest
}

// Nanos returns about how long a pass over so many points of all inputs takes.
func (p *Program) Nanos(points int64) int64 {
	each := 2 + (p.Expr.Nanos()+p.Where.Nanos()+p.Beside.Nanos())/int64(min(2, len(p.Inputs)))
	if p.Holds || p.Follows() {
		each += 2
	}
	return points * each
}

// HeldUntil returns the last time at which the value of a point may hold. A hold of zero is no limit.
func HeldUntil(t, hold int64) int64 {
	if hold == 0 || t+(hold-1) < t {
		return math.MaxInt64
	}
	return t + (hold - 1)
}
