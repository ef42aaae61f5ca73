//go:build !purego

package vector

import "math"

// timeBytes is the length of a time's text, with its comma.
const timeBytes = 20

// splat is a constant in each lane of a vector.
type splat [TextLanes]uint64

func quads(x uint64) splat    { return splat{x, x, x, x} }
func words(x uint64) splat    { return quads(x * 0x0001000100010001) }
func doubles(x float64) splat { return quads(math.Float64bits(x)) }

// textTables is what the assembly looks up.
type textTables struct {
	// Reciprocals are rounded up: 2^40 / 10^4, 2^19 / 100 and 2^16 / 10.
	over1e4, int1e4, over100, int100, over10, int2559, zeros splat

	int1e8, int1e16, over5to8 splat

	magnitude, exponent, halfULP, least, limit splat
	log10Of2, logBias                          splat // 2^22 times that; 1,075 times as much, and enough to round up
	one, half, ten, tenth, e8, overE8, shifter splat
	lowPowers                                  [8]uint32 // the upper halves of 10^i, whose lower ones are zero
	highPowers                                 [4]float64
	evenBelow8, upperHalf                      splat // make the places of the halves of highPowers

	e2, e3, e4, minus, point splat

	// As a float, four digits show the last that is not zero in their exponent. With these added, the top six bits are
	// 16 plus its place among a value's last 16 digits, or under 15 if there is none.
	middlePlaces, tailPlaces        splat
	int1, int4, int14, int15, int32 splat
}

var text = func() textTables {
	places := func(first uint64) splat { return quads((1+8*first)<<23 | (1+8*(first+4))<<55) }
	t := textTables{
		over1e4: quads(109951163), int1e4: quads(1e4), over100: words(5243), int100: words(100), over10: words(6554), int2559: words(2559),
		zeros: words(0x3030), int1e8: quads(1e8), int1e16: quads(1e16), over5to8: doubles(1.0 / 390625),
		magnitude: quads(1<<63 - 1), exponent: quads(0x7ff << 52), halfULP: quads(53 << 52), least: doubles(0x1p-20), limit: doubles(1e15),
		log10Of2: quads(1262611), logBias: quads(1361501128),
		one: doubles(1), half: doubles(0.5), ten: doubles(10), tenth: doubles(0.1), e8: doubles(1e8), overE8: doubles(1e-8), shifter: doubles(0x1p52),
		highPowers: [4]float64{1, 1e8, 1e16}, evenBelow8: quads(6<<32 | 6), upperHalf: quads(1 << 32),
		e2: doubles(1e2), e3: doubles(1e3), e4: doubles(1e4), minus: quads('-'), point: quads('.'),
		middlePlaces: places(0), tailPlaces: places(8), int1: quads(1), int4: quads(4), int14: quads(14), int15: quads(15), int32: quads(32),
	}
	for i := range t.lowPowers {
		t.lowPowers[i] = uint32(math.Float64bits(math.Pow10(i)) >> 32)
	}
	return t
}()

func timesTextAsm(dst []byte, times []int64) (numbers, bytes int) {
	head := uint32(times[0] / 1e16)
	numbers = timesText(&dst[0], &times[0], len(times), int64(head)*1e16, 0x303030+(head/100|head/10%10<<8|head%10<<16), &text)
	return numbers, numbers * timeBytes
}

func valuesTextAsm(dst []byte, values []float64) (numbers, bytes int) {
	for stretch := 16; numbers < len(values); stretch *= 2 {
		short, size := shortValuesText(&dst[bytes], &values[numbers], len(values)-numbers, &text)
		numbers, bytes = numbers+short, bytes+size
		if numbers == len(values) {
			break
		}
		wanted := min(stretch, len(values)-numbers)
		long, size := valuesText(&dst[bytes], &values[numbers], wanted, &text)
		numbers, bytes = numbers+long, bytes+size
		if long < wanted {
			break
		}
	}
	return numbers, bytes
}

// timesText takes times from base, a multiple of 10^16 that begins with the text head, to before the next one.
//
//go:noescape
func timesText(dst *byte, times *int64, n int, base int64, head uint32, t *textTables) (numbers int)

// shortValuesText takes what most sensors give: up to four digits on each side of the point. It is twice as quick as valuesText.
//
//go:noescape
func shortValuesText(dst *byte, values *float64, n int, t *textTables) (numbers, bytes int)

//go:noescape
func valuesText(dst *byte, values *float64, n int, t *textTables) (numbers, bytes int)
