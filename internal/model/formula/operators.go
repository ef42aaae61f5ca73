package formula

import (
	"math"
	"math/big"

	"github.com/shardline/shardline/internal/base/portable"
	"github.com/shardline/shardline/internal/base/vector"
)

// operator works on whole columns of one length. dst may be a. One that takes a single argument ignores b.
type operator struct {
	arity int
	nanos int64 // for a row
	apply func(dst, a, b []float64)
}

const (
	callNanos, slowNanos = 3, 300
	strictPrefix         = "strict "
)

var operators = map[string]operator{
	"abs": unary(math.Abs, callNanos), "floor": unary(math.Floor, callNanos), "ceil": unary(math.Ceil, callNanos),
	"round": unary(math.Round, callNanos), "sqrt": unary(math.Sqrt, callNanos),
	"exp": unary(portable.Exp, slowNanos), "ln": unary(portable.Log, slowNanos),
	"log2": unary(portable.Log2, slowNanos), "log10": unary(portable.Log10, slowNanos),
	"sin": unary(portable.Sin, slowNanos), "cos": unary(portable.Cos, slowNanos), "tan": unary(portable.Tan, slowNanos),
	"asin": unary(portable.Asin, slowNanos), "acos": unary(portable.Acos, slowNanos), "atan": unary(portable.Atan, slowNanos),

	"+": {2, 1, vector.Add}, "-": {2, 1, vector.Subtract}, "*": {2, 1, vector.Multiply},
	"/": binary(orZero(func(a, b float64) float64 { return a / b }), callNanos), strictPrefix + "/": {2, 1, divide},
	"%":            binary(math.Mod, slowNanos),
	WholeRemainder: binary(orZero(func(a, b float64) float64 { return math.Mod(a, b) + 0 }), slowNanos),
	"pow":          binary(portable.Pow, slowNanos), strictPrefix + "pow": binary(strictPow, slowNanos),
	"atan2": binary(portable.Atan2, slowNanos), "log": binary(portable.LogBase, slowNanos),

	"&": bitwise(-1, 0, (*big.Int).And), "|": bitwise(-1, -1, (*big.Int).Or), "^": bitwise(0, -1, (*big.Int).Xor),

	"=": comparison(0, 1, 0, 0), strictPrefix + "=": comparison(0, 1, 0, null),
	"!=": comparison(1, 0, 1, 0), strictPrefix + "!=": comparison(1, 0, 1, null),
	"<": comparison(1, 0, 0, 0), strictPrefix + "<": comparison(1, 0, 0, null),
	"<=": comparison(1, 1, 0, 0), strictPrefix + "<=": comparison(1, 1, 0, null),
	">": comparison(0, 0, 1, 0), strictPrefix + ">": comparison(0, 0, 1, null),
	">=": comparison(0, 1, 1, 0), strictPrefix + ">=": comparison(0, 1, 1, null),

	"AND": binary(func(a, b float64) float64 { return float64(bit(a == 1 && b == 1)) }, callNanos),
	"OR":  binary(func(a, b float64) float64 { return float64(bit(a == 1 || b == 1)) }, callNanos),

	strictPrefix + "AND": logic([3][3]float64{{0, 0, 0}, {0, 1, null}, {0, null, null}}),
	strictPrefix + "OR":  logic([3][3]float64{{0, 1, null}, {1, 1, 1}, {null, 1, null}}),
}

var null = math.NaN()

// Arity returns how many arguments an operator or a function takes, or 0 if there is no such thing.
func Arity(op string) int { return operators[op].arity }

// Strict returns the form of an operator that never makes a number out of null, or out of a division by zero, as InfluxQL's may.
// Only AND and OR still give one, where their other side decides. For them any number but zero is true.
func Strict(op string) string {
	if Arity(strictPrefix+op) > 0 {
		return strictPrefix + op
	}
	return op
}

func unary(f func(float64) float64, nanos int64) operator {
	return operator{1, nanos, func(dst, a, _ []float64) {
		for i, x := range a[:len(dst)] {
			dst[i] = f(x)
		}
	}}
}

func binary(f func(a, b float64) float64, nanos int64) operator {
	return operator{2, nanos, func(dst, a, b []float64) {
		a, b = a[:len(dst)], b[:len(dst)]
		for i := range dst {
			dst[i] = f(a[i], b[i])
		}
	}}
}

func divide(dst, a, b []float64) {
	a, b = a[:len(dst)], b[:len(dst)]
	for i := range dst {
		if dst[i] = a[i] / b[i]; b[i] == 0 {
			dst[i] = null
		}
	}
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

func strictPow(a, b float64) float64 {
	if math.IsNaN(a) || math.IsNaN(b) {
		return null
	}
	return portable.Pow(a, b)
}

func bit(holds bool) uint8 {
	if holds {
		return 1
	}
	return 0
}

// comparison takes the result for each way in which a may stand to b.
func comparison(less, equal, greater, unordered float64) operator {
	results := [4]float64{unordered, less, greater, equal}
	return operator{2, 1, func(dst, a, b []float64) { vector.Order(dst, a, b, &results) }}
}

// logic takes the result for a and b each being false, true or null.
func logic(results [3][3]float64) operator {
	return operator{2, 2, func(dst, a, b []float64) {
		a, b = a[:len(dst)], b[:len(dst)]
		for i := range dst {
			dst[i] = results[truthOf(a[i])][truthOf(b[i])]
		}
	}}
}

func truthOf(x float64) uint8 { return bit(x != 0) + bit(math.IsNaN(x)) }

// bitwise works on whole numbers of any size, in two's complement, and gives null for others. The masks say whether a bit is set
// where both sides have it, and where just one has.
func bitwise(both, one int64, wide func(z, a, b *big.Int) *big.Int) operator {
	return operator{2, callNanos, func(dst, a, b []float64) {
		for i := range dst {
			switch x, y := a[i], b[i]; {
			case x-math.Trunc(x) != 0 || y-math.Trunc(y) != 0:
				dst[i] = null
			case math.Abs(x) < 0x1p63 && math.Abs(y) < 0x1p63:
				dst[i] = float64(int64(x)&int64(y)&both | (int64(x)^int64(y))&one)
			default:
				m, _ := big.NewFloat(x).Int(nil)
				n, _ := big.NewFloat(y).Int(nil)
				dst[i], _ = wide(m, m, n).Float64()
			}
		}
	}}
}
