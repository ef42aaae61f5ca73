package vector

// The functions here write numbers as decimal text, each followed by a comma, a whole vector at a time. They stop before
// the first vector that is short or has a number that they do not take, and say how many numbers and bytes they wrote.
// Without the instructions they write none. The caller writes the others.

// TextLanes is how many numbers make a vector.
const TextLanes = 4

// TextBytes is the room that each number needs. A store may run past its number's end.
const TextBytes = 32

// TimesText takes times of 19 digits, which are those after September 2001, while the first three stay the same: for 116 days.
func TimesText(dst []byte, times []int64) (numbers, bytes int) {
	times = times[:min(len(times), len(dst)/TextBytes)&^(TextLanes-1)]
	if !WritesText() || len(times) == 0 || times[0] < 1e18 {
		return 0, 0
	}
	return timesTextAsm(dst, times)
}

// ValuesText takes positive zero, and magnitudes from 2^-20 to below 10^15. It writes the fewest digits that read back
// as the same bits, and the nearest such, with no exponent.
func ValuesText(dst []byte, values []float64) (numbers, bytes int) {
	values = values[:min(len(values), len(dst)/TextBytes)&^(TextLanes-1)]
	if !WritesText() || len(values) == 0 {
		return 0, 0
	}
	return valuesTextAsm(dst, values)
}

// WritesText reports whether this processor has the instructions.
func WritesText() bool { return tier != Portable }
