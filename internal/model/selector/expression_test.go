package selector

import (
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

// agreesWithRegexp holds =~ and !~ to package regexp, as selectors, as stored conditions, and as respelt for older releases.
func agreesWithRegexp(t *testing.T, pattern string, values []string) {
	t.Helper()
	re := regexp.MustCompile("^(?s:" + pattern + ")$")
	for operator, wanted := range map[string]bool{"=~": true, "!~": false} {
		sel, err := Parse("{a" + operator + strconv.QuoteToASCII(pattern) + "}")
		if err != nil {
			t.Fatalf("%s: %v", pattern, err)
		}
		filter, err := NewFilter(sel.conditions())
		if err != nil {
			t.Fatalf("%s: %v", pattern, err)
		}
		respelt := Respell("power{a" + operator + strconv.QuoteToASCII(pattern) + "}")
		here, _ := Parse(respelt)
		formerly, err := ParseLogged(respelt)
		if err != nil || !LoggedAlike(respelt) || Respell(respelt) != respelt {
			t.Fatalf("%s is respelt as %s: %v", pattern, respelt, err)
		}
		for _, value := range append(values, sel[0].OneOf...) {
			s := series.Series{Name: "power", Device: device("a", value)}
			if want := re.MatchString(value) == wanted; here.Matches(s) != want || formerly.Matches(s) != want {
				t.Fatalf("%s on %q: this release says %v and older ones %v, want %v", respelt, value, here.Matches(s), formerly.Matches(s), want)
			}
			if want := re.MatchString(value) == wanted; sel.Matches(s) != want || filter.Matches(s) != want {
				t.Fatalf("a%s%q on %q: the selector says %v and its conditions %v, want %v", operator, pattern, value, sel.Matches(s), filter.Matches(s), want)
			}
		}
	}
}

func TestPatternsThatPrometheusMisreads(t *testing.T) {
	towns := strings.Fields("köln ulm hof aue jena gera kiel bonn essen fulda celle trier mainz halle hagen hamm")
	for pattern, values := range map[string][]string{
		`.*-(1)-.*`: {"wt-1-north", "wt-12-north", "wt-21-south"},
		`T|[Tt]k`:   {"T", "t", "tk", "Tk"},
		`[aA]T1|A|`: {"a", "A", "aT1", ""},
		"(?i)(" + strings.Join(towns, ".*|") + ".*)": {"Köln-1", "Ulm-2", "Rom"},
	} {
		t.Run(pattern, func(t *testing.T) { agreesWithRegexp(t, pattern, values) })
	}
}

var letters = []string{"a", "A", "k", "K", "\u212a", "ö", "Ö", "ß", "1", "-", "\n", "\ufffd"}

func randomText(r *rand.Rand, most int) (text string) {
	for range r.IntN(most + 1) {
		text += letters[r.IntN(len(letters))]
	}
	return text
}

func randomPattern(r *rand.Rand, depth int) string {
	several := func(count int, between string) string {
		parts := make([]string, count)
		for i := range parts {
			parts[i] = randomPattern(r, depth-1)
		}
		return strings.Join(parts, between)
	}
	oneOf := func(texts ...string) string { return texts[r.IntN(len(texts))] }
	if depth == 0 {
		return oneOf(randomText(r, 2), randomText(r, 2), randomText(r, 1), ".*", oneOf(".+", ".", ".?", "^", "$", `\b`, `\d`, "[aA]", "[a-k]", "[^a]", "(?i)"))
	}
	switch r.IntN(7) {
	case 0:
		return oneOf("(", "(?:", "(?i:", "(?-s:", "(?m:") + several(1, "") + ")"
	case 1:
		return "(" + several(1, "") + ")" + oneOf("?", "*", "+", "{2}", "")
	case 2:
		return "(" + several(2+r.IntN(2), "|") + ")"
	case 3:
		return ".*" + several(1+r.IntN(3), "") + ".*"
	case 4: // long lists are matched in ways of their own
		words := make([]string, 14+r.IntN(6))
		for i := range words {
			words[i] = letters[r.IntN(len(letters))] + randomText(r, 2)
		}
		return oneOf("(", "(?i:") + strings.Join(words, oneOf("|", ".*|")) + ")"
	}
	return several(2+r.IntN(2), oneOf("", "", "|"))
}

func TestRandomPatternsAgreeWithRegexp(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 31))
	for range 3000 {
		values := make([]string, 60)
		for i := range values {
			values[i] = randomText(r, 5)
		}
		agreesWithRegexp(t, randomPattern(r, 1+r.IntN(3)), values)
	}
}

func TestAQuoteMayRunToThePatternsEnd(t *testing.T) {
	sel, err := Parse("{a=~`.*\\Q(1)`}")
	if err != nil || !sel[0].Matches("T(1)") || sel[0].Matches("T1") {
		t.Errorf("got %v, %v", sel, err)
	}
	if sel, err = Parse(Respell("{a=~`.*\\Q(1)`}")); err != nil || !sel[0].Matches("T(1)") || sel[0].Matches("T1") {
		t.Errorf("respelt, got %v, %v", sel, err)
	}
}

// Replicas of different releases apply such a rule, and would differ if one of them read it rightly.
func TestALoggedRuleKeepsItsMeaning(t *testing.T) {
	for text, want := range map[string]bool{
		`power{turbine=~".*-(1)-.*"}`:  true,
		`power{turbine=~".*-1-.*"}`:    false,
		`power{turbine="wt-12-north"}`: true,
		`wind{turbine=~"wt.*"}`:        false,
	} {
		rule, err := ParseLogged(text)
		if got := rule.Matches(series.Series{Name: "power", Device: device("turbine", "wt-12-north")}); err != nil || got != want {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}

func TestPlainPatternsWereAlwaysReadRightly(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 31))
	join := func(parts ...string) (text string) {
		for range r.IntN(7) {
			text += parts[r.IntN(len(parts))]
		}
		return text
	}
	for range 3000 {
		text := "{a=~`" + join("a", "A", "1", "-", `\.`, ".*", ".*", ".+", "(1)") + "`}"
		if !LoggedAlike(text) {
			continue
		}
		logged, _ := ParseLogged(text)
		sel, _ := Parse(text)
		for range 100 {
			if s := (series.Series{Device: device("a", join("a", "A", "1", "-", ".", "ö", "\n"))}); logged.Matches(s) != sel.Matches(s) {
				t.Fatalf("%s is read in two ways for %v", text, s)
			}
		}
	}
}

func TestBucketIsALabelLikeAnyOther(t *testing.T) {
	sel, err := Parse(`{__bucket__!=""}`)
	if err != nil || sel.Matches(series.Series{Device: device("_db", "plant")}) || !sel.Matches(series.Series{Device: device("__bucket__", "7")}) {
		t.Errorf("got %v, %v", sel, err)
	}
	for _, text := range []string{`{__bucket__="7"}`, `{"__bucket__"="7"}`} { // an import of CSV needs the one value
		if sel, _ := Parse(text); len(sel[0].OneOf) != 1 {
			t.Errorf("%s: got %v", text, sel)
		}
	}
}

func TestARespeltRuleIsForBucketsOnlyIfItWas(t *testing.T) {
	for _, pattern := range []string{`a[./0]b+`, `a\x2fb+`, `(a)/b+`, `(a)b+`} {
		agreesWithRegexp(t, pattern, []string{"a/b", "a.b", "ab", "/a/b"})
		text := "{_db=~`" + pattern + "`}"
		was, _ := RuleParts(text)
		if is, err := RuleParts(Respell(text)); err != nil || len(is) != len(was) {
			t.Errorf("%s has %d parts, and %s has %d: %v", text, len(was), Respell(text), len(is), err)
		}
	}
}
