package value

import (
	"bytes"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

var decimalSyntax = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

func appendFloat(dst []byte, f float64, bits int) []byte {
	switch {
	case math.IsNaN(f):
		return append(dst, "NaN"...)
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	}
	least, limit, integers := 1e-4, 1e15, float64(1<<53)
	if bits == 32 {
		least, limit, integers = float64(float32(1e-4)), 1e6, 1<<24
	}
	size := math.Abs(f)
	if bits == 32 && size == 0x1p-12 { // its shortest digits are a tie, which strconv does not round to even
		return strconv.AppendFloat(dst, f, 'f', 11, bits)
	}
	if f == 0 || size >= least && size < limit {
		return strconv.AppendFloat(dst, f, 'f', -1, bits)
	}
	text := strconv.AppendFloat(dst, f, 'e', -1, bits)
	// PostgreSQL prints no digits that lie halfway between two floats, as those of 1e23 do.
	for size >= integers && halfway(string(text[len(dst):]), f, bits) {
		mantissa, _, _ := bytes.Cut(bytes.TrimPrefix(text[len(dst):], []byte("-")), []byte("e"))
		text = strconv.AppendFloat(dst, f, 'e', max(1, len(mantissa)-1), bits)
	}
	return text
}

// halfway reports whether digits are no nearer to f than to the next float on their side.
func halfway(digits string, f float64, bits int) bool {
	printed, _ := new(big.Rat).SetString(digits)
	off := printed.Sub(printed, new(big.Rat).SetFloat64(f))
	next := math.Nextafter(f, math.Inf(off.Sign()))
	if bits == 32 {
		next = float64(math.Nextafter32(float32(f), float32(math.Inf(off.Sign()))))
	}
	return !math.IsInf(next, 0) && off.Abs(off).Cmp(new(big.Rat).SetFloat64(math.Abs(next-f)/2)) >= 0
}

func parseFloat(t Type, text string) (Value, error) {
	word := strings.ToLower(text)
	if strings.HasPrefix(word, "+") || strings.HasPrefix(word, "-") {
		word = word[1:]
	}
	switch {
	case word == "nan":
		return NewFloat(math.NaN()), nil
	case strings.HasPrefix(word, "0x"):
		return Null, Unsupported("a float in hexadecimal")
	case word != "inf" && word != "infinity" && !decimalSyntax.MatchString(text):
		return Null, invalidText(t, text)
	}
	f, err := strconv.ParseFloat(text, 8*int(t.Size()))
	mantissa, _, _ := strings.Cut(word, "e")
	if err != nil || f == 0 && strings.ContainsAny(mantissa, "123456789") {
		return Null, outOfRange(t, text)
	}
	return NewFloat(f), nil
}

func appendNumeric(dst []byte, d *apd.Decimal) []byte {
	if d.IsZero() {
		d = apd.New(0, min(0, d.Exponent))
	}
	return d.Append(dst, 'f')
}

// maxNumericDigits bounds the digits of a numeric that is read, on each side of the point.
const maxNumericDigits = 1000

func parseNumeric(text string) (Value, error) {
	switch strings.ToLower(strings.TrimLeft(text, "+-")) {
	case "nan", "inf", "infinity":
		return Null, Unsupported("the numeric %s", text)
	}
	if !decimalSyntax.MatchString(text) {
		return Null, invalidText(Numeric, text)
	}
	tooLong := Unsupported("a numeric with over %d digits", maxNumericDigits)
	if len(text) > 2*maxNumericDigits {
		return Null, tooLong
	}
	d, _, err := apd.NewFromString(text)
	if err != nil || d.Exponent < -maxNumericDigits || d.NumDigits()+int64(d.Exponent) > maxNumericDigits {
		return Null, tooLong
	}
	if d.Exponent > 0 {
		d.Coeff.Mul(&d.Coeff, new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(d.Exponent)), nil))
		d.Exponent = 0
	}
	d.Negative = d.Negative && !d.IsZero()
	return NewNumeric(d), nil
}
