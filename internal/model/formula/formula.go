// Package formula works out arithmetic and conditions on columns of numbers, with the same bits on every processor.
// NaN stands for null, and a condition gives 1 or 0.
package formula

import (
	"slices"
)

// Formula is a program for a stack of columns, in postfix order.
type Formula []Step

// Step pushes an input or a number, or applies an operator or a function by its name.
type Step struct {
	Op     string
	Number float64 // of an Input, its place
}

// The steps that are not spelt as in InfluxQL.
const (
	Input          = "input"
	Number         = "number"
	WholeRemainder = "whole %" // of integers, where x % 0 is 0
)

// MaxSteps bounds the formulas that users may write.
const MaxSteps = 256

// OfInput returns the formula that is one input and nothing else.
func OfInput(place int) Formula { return Formula{{Op: Input, Number: float64(place)}} }

// Names reports whether the formula uses an input.
func (f Formula) Names(input int) bool { return slices.Contains(f, OfInput(input)[0]) }

// Valid reports whether the formula makes one column from so many inputs.
func (f Formula) Valid(inputs int) bool {
	depth := 0
	for _, s := range f {
		takes := Arity(s.Op)
		pushes := s.Op == Number || s.Op == Input && s.Number >= 0 && s.Number < float64(inputs)
		if takes == 0 && !pushes || takes > depth {
			return false
		}
		depth += 1 - takes
	}
	return depth == 1
}

// Nanos returns about how long a row takes.
func (f Formula) Nanos() (total int64) {
	for _, s := range f {
		total += max(operators[s.Op].nanos, 1)
	}
	return total
}
