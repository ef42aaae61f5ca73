// Package exact adds and multiplies int64 times and float64 values without rounding.
package exact

import (
	"math/big"
	"math/bits"
)

// Int128 is a two's complement integer. Its arithmetic wraps.
type Int128 struct {
	Hi int64
	Lo uint64
}

// From64 widens x.
func From64(x int64) Int128 { return Int128{x >> 63, uint64(x)} }

// Mul64 returns x*y.
func Mul64(x, y int64) Int128 {
	hi, lo := bits.Mul64(uint64(x), uint64(y))
	return Int128{int64(hi) - x>>63&y - y>>63&x, lo}
}

// Add returns x+y.
func (x Int128) Add(y Int128) Int128 {
	lo, carry := bits.Add64(x.Lo, y.Lo, 0)
	return Int128{x.Hi + y.Hi + int64(carry), lo}
}

// Sub returns x-y.
func (x Int128) Sub(y Int128) Int128 {
	lo, borrow := bits.Sub64(x.Lo, y.Lo, 0)
	return Int128{x.Hi - y.Hi - int64(borrow), lo}
}

// Float returns x after at most three roundings.
func (x Int128) Float() float64 {
	if x.Hi == int64(x.Lo)>>63 {
		return float64(int64(x.Lo))
	}
	if x.Hi < 0 {
		x = Int128{}.Sub(x)
		return -(float64(float64(uint64(x.Hi))*0x1p64) + float64(x.Lo))
	}
	return float64(float64(x.Hi)*0x1p64) + float64(x.Lo)
}

// Big sets z to x and returns z.
func (x Int128) Big(z *big.Int) *big.Int {
	var lo big.Int
	return z.Add(z.Lsh(z.SetInt64(x.Hi), 64), lo.SetUint64(x.Lo))
}

// SumRising returns the sum of one or more rising times, given that sum modulo 2^64.
func SumRising(t []int64, wrapped int64) Int128 {
	n := int64(len(t))
	if over, _ := bits.Mul64(uint64(t[n-1]-t[0]), uint64(n)); over == 0 {
		return Mul64(t[0], n).Add(Int128{Lo: uint64(wrapped - t[0]*n)})
	}
	var sum Int128
	for _, x := range t {
		sum = sum.Add(From64(x))
	}
	return sum
}
