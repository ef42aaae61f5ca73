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

// SumFields returns the sum of up to MaxLen fields.
func SumFields(fields []int32) (sum int64) {
	if tier != Portable && len(fields) >= 8 {
		wrapped, high := sumFieldsAsm(&fields[0], len(fields))
		return int64(high)<<16 + int64(wrapped-high<<16)
	}
	for _, x := range fields {
		sum += int64(x)
	}
	return sum
}

// SumSingles returns the sum of the float32 values that have the given bits, added as float64 in any order, and their
// greatest magnitude.
func SumSingles(singles []int32) (sum float64, largest float32) {
	if tier != Portable && len(singles) >= 8 {
		return sumSinglesAsm(&singles[0], len(singles))
	}
	var most int32
	for _, bits := range singles {
		sum, most = sum+float64(math.Float32frombits(uint32(bits))), max(most, bits&math.MaxInt32)
	}
	return sum, math.Float32frombits(uint32(most))
}
