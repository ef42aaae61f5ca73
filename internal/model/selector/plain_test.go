package selector

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

var plainSelectors = []string{
	`power`, `power{turbine="T7"}`, `{__name__=~"b|a|b",_measurement="scada",turbine=~"T1|T10|T2"}`,
	`wind_2{ a != "x.y}", b !~ "(p|q q|)" , on=""}`, `a{__name__="b"}`,
}

// checkPlain holds the short cut to the full parser, and reports whether it was taken.
func checkPlain(t *testing.T, text string) bool {
	t.Helper()
	got := parsePlain(text)
	if got == nil {
		return false
	}
	if want, err := compileSelector(text); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%s gave %v, want %v, %v", text, got, want, err)
	}
	return true
}

func TestPlainSelectorsAreThoseOfTheFullParser(t *testing.T) {
	parts := strings.Split(`{ } , " = ! ~ | ( ) . \ ' # : 1 a inf by sum é * [ ^ - _`+" \n \t", " ")
	parts = append(parts, " ", "", "")
	r, taken := rand.New(rand.NewPCG(1, 2)), 0
	for _, text := range plainSelectors {
		if !checkPlain(t, text) {
			t.Errorf("%s is not taken as plain", text)
		}
		for range 4000 {
			changed := text
			for range 1 + r.IntN(3) {
				at := r.IntN(len(changed) + 1)
				changed = changed[:at] + parts[r.IntN(len(parts))] + changed[min(at+r.IntN(6), len(changed)):]
			}
			if checkPlain(t, changed) {
				taken++
			}
		}
	}
	if taken < 1000 {
		t.Errorf("only %d changed selectors were plain", taken)
	}
}

func FuzzPlainSelector(f *testing.F) {
	for _, text := range plainSelectors {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { checkPlain(t, text) })
}

func BenchmarkNewSelector(b *testing.B) {
	const text = `{__name__=~"active_power|wind_speed|rotor_speed|pitch_a|pitch_b|yaw_angle|bearing_temp|oil_temp",_measurement="scada",turbine=~"T3|T7|T12|T19|T22|T30|T31|T38"}`
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			parsePlain(text)
		}
	})
	b.Run("compiled", func(b *testing.B) {
		for b.Loop() {
			parsed.Remove(text)
			_, _ = compileSelector(text)
		}
	})
}
