package vector

import "sort"

// RankWindow is how many numbers Ranks looks at.
const RankWindow = 64

// Ranks returns how many of the rising numbers are below each of a, b and c.
func Ranks(x *[RankWindow]int64, a, b, c int64) (belowA, belowB, belowC int) {
	if tier == AVX512 {
		return ranksAsm(x, a, b, c)
	}
	below := func(limit int64) int { return sort.Search(RankWindow, func(i int) bool { return x[i] >= limit }) }
	return below(a), below(b), below(c)
}
