package influxql

import (
	"testing"

	ql "github.com/influxdata/influxql"
)

func TestAMaskThatWouldBeRoundedIsRefused(t *testing.T) {
	for text, isRefused := range map[string]bool{
		"x & 9223372036854775807": true, "18446744073709551615 ^ x": true, "x | (x + 9007199254740993)": true, "x & -9007199254740993": true,
		"x & (4611686018427387904 - 1)": true, "(x | 4611686018427387904) & 1": true,
		"(x & 4611686018427387904) | (4611686018427387904)": false, "(x / 4611686018427387904) & 1": false,
		"x & 4611686018427387904": false, "x & 9007199254740991": false, "x & -2": false, "(x & 1) / 9223372036854775807": false,
	} {
		_, err := compile(ql.MustParseExpr(text), func(ql.Expr) (term, error) { return inputTerm(0, true), nil })
		if _, asFormula := new(Formulas).compile(ql.MustParseExpr(text)); (err != nil) != isRefused || (asFormula != nil) != isRefused {
			t.Errorf("%s: got %v, and as a formula %v", text, err, asFormula)
		}
	}
}
