package vector

import "sort"

// RankWindow is how many numbers Ranks looks at.
const RankWindow = 64

// Ranks returns how many of the rising numbers are below each of a, b and c.
func Ranks(x *[RankWindow]int64, a, b, c int64) (belowA, belowB, belowC int) {
	if tier != Portable {
		return ranksAsm(x, a, b, c)
	}
	below := func(limit int64) int { return sort.Search(RankWindow, func(i int) bool { return x[i] >= limit }) }
	return below(a), below(b), below(c)
}

// Accumulate replaces each number by the sum up to it. x needs the capacity for a multiple of Lanes, and may be
// overwritten that far.
func Accumulate(x []int64) {
	_ = x[:padded(len(x))]
	if tier != Portable && len(x) > 0 {
		accumulateAsm(&x[0], len(x))
		return
	}
	for i := 1; i < len(x); i++ {
		x[i] += x[i-1]
	}
}

// AccumulateSmall sets dst to the running sums of up to 512 numbers, and reports whether it has. It does so only where that
// is quicker than Widen and Accumulate, and if all are below 2^21 in magnitude. Both slices have room for PaddedGroups, and it
// overwrites that of x.
func AccumulateSmall(dst []int64, x []int32) bool {
	n := PaddedGroups(len(x))
	if tier == Portable || n == 0 || n > 512 {
		return false
	}
	clear(x[len(x):n])
	return accumulateSmallAsm(&dst[:n][0], &x[0], n)
}
