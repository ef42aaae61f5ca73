package vector

import "math"

// SingleExtremes is Extremes for the float32 values that have the given bits.
func SingleExtremes(singles []int32) (low, high int) {
	if tier != Portable && len(singles) >= 8 {
		return singleExtremesAsm(&singles[0], len(singles))
	}
	least := math.Float32frombits(uint32(singles[0]))
	most := least
	for i, bits := range singles {
		x := math.Float32frombits(uint32(bits))
		if x < least {
			least, low = x, i
		}
		if x > most {
			most, high = x, i
		}
	}
	return low, high
}
