// Package derive works out a series from the values that others hold, as a stream of short blocks. It has no I/O.
//
// A Stream covers one span of time. All that it needs of earlier spans is the last point of each input, so spans can be
// worked out anywhere and in any order. How long the result's own value holds may depend on much earlier points. A Stream
// therefore leaves a Trace, from which a Chain makes up what lies between the spans.
package derive

import (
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
	// Cuts keeps the times at which Where fails or an input holds no value, with NaN. No line crosses those.
	Cuts bool
}

// Input is how one series counts in a Program.
type Input struct {
	Hold     int64 // zero is no limit, and one means only at the times of its points
	Optional bool  // where it holds no value it is null, and the formulas decide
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

// NeedsCarry reports whether an input's earlier points matter to a span.
func (p *Program) NeedsCarry(input int) bool {
	if p.Holds {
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
// That is the shortest among its own hold and those of the inputs that give it points.
func (p *Program) LineHold() int64 {
	shortest := p.Hold
	for i, in := range p.Inputs {
		if p.Expr.Names(i) && in.Hold > 0 && (shortest == 0 || in.Hold < shortest) {
			shortest = in.Hold
		}
	}
	return shortest
}

// Nanos returns about how long a pass over so many points of all inputs takes.
func (p *Program) Nanos(points int64) int64 {
	each := 2 + (p.Expr.Nanos()+p.Where.Nanos()+p.Beside.Nanos())/int64(min(2, len(p.Inputs)))
	if p.Holds {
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
