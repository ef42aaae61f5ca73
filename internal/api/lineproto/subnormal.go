package lineproto

import (
	"math"
	"math/big"
	"strconv"
)

// parseFloat is strconv.ParseFloat, which takes a thousand times as long as usual for a number too near zero to be normal.
func parseFloat(text string) (float64, error) {
	const exponent, longest = len("e-308"), 32
	at := len(text) - exponent
	if at > 0 && len(text) <= longest && (text[at] == 'e' || text[at] == 'E') && text[at+1:at+3] == "-3" && isDecimal(text[:at]) {
		if exact, ok := new(big.Rat).SetString(text); ok {
			v, _ := exact.Float64()
			if text[0] == '-' {
				v = math.Copysign(v, -1)
			}
			return v, nil
		}
	}
	return strconv.ParseFloat(text, 64)
}

func isDecimal(text string) bool {
	for _, c := range []byte(text) {
		if c-'0' > 9 && c != '.' && c != '-' {
			return false
		}
	}
	return true
}
