package influxql

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/formula"
)

func TestFormulasGiveTheseValues(t *testing.T) {
	null := math.NaN()
	for text, want := range map[string]float64{
		"x / 2": 3.5, "7 / 2 + 0 * x": 3.5, "-x": -7, "x % 4": 3, "x - 1 - 1": 5, "ABS(0 - x)": 7, "x\r\n+ true": 8,
		"x & 5": 5, "x | 8": 15, "x ^ 1": 6, "x & -2": 6, "1 + x & 2": 3, "x & 4 = 4": 1, "x & 1.5": null, "x | 0.5 > 0": null,
		"x ^ pow(2, 64)": 0x1p64, "pow(2, 63) & -x": 0x1p63, "x & exp(1000)": null,
		"x / 0": null, "x / 0 > 1": null, "1 / (x / 0)": null, "x % 0": null, "pow(x / 0, 0)": null, "sqrt(-x) != 1": null,
		"x / 0 > 1 OR x": 1, "x / 0 > 1 AND x": null, "x / 0 > 1 AND x < 0": 0, "x <> 7 OR false": 0,
		"x * 0.1 + -0.7000000000000001": 0, // a fused multiply-add would leave a rest
	} {
		f, err := new(Formulas).Compile(text)
		if err != nil {
			t.Errorf("%s: %v", text, err)
			continue
		}
		if got := new(formula.Evaluator).Append(nil, f, [][]float64{{7}}, 700)[699]; fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%s is %v, want %v", text, got, want)
		}
	}
}

var badFormulas = map[string]string{
	"":                                "at its end: found EOF",
	"a -":                             "at its end: found EOF",
	"(a":                              "at its end: found EOF, expected )",
	"a b":                             `at character 3, "b": found b, expected an operator`,
	"a) + 1":                          `at character 2, ") + 1"`,
	"a - * 2":                         `at character 5, "* 2"`,
	"\"größe\" +\n  / 2":              `at character 13, "/ 2"`,
	"a +\r\n b ; c":                   `at character 9, "; c"`,
	"a == 1":                          `at character 4, "= 1"`,
	"a && b":                          `at character 4, "& b"`,
	"2 * 1e3":                         `at character 5, "1e3"`,
	"1 + MEAN(a)":                     `at character 5, "MEAN(a)": mean() is no mathematical function`,
	"spow + pow(a)":                   `at character 8, "pow(a)": pow() takes 2 arguments, and has 1`,
	"a + 5m":                          `at character 5, "5m": a duration is no number`,
	"a + 60s":                         `at character 5, "60s"`,
	"'a' - 1":                         `at character 1, "'a' - 1": a 'text' is compared`,
	"site::tag = 1":                   `at character 5, "::tag = 1"`,
	"a + duration":                    `at character 5, "duration"`,
	"a --b":                           `at character 3, "--b"`,
	"a\x00 + 1":                       "at character 2",
	"a + $b":                          "at character 5",
	strings.Repeat("(", 5e3):          "the limit is 4096",
	strings.Repeat("a + ", 200) + "a": "256 terms",
}

func TestABadFormulaPointsAtItsMistake(t *testing.T) {
	for text, want := range badFormulas {
		if _, err := new(Formulas).Compile(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %s", text, err, want)
		}
	}
}

func TestComparisonsWithTextBecomeInputs(t *testing.T) {
	formulas := Formulas{With: map[string]string{"grid": "status"}}
	_, err := formulas.Compile(`mode = 'RUN' OR 'RUN' != mode OR grid !~ /^ok/ OR mode > 1`)
	want := []chart.Input{
		{Field: "mode", Text: chart.TextTest{Op: "=", Operand: "RUN"}}, {Selector: "status", Text: chart.TextTest{Op: "=~", Operand: "^ok"}}, {Field: "mode"},
	}
	if err != nil || !slices.Equal(formulas.Inputs, want) {
		t.Errorf("got %+v and %v, want %+v", formulas.Inputs, err, want)
	}
}

func FuzzFormula(f *testing.F) {
	for text := range badFormulas {
		f.Add(text)
	}
	f.Add(`pow("a b", 2) & 3 >= -c AND m =~ /x/ OR m != 'y'`)
	f.Fuzz(func(t *testing.T, text string) {
		var formulas Formulas
		compiled, err := formulas.Compile(text)
		if err != nil {
			return
		}
		if !compiled.Valid(len(formulas.Inputs)) {
			t.Fatalf("%q gives the malformed %v", text, compiled)
		}
		new(formula.Evaluator).Append(nil, compiled, slices.Repeat([][]float64{{1e300, -2}}, len(formulas.Inputs)), 3)
	})
}
