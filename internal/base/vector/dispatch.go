package vector

import (
	"hash/crc32"
	"math"
)

// Tier is a set of instructions.
type Tier int

// The tiers, slowest first.
const (
	Portable Tier = iota
	AVX2
	AVX512
)

var tier = bestTier()

// Limit keeps the package to instructions no higher than t, and returns the tier now in use. It is for
// tests and benchmarks, and must not run beside other calls.
func Limit(t Tier) Tier {
	tier = min(t, bestTier())
	return tier
}

// InUse returns the tier in use, for the assembly of other packages.
func InUse() Tier { return tier }

func padded(n int) int { return (n + Lanes - 1) &^ (Lanes - 1) }

// Unpack fills dst from the fields at the start of src, which has Overread more bytes after them.
func Unpack(dst []int64, src []byte, p *Packing) {
	_, _ = dst[:padded(len(dst))], src[p.Size(len(dst))+Overread-1]
	if tier == Portable || len(dst) == 0 {
		unpackGo(dst, src, p)
		return
	}
	unpackAsm(dst, src, p)
}

// Moments returns the sum of the times modulo 2^64, and the sums of the scaled values and of their
// magnitudes, added in any order.
func Moments(t []int64, v []float64) (sumT int64, sumV, sumAbs float64) {
	if tier == Portable || len(t) == 0 {
		return momentsGo(t, v)
	}
	return momentsAsm(t, v[:len(t)])
}

// Extremes returns the indexes of the first lowest and first highest of one or more values.
func Extremes(v []float64) (low, high int) {
	if tier == Portable || len(v) <= 16 { // too few for vectors to pay
		return extremesGo(v)
	}
	return extremesAsm(v)
}

// Fractions adds up the 52-bit fractions of one or more values that share a sign and an exponent. If they do
// not, or there is no quick way to tell, ok is false.
func Fractions(v []float64) (sum uint64, ok bool) {
	if tier == Portable {
		return 0, false
	}
	sum, union := binadeAsm(&v[0], len(v), math.Float64bits(v[0])>>52<<52)
	return sum, union>>52 == 0
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of b. On a few hundred unaligned bytes, hash/crc32 spends most of its time
// on their ends.
func Checksum(b []byte) uint32 {
	if tier == Portable || len(b) < 8 {
		return crc32.Checksum(b, castagnoli)
	}
	return checksumAsm(b)
}
