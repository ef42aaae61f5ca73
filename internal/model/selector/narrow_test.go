package selector

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

func FuzzNarrowing(f *testing.F) {
	texts := []string{
		`a`, `{}`, `{site="n"}`, `a{site=~"n|s", id!="1"}`, `{site=~"n.*"}`, `{site=""}`, `{"b c","x.y"="1"}`, `b{site="s",}`, `{site!~"n"}`,
		"{site=\"s\"} # }", "{site=\"s\" # \n}", `{__name__=~"a|b"}`, "{id=`1`}", `{id="\"}#"}`, `a{}`, `{ site = "n" }`, `{""="n"}`,
	}
	for i, text := range texts {
		for k, scope := range texts {
			f.Add(text, scope, texts[(i+k)%len(texts)])
		}
	}
	f.Fuzz(func(t *testing.T, text, first, second string) {
		set, err := NewSet([]string{first, second})
		sel, invalid := Parse(text)
		if err != nil || invalid != nil || len(text+first+second) > 200 {
			return
		}
		narrowed, err := set.Narrow([]string{text})
		if err != nil {
			return
		}
		got, err := NewSet(narrowed)
		if err != nil || len(narrowed) == 0 {
			t.Fatalf("got %q: %v", narrowed, err)
		}
		for n := range 3 * 4 * 2 * 2 {
			s := series.Series{Name: []string{"a", "b", "b c"}[n%3], Device: series.NewDevice(map[string]string{
				"site": []string{"", "n", "ne", "s"}[n/3%4], "id": []string{"1", "2"}[n/12%2], "x.y": []string{"", "1"}[n/24],
			})}
			if want := sel.Matches(s) && set.Has(s); got.Has(s) != want {
				t.Fatalf("%q has %v: %v, want %v", narrowed, s, !want, want)
			}
			if !set.Has(s) && (set.HasAll() || set.HasDevice(s.Device)) {
				t.Fatalf("the set claims %v", s)
			}
		}
	})
}

func TestNarrowingLeavesOutWhatCannotMatch(t *testing.T) {
	set, _ := NewSet([]string{`{site="n"}`, `{site="s"}`, `wind`})
	got, err := set.Narrow([]string{`power{site="n"}`, `power`})
	if want := []string{`power{site="n"}`, `{__name__="power",site="n"}`, `{__name__="power",site="s"}`}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestNarrowingKeepsAReplacementCharacter(t *testing.T) {
	const odd = `{"a\ufffd"="S\ufffdd",b=~"\ufffd.*"}`
	set, _ := NewSet([]string{odd})
	got, err := set.Narrow([]string{`power`})
	if want := []string{`{__name__="power",` + odd[1:]}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestASetCoversWhatRepeatsOrSatisfiesItsMatchers(t *testing.T) {
	set, err := NewSet([]string{`{site=~"north-.*",owner!=""}`})
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]bool{
		`power{owner!="",site=~"north-.*"}`: true, `{site=~"north-.*",owner="a"}`: true,
		`{site="north-1",owner="a"}`: true, `{site=~"north-1|north-2",owner="a"}`: true, `{site=~"north-1|south-1",owner="a"}`: false,
		`{site=~"north-.*"}`: false, `{site!~"north-.*",owner!=""}`: false, `{site=~"north.*",owner!=""}`: false,
		`{site=~"north-.*",owner!="a"}`: false, `{site=~"north-.*",owner=""}`: false, `{farm=~"north-.*",owner!=""}`: false,
	} {
		if got := set.Covers([]string{text}); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}
