//go:build !purego

package lineproto

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

var vectorized = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// edges, loaded from place n, has its last n bytes set. From 64-n it has its first n.
//
//nolint:unused // by assembly
var edges = func() (all [3 * 32]byte) {
	for i := range 32 {
		all[32+i] = 0xff
	}
	return all
}()

// longDivisors has what longQuotient works out from the number of decimals: the divisor, and the exponent's base.
//
//nolint:unused // by assembly
var longDivisors = func() (all [2][maxDigits + 1]uint64) {
	for decimals, five := range powersOfFive {
		down := bits.LeadingZeros64(five)
		all[0][decimals], all[1][decimals] = five<<down, uint64(1023-62+down-decimals)
	}
	return all
}()

//go:noescape
func scanLines(s *scanner)
