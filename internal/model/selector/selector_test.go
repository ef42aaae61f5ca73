package selector

import (
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/series"
)

func device(pairs ...string) series.Device {
	labels := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return series.NewDevice(labels)
}

func TestSelectorMatches(t *testing.T) {
	s := series.Series{Name: "wind speed", Device: device("turbine", "T7", "größe", "a\nb")}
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
		sel, err := Parse(text)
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
		`{a=~"^(T1|T10)$"}`:    {"T1", "T10"},
		`{a=~"^a$|^b-?$|"}`:    {"", "a", "b", "b-"},
		`{a=~"a^b"}`:           nil,
		`{a=~"(?i)xx|yy"}`:     nil,
		`{a=~"x.*"}`:           nil,
		`{a!~"x|y"}`:           nil,
		`{a!="x"}`:             nil,
	} {
		sel, err := Parse(text)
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
		if _, err := Parse(text); err == nil {
			t.Errorf("%.60s was accepted", text)
		}
	}
}

func FuzzStringSelectsItsSeries(f *testing.F) {
	for _, name := range []string{"power", "a:b", "inf", "NaN", "on", "sum", "a b", "\ufffd", `"\`, "1x", "\x00"} {
		f.Add(name, name, name)
	}
	f.Fuzz(func(t *testing.T, name, label, value string) {
		d, err := series.AppendDevice(nil, []series.RawLabel{{Name: []byte(label), Value: []byte(value)}})
		if err != nil || series.CheckName([]byte(name)) != nil {
			return
		}
		s := series.Series{Name: name, Device: string(d)}
		sel, err := Parse(s.String())
		if err != nil || !sel.Matches(s) || sel.Matches(series.Series{Name: name + "x", Device: s.Device}) {
			t.Fatalf("%s: %v", s, err)
		}
	})
}

func TestLongListsAreLookedUp(t *testing.T) {
	var values []string
	for i := range 5000 {
		values = append(values, fmt.Sprintf(`w\.%d`, i))
	}
	sel, err := Parse("{a=~`^(" + strings.Join(values, "|") + ")$`}")
	if err != nil || len(sel[0].OneOf) != len(values) || !sel[0].Matches("w.4999") {
		t.Errorf("got %d values, %v", len(sel[0].OneOf), err)
	}
}

func FuzzListsAgreeWithRegexp(f *testing.F) {
	f.Add(`x|y[0-3]`, "y2")
	f.Add(`^(a|ab?c)$|(d$|e)f?`, "df")
	f.Fuzz(func(t *testing.T, pattern, value string) {
		sel, err := Parse("{a=~" + strconv.Quote(pattern) + ",a!~" + strconv.Quote(pattern) + "}")
		re, reErr := regexp.Compile("^(?s:" + pattern + ")$")
		if err != nil || reErr != nil || sel[0].OneOf == nil || !utf8.ValidString(value) {
			return
		}
		for _, value := range append([]string{value}, sel[0].OneOf...) {
			if want := re.MatchString(value); sel[0].Matches(value) != want || sel[1].Matches(value) == want {
				t.Fatalf("%s: the list %q disagrees on %q", pattern, sel[0].OneOf, value)
			}
		}
	})
}

func TestPriceCoversMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	long := strings.Repeat("x", 2000)
	for _, pattern := range []string{
		`T`, `T.*`, `(?is).*t1.*`, `T\d+`, `[a-p][a-p]`, `(?i)[a-p][a-h]`, `x{900}`, `[a-z]{1,400}`, `(ab|cd){200}`, `\pL{300}`,
		strings.Repeat(`\pL`, 39), strings.Repeat(`\pL?1`, 30), strings.Repeat(`(a)`, 300) + ".*", strings.Repeat(`\w`, 900),
		long + `[a-p][a-p]`, `(?i)` + long + `[0-9][0-9]`, long + `[a-p][a-p].*`, `(?i)[a-\x{1ffff}]+`, strings.Repeat("(a|bc)", 100),
	} {
		var budget Budget
		kept := make([]Selector, 0, 1000)
		before := heap()
		for i := 0; i < cap(kept) && budget.Bytes() < 2<<20; i++ {
			text := fmt.Sprintf("power{a=~`%s%d`}", pattern, i)
			if err := budget.AddSelectors(text); err != nil {
				t.Fatalf("%.40s: %v", pattern, err)
			}
			sel, _ := Parse(text)
			kept = append(kept, sel)
			parsed.Remove(text)
		}
		took := heap() - before
		if took > budget.Bytes() {
			t.Errorf("%.40s took %d bytes, and was priced at %d", pattern, took, budget.Bytes())
		}
		runtime.KeepAlive(kept)
	}
}

func TestBudgetIsForTheWholeRequest(t *testing.T) {
	for pattern, fits := range map[string]bool{
		`T1.*`: true, `(?is).*north.*`: true, strings.Repeat("T100|", 100): true,
		strings.Repeat(`\pL`, 39): false, `x{1000}`: false, `(?i)[a-\x{1ffff}]`: false,
	} {
		var budget Budget
		var err error
		for i := 0; i < 2000 && err == nil; i++ {
			err = budget.AddSelectors(fmt.Sprintf("power{a=~`%s%d`}", pattern, i))
		}
		if (err == nil) != fits {
			t.Errorf("2,000 of %.40s: %v", pattern, err)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	const text = `power{_measurement="scada",turbine=~"T1|T2|T3"}`
	for _, name := range []string{"cached", "new"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "new" {
					parsed.Remove(text)
				}
				if _, err := Parse(text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestPriceCoversGarbage(t *testing.T) {
	for parts, fits := range map[int]bool{300: true, 5000: false} {
		var budget Budget
		text := "{a=~`[a-p][a-p]" + strings.Repeat("(x)", parts) + "`}"
		if err := budget.AddSelectors(text); (err == nil) != fits {
			t.Errorf("%d parts: %v", parts, err)
		}
		if !fits {
			continue
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		sel, err := Parse(text)
		runtime.ReadMemStats(&after)
		took := int64(after.TotalAlloc - before.TotalAlloc)
		if err != nil || len(sel[0].OneOf) != 256 || took > 2*garbagePerByte*budget.Bytes() {
			t.Errorf("%d parts took %d bytes at a price of %d: %v", parts, took, budget.Bytes(), err)
		}
	}
}
