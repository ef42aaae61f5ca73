package series

import (
	"slices"
	"strings"
	"testing"
)

func device(pairs ...string) Device {
	labels := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return NewDevice(labels)
}

func TestSelectorMatches(t *testing.T) {
	s := Series{Name: "wind speed", Device: device("turbine", "T7", "größe", "a\nb")}
	for text, want := range map[string]bool{
		`{}`:                           true,
		`{"wind speed"}`:               true,
		`wind`:                         false,
		`{__name__=~"wind.*"}`:         true,
		`{turbine=~"T"}`:               false,
		`{turbine=~"T6|T7",}`:          true,
		`{turbine!~"T6|T7"}`:           false,
		`{turbine!='T7'}`:              false,
		`{site=""}`:                    true,
		`{site!=""}`:                   false,
		`{"größe"=~"a.b"}`:             true,
		"{turbine=~`T\\d`,site=~`x|`}": true,
	} {
		sel, err := ParseSelector(text)
		if err != nil || sel.Matches(s) != want {
			t.Errorf("%s: got %v, %v; want %v", text, sel.Matches(s), err, want)
		}
	}
}

func TestOneOf(t *testing.T) {
	for text, want := range map[string][]string{
		`power`:                {"power"},
		`{a=""}`:               {""},
		`{a=~"y|x|y"}`:         {"x", "y"},
		`{a=~"(a\\.b|T[12])"}`: {"T1", "T2", "a.b"},
		`{a=~"(?i)xx|yy"}`:     nil,
		`{a=~"x.*"}`:           nil,
		`{a!~"x|y"}`:           nil,
		`{a!="x"}`:             nil,
	} {
		sel, err := ParseSelector(text)
		if err != nil {
			t.Fatal(text, err)
		}
		if got := sel[0].OneOf; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

func TestRefusedSelectors(t *testing.T) {
	for _, text := range []string{
		``, `a + b`, `rate(a[5m])`, `a[5m]`, `a offset 1m`, `{a="b" or c="d"}`, `{a=b}`, `{a=~"("}`, `a{`,
		`{a=~"x{1000}y{1000}z{1000}"}`,
		`{a=~"` + strings.Repeat(`\\pL`, 100) + `"}`,
		`{a="` + strings.Repeat("x", MaxSelectorBytes) + `"}`,
		`{` + strings.Repeat(`a="b",`, MaxMatchers+1) + `}`,
	} {
		if _, err := ParseSelector(text); err == nil {
			t.Errorf("%.60s was accepted", text)
		}
	}
}

func TestCompareGoesLabelByLabel(t *testing.T) {
	ordered := []Series{
		{"a", ""}, {"a", device("k", "T1")}, {"a", device("k", "T1", "z", "1")}, {"a", device("k", "T10")},
		{"a", device("k", "T2")}, {"a", device("kk", "A")}, {"b", ""},
	}
	for i, a := range ordered {
		for j, b := range ordered {
			if c := Compare(a, b); (c < 0) != (i < j) || (c == 0) != (i == j) {
				t.Errorf("Compare(%v, %v) = %d", a, b, c)
			}
		}
	}
}

func FuzzStringSelectsItsSeries(f *testing.F) {
	for _, name := range []string{"power", "a:b", "inf", "NaN", "on", "sum", "a b", "\ufffd", `"\`, "1x", "\x00"} {
		f.Add(name, name, name)
	}
	f.Fuzz(func(t *testing.T, name, label, value string) {
		d, err := AppendDevice(nil, []RawLabel{{[]byte(label), []byte(value)}})
		if err != nil || CheckName([]byte(name)) != nil {
			return
		}
		s := Series{name, string(d)}
		sel, err := ParseSelector(s.String())
		if err != nil || !sel.Matches(s) || sel.Matches(Series{name + "x", s.Device}) {
			t.Fatalf("%s: %v", s, err)
		}
	})
}

func FuzzOneOfAgreesWithMatches(f *testing.F) {
	f.Add(`a{b=~"x|y[0-3]",c!="d"}`, "y2")
	f.Fuzz(func(t *testing.T, text, value string) {
		sel, _ := ParseSelector(text)
		for _, m := range sel {
			if m.OneOf != nil && CheckName([]byte(value)) == nil && slices.Contains(m.OneOf, value) != m.Matches(value) {
				t.Fatalf("%s: OneOf %q disagrees on %q", text, m.OneOf, value)
			}
		}
	})
}

func BenchmarkParseSelector(b *testing.B) {
	const text = `power{_measurement="scada",turbine=~"T1|T2|T3"}`
	for _, name := range []string{"cached", "new"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "new" {
					parsed.Remove(text)
				}
				if _, err := ParseSelector(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
