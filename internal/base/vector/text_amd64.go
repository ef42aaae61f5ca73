//go:build !purego

package vector

import (
	"math"
	"strings"

	"golang.org/x/sys/cpu"
)

var hasTextInstructions = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512CD

// timeBytes is the length of a time's text, with its comma.
const timeBytes = 20

// The least and the greatest number of digits before the point. Below zero, so many zeros follow the point.
const leastPoint, greatestPoint = -6, 15

// textTables is what the assembly looks up. It divides each number into a head of up to three digits, and a middle and a tail of
// eight each. Each of those becomes text in the number's lane of a vector of its own.
type textTables struct {
	// For each byte of eight times: its place among the middles and tails, or with the top bit set among the heads.
	timePlaces [3 * 64]byte
	// For each pair of values: which middles and tails, and then which heads, make up their records.
	recordLanes [Lanes / 2][Lanes]int64
	lowPowers   [Lanes]float64 // 10^i
	highPowers  [Lanes]float64 // 10^(8i)
	// For each place of the point, and sign: the bytes of a value's record that make up its text.
	valuePlaces [greatestPoint - leastPoint + 1][2][TextBytes]byte
}

// A value's record is its head, its middle and its tail. The head has room for the other signs.
const record = "000F-.  MMMMMMMMTTTTTTTT"

var text = func() (t textTables) {
	for i := range Lanes * timeBytes {
		lane, place := byte(i/timeBytes*8), byte(i%timeBytes)
		switch {
		case place < 3:
			t.timePlaces[i] = 0x80 | (lane + 1 + place)
		case place < 11:
			t.timePlaces[i] = lane + place - 3
		case place < 19:
			t.timePlaces[i] = 64 + lane + place - 11
		default:
			t.timePlaces[i] = 0x80 | (lane + 4) // the comma
		}
	}
	for i := range Lanes {
		copy(t.recordLanes[i/2][i%2*4:], []int64{int64(i), int64(i), int64(Lanes + i)})
		t.lowPowers[i], t.highPowers[i] = math.Pow10(i), math.Pow10(8*i)
	}
	for point := leastPoint; point <= greatestPoint; point++ {
		places := valuePlaces(point)
		copy(t.valuePlaces[point-leastPoint][0][:], places[1:])
		copy(t.valuePlaces[point-leastPoint][1][:], places)
	}
	return t
}()

// valuePlaces lays out a negative value's 17 digits.
func valuePlaces(point int) []byte {
	at := func(c byte) byte { return byte(strings.IndexByte(record, c)) }
	digits := []byte{at('F')}
	for i := range byte(16) {
		digits = append(digits, at('M')+i)
	}
	if point > 0 {
		return append(append(append([]byte{at('-')}, digits[:point]...), at('.')), digits[point:]...)
	}
	places := []byte{at('-'), at('0'), at('.')}
	for range -point {
		places = append(places, at('0'))
	}
	return append(places, digits...)
}

func timesTextAsm(dst []byte, times []int64) (numbers, bytes int) {
	numbers = timesText512(&dst[0], &times[0], len(times), &text)
	return numbers, numbers * timeBytes
}

func valuesTextAsm(dst []byte, values []float64) (numbers, bytes int) {
	return valuesText512(&dst[0], &values[0], len(values), &text)
}

//go:noescape
func timesText512(dst *byte, times *int64, n int, t *textTables) (numbers int)

//go:noescape
func valuesText512(dst *byte, values *float64, n int, t *textTables) (numbers, bytes int)
