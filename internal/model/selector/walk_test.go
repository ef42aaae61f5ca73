package selector

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func never() error { return nil }

func checkWalk(t *testing.T, pattern string, texts ...string) {
	re, err := regexp.Compile(pattern)
	if err != nil {
		return
	}
	s := NewSearch(pattern)
	s.prepare()
	for _, text := range texts {
		if got, _ := s.walk(text, never); got != re.MatchString(text) {
			t.Fatalf("/%s/ in %q: got %v", pattern, text, got)
		}
	}
}

func TestAWalkAgreesWithPackageRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	some := func(most int, pieces ...string) (s string) {
		for range random.IntN(most) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	pieces := strings.Fields(`a b ab ä \x{fffd} \n . [^a] [^\s\S] \pL (a|b) (|ä) (a*) | * + ? *? {2} {0,2} ^ $ \b \B \A \z (?i) (?m) (?s)`)
	for range 20_000 {
		texts := make([]string, 10)
		for i := range texts {
			texts[i] = some(8, "a", "b", "A", "ä", "Ä", " ", "\n", "\xff")
		}
		checkWalk(t, some(7, pieces...), texts...)
	}
}

func FuzzWalk(f *testing.F) {
	f.Add(`(?i)\bALARM [0-9]{2}: .{1,20}$|^x`, "an alarm 12: hot")
	f.Fuzz(func(t *testing.T, pattern, text string) { checkWalk(t, pattern, text) })
}

// BenchmarkSearch has a pattern for each of package regexp's engines and short cuts.
func BenchmarkSearch(b *testing.B) {
	text := "7 ALARM none " + strings.Repeat("abcdefg ", 490)
	for _, pattern := range []string{
		`ALARM [0-9]{4}: .{1,200}`, `abc[0-9].{1,200}`, `(?i)alarm [0-9].{1,200}`, `^7 [A-Za-z ]*:.{1,200}$`, `^x.{1,200}$`, `^7[^:]*:.{200}$`, `[a-z ]{200}!`, `.*!.{200}`,
	} {
		s, re := NewSearch(pattern), regexp.MustCompile(pattern)
		b.Run(pattern+"/search", func(b *testing.B) {
			for b.Loop() {
				_, _ = s.Finds(text, never)
			}
		})
		b.Run(pattern+"/regexp", func(b *testing.B) {
			for b.Loop() {
				re.MatchString(text)
			}
		})
	}
}
