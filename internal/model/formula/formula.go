// Package formula works out arithmetic and conditions on columns of numbers, with the same bits on every processor.
// NaN stands for null, and a condition gives 1 or 0.
package formula

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/portable"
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

var unary = map[string]func(float64) float64{
	"abs": math.Abs, "floor": math.Floor, "ceil": math.Ceil, "round": math.Round, "sqrt": math.Sqrt,
	"exp": portable.Exp, "ln": portable.Log, "log2": portable.Log2, "log10": portable.Log10,
	"sin": portable.Sin, "cos": portable.Cos, "tan": portable.Tan, "asin": portable.Asin, "acos": portable.Acos, "atan": portable.Atan,
}

var binary = map[string]func(a, b float64) float64{
	"+": func(a, b float64) float64 { return a + b },
	"-": func(a, b float64) float64 { return a - b },
	"*": func(a, b float64) float64 { return a * b },
	"/": orZero(func(a, b float64) float64 { return a / b }),
	"%": math.Mod, WholeRemainder: orZero(func(a, b float64) float64 { return math.Mod(a, b) + 0 }),

	"pow": portable.Pow, "atan2": portable.Atan2, "log": portable.LogBase,

	"=":   func(a, b float64) float64 { return truth(a == b) },
	"!=":  func(a, b float64) float64 { return truth(a < b || a > b) },
	"<":   func(a, b float64) float64 { return truth(a < b) },
	"<=":  func(a, b float64) float64 { return truth(a <= b) },
	">":   func(a, b float64) float64 { return truth(a > b) },
	">=":  func(a, b float64) float64 { return truth(a >= b) },
	"AND": func(a, b float64) float64 { return truth(a == 1 && b == 1) },
	"OR":  func(a, b float64) float64 { return truth(a == 1 || b == 1) },
}

// orZero makes a division by zero give zero, as in InfluxQL.
func orZero(divide func(a, b float64) float64) func(a, b float64) float64 {
	return func(a, b float64) float64 {
		if b == 0 && !math.IsNaN(a) {
			return 0
		}
		return divide(a, b)
	}
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

// Arity returns how many arguments an operator or a function takes, or 0 if there is no such thing.
func Arity(op string) int {
	switch {
	case unary[op] != nil:
		return 1
	case binary[op] != nil:
		return 2
	}
	return 0
}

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
		switch s.Op {
		case "exp", "ln", "log2", "log10", "log", "pow", "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "%", WholeRemainder:
			total += 300
		default:
			total += 2
		}
	}
	return total
}

// blockRows keeps the stack in the processor's cache.
const blockRows = 512

// Evaluator is the memory that formulas are worked out in. Its zero value is ready.
type Evaluator struct{ stack []float64 }

// Append appends so many rows of a Valid formula to dst. An input that is shorter repeats its last value.
func (e *Evaluator) Append(dst []float64, f Formula, inputs [][]float64, rows int) []float64 {
	for from := 0; from < rows; from += blockRows {
		n := min(blockRows, rows-from)
		stack := e.stack[:0]
		for _, s := range f {
			top := len(stack)
			switch one, two := unary[s.Op], binary[s.Op]; {
			case one != nil:
				for i := top - n; i < top; i++ {
					stack[i] = one(stack[i])
				}
			case two != nil:
				left := stack[top-2*n : top-n]
				for i, right := range stack[top-n:] {
					left[i] = two(left[i], right)
				}
				stack = stack[:top-n]
			case s.Op == Number:
				stack = pad(stack, s.Number, top+n)
			default:
				in := inputs[int(s.Number)]
				stack = pad(append(stack, in[min(from, len(in)):min(from+n, len(in))]...), in[len(in)-1], top+n)
			}
		}
		dst, e.stack = append(dst, stack...), stack
	}
	return dst
}

func pad(column []float64, with float64, length int) []float64 {
	from := len(column)
	column = slices.Grow(column, length-from)[:length]
	for i := from; i < length; i++ {
		column[i] = with
	}
	return column
}
