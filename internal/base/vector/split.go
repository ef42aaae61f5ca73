package vector

import "math"

// MaxSplit is the most values that SplitSum takes.
const MaxSplit = 1 << 10

// SplitSum returns two numbers that add up to exactly the sum of the values. It can if all but zeros lie within a factor of
// 2^29 of the largest, and that within 2^900 of one.
//
// Below 2^e, each value is cut into a multiple of 2^(e-41) and one of 2^(e-83). No sum of either kind needs over 52 bits.
func SplitSum(v []float64) (high, low float64, ok bool) {
	var largest uint64
	quick := tier != Portable && len(v) >= 4
	if quick {
		largest = largestAsm(&v[0], len(v))
	}
	for i := 0; i < len(v) && !quick; i++ {
		largest = max(largest, math.Float64bits(math.Abs(v[i])))
	}
	exponent := largest >> 52
	if exponent < 1023-900 || exponent > 1023+900 {
		return 0, 0, false
	}
	coarse := math.Float64frombits((exponent+12)<<52 | 1<<51) // adding this rounds to the first kind
	fine := float64(coarse * 0x1p-42)
	if quick {
		return splitSumAsm(&v[0], len(v), coarse, fine)
	}
	for _, x := range v {
		part := x + coarse - coarse
		rest := x - part
		if rest+fine-fine != rest {
			return 0, 0, false
		}
		high, low = high+part, low+rest
	}
	return high, low, true
}
