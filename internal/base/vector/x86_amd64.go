//go:build !purego

package vector

import (
	"hash/crc32"
	"math"
	"math/bits"

	"golang.org/x/sys/cpu"
)

func bestTier() Tier {
	switch x := &cpu.X86; {
	case !x.HasAVX2 || !x.HasFMA || !x.HasBMI2 || !x.HasPCLMULQDQ:
		return Portable
	case x.HasAVX512F && x.HasAVX512VBMI && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512VL && x.HasAVX512VPCLMULQDQ:
		return AVX512
	}
	return AVX2
}

// layout says where eight fields of one width lie in the bytes that they fill. Field k is the eight bytes
// gather[8k:], shifted right by shift[k]. AVX2 can only gather within 16 bytes, so it loads each pair of
// fields from offset[k/2] and gathers by pairGather.
type layout struct {
	gather     [64]byte
	pairGather [64]byte
	shift      [8]uint64
	offset     [4]uint64
	mask       uint64
	_          [24]byte
}

var layouts = func() (all [65]layout) {
	for width := range all {
		l := &all[width]
		l.mask = 1<<width - 1
		for k := range 8 {
			at, pair := k*width/8, k&^1*width/8
			l.shift[k], l.offset[k/2] = uint64(k*width%8), uint64(pair)
			for b := range 8 {
				l.gather[8*k+b], l.pairGather[8*k+b] = byte(at+b), byte(at-pair+b)
			}
		}
	}
	return all
}()

// reciprocals holds 10^-digits as the sum of two floats. With them fma(k, hi, k*lo) is within 2^-103 of
// k/10^digits before its one rounding. That quotient is never within 2^-54/5^digits of a point halfway
// between two floats, so the result is the division's, bit for bit.
var reciprocals = func() (all [MaxDigits + 1][2]float64) {
	for digits := range all {
		d := math.Pow10(digits)
		all[digits] = [2]float64{1 / d, math.FMA(-1/d, d, 1) / d}
	}
	return all
}()

// folds holds, for each 16 bytes of a vector, the two powers of x that carry them some bits further along
// a message: by a whole vector, to the vector's last 16 bytes, and by two vectors.
//
//nolint:unused // by assembly
var folds = func() (all [3][4][2]uint64) {
	power := func(n int) uint64 { return uint64(timesX(1<<31, n)) }
	for lane := range 4 {
		all[0][lane] = [2]uint64{power(512 + 31), power(512 - 33)}
		all[2][lane] = [2]uint64{power(1024 + 31), power(1024 - 33)}
		if bits := 128 * (3 - lane); bits > 0 {
			all[1][lane] = [2]uint64{power(bits + 31), power(bits - 33)}
		}
	}
	return all
}()

// timesX multiplies a bit-reversed polynomial by x^n, modulo that of CRC-32C.
//
//nolint:unused // by assembly, through its tables
func timesX(r uint32, n int) uint32 {
	for range n {
		r = r>>1 ^ r&1*crc32.Castagnoli
	}
	return r
}

const longestThird = 128 //nolint:unused // by assembly

// carries holds the powers of x that carry a checksum over twice so many words, and over so many.
//
//nolint:unused // by assembly
var carries = func() (all [longestThird + 1][2]uint32) {
	all[1] = [2]uint32{timesX(1<<31, 128-33), timesX(1<<31, 64-33)}
	for words := 2; words < len(all); words++ {
		all[words] = [2]uint32{timesX(all[words-1][0], 128), timesX(all[words-1][1], 64)}
	}
	return all
}()

// beforeZeros holds the state that so many zero bytes turn into the one from which CRC-32C starts.
//
//nolint:unused // by assembly
var beforeZeros = func() (all [8]uint32) {
	r := uint32(math.MaxUint32)
	for bit := range 64 {
		if bit%8 == 0 {
			all[bit/8] = r
		}
		r = (r^r>>31*crc32.Castagnoli)<<1 | r>>31
	}
	return all
}()

// setLanes lists the bits of each mask of four lanes.
//
//nolint:unused // by assembly
var setLanes = func() (all [16][4]int32) {
	for mask := range all {
		for k, rest := 0, uint(mask); rest != 0; k, rest = k+1, rest&(rest-1) {
			all[mask][k] = int32(bits.TrailingZeros(rest))
		}
	}
	return all
}()

// keyMasks has the bits of a key that hold an area for GuessStep points, and then none for as many.
//
//nolint:unused // by assembly
var keyMasks = func() (all [2 * GuessStep]uint64) {
	for k := range GuessStep {
		all[k] = math.MaxInt64 &^ placeMask
	}
	return all
}()

// inversion, loaded from the right offset, inverts a message's first four bytes as CRC-32C asks.
var inversion = [192]byte{64: 0xff, 0xff, 0xff, 0xff}

func unpackAsm(dst []int64, src []byte, p *Packing) {
	if l, r := &layouts[p.Width], &reciprocals[p.Digits]; tier == AVX512 {
		ahead, stride := spreadAhead(p.Ahead, len(dst))
		unpack512(&dst[0], len(dst), &src[0], p, l, r, ahead, stride)
	} else {
		Prefetch(p.Ahead)
		unpack256(&dst[0], len(dst), &src[0], p, l, r)
	}
}

// spreadAhead returns what a loop over n numbers should prefetch, and how many bytes for each vector.
func spreadAhead(ahead []byte, n int) (from *byte, stride int) {
	const cacheLine = 64
	vectors := padded(n) / Lanes
	if len(ahead) > 0 && len(ahead) < cacheLine*vectors {
		return &ahead[0], len(ahead)>>(bits.Len(uint(vectors))-1) + 1
	}
	if len(ahead) > 0 {
		Prefetch(ahead)
	}
	return &inversion[0], 0
}

func (w *Walk) runWide(picks []int32) int {
	switch {
	case tier == AVX512:
		return walk512(w, &picks[0], len(picks))
	case w.T[len(w.T)-1]-w.AnchorT < longestAVX2:
		return walk256(w, &picks[0], len(picks))
	}
	return w.runGo(picks)
}

func momentsAsm(t []int64, v []float64) (sumT int64, sumV, sumAbs float64) {
	return moments256(&t[0], &v[0], len(t))
}

func extremesAsm(v []float64) (low, high int) {
	return extremes256(&v[0], len(v))
}

// findAsm returns a bit for each lane whose farthest point is near the top, or zero if one has two.
func (f *Farthest) findAsm(t []int64, v []float64, l *Line, margin float64) (near int) {
	if tier == AVX512 {
		return find512(f, &t[0], &v[0], len(t), l, margin)
	}
	return find256(f, &t[0], &v[0], len(t), l, margin)
}

func checksumAsm(b []byte) uint32 {
	if tier == AVX512 && len(b) > 512 { // it loads from before b, which a lone leaf would wait for
		return checksum512(b)
	}
	return checksum256(b)
}

func guessAsm(chain *Guesses, buckets *Guess, n int) int {
	if tier == AVX512 {
		return guess512(chain, buckets, n)
	}
	return guess256(chain, buckets, n)
}

// Prefetch starts loading b into the processor's cache. It never faults.
//
//go:noescape
func Prefetch(b []byte)

//go:noescape
func unpack256(dst *int64, n int, src *byte, p *Packing, l *layout, r *[2]float64)

//go:noescape
func walk256(w *Walk, picks *int32, n int) (done int)

//go:noescape
func moments256(t *int64, v *float64, n int) (sumT int64, sumV, sumAbs float64)

//go:noescape
func extremes256(v *float64, n int) (low, high int)

//go:noescape
func find256(f *Farthest, t *int64, v *float64, n int, l *Line, margin float64) (near int)

//go:noescape
func unpack512(dst *int64, n int, src *byte, p *Packing, l *layout, r *[2]float64, ahead *byte, stride int)

//go:noescape
func walk512(w *Walk, picks *int32, n int) (done int)

//go:noescape
func find512(f *Farthest, t *int64, v *float64, n int, l *Line, margin float64) (near int)

//go:noescape
func checksum512(b []byte) uint32

//go:noescape
func checksum256(b []byte) uint32

//go:noescape
func residualsAsm(r *Ramp, dst *float64, t *int64, v *float64, n int) (count int)

//go:noescape
func listNearAsm(f *Farthest, n int) (count int)

//go:noescape
func indexAsm(x *NodeIndex, nodes *byte) bool

//go:noescape
func binadeAsm(v *float64, n int, top uint64) (sum, union uint64)

//go:noescape
func ranksAsm(x *[RankWindow]int64, a, b, c int64) (belowA, belowB, belowC int)

//go:noescape
func rivalsAsm(l *Lead, t *int64, v *float64, n int) (rivals int)

//go:noescape
func guess512(chain *Guesses, buckets *Guess, n int) (made int)

//go:noescape
func guess256(chain *Guesses, buckets *Guess, n int) (made int)

func accumulateAsm(x *int64, n int) {
	if tier == AVX512 {
		accumulate512(x, n)
	} else {
		accumulate256(x, n)
	}
}

//go:noescape
func accumulate512(x *int64, n int)

//go:noescape
func accumulateSmallAsm(dst *int64, x *int32, n int) (ok bool)

//go:noescape
func accumulate256(x *int64, n int)

// largestAsm returns bits that begin as those of the greatest magnitude do.
//
//go:noescape
func largestAsm(v *float64, n int) uint64

//go:noescape
func splitSumAsm(v *float64, n int, coarse, fine float64) (high, low float64, ok bool)
