package selector

import (
	"slices"
	"testing"
)

func TestShadowedBy(t *testing.T) {
	for _, c := range []struct {
		later   string
		earlier []string
		want    []int
	}{
		{`power{site="n"}`, []string{`wind`, `power`}, []int{1}},
		{`power`, []string{`power{site="n"}`}, nil},
		{`{a="1",b="2"}`, []string{`{b="2", a="1"}`}, []int{0}},
		{`{site=~"n|s"}`, []string{`{site="s"}`, `wind`, `{site="n"}`}, []int{0, 2}},
		{`{site=~"n|s|w"}`, []string{`{site="s"}`, `{site="n"}`}, nil},
		{`{site="north"}`, []string{`{site=~"n.*h"}`}, []int{0}},
		{`{site=~"nor.+h"}`, []string{`{site=~"n.*"}`}, []int{0}},
		{`{site=~"n.*|s"}`, []string{`{site=~"n.*"}`}, nil},
		{`{site=~"(?i)n.*"}`, []string{`{site=~"n.*"}`}, nil},
		{`{site!~"no.*"}`, []string{`{site=~"n.*"}`}, nil},
		{`a{site=~"n.*h"}`, []string{`{site=~"n.*h"}`}, []int{0}},
		{`{site=~"n.*"}`, []string{`{site!="south"}`}, []int{0}},
		{`{site!="a"}`, []string{`{site!="b"}`}, nil},
		{`{site="n"}`, []string{`{__name__=~".+"}`}, []int{0}},
		{`power`, []string{`{site=~".*"}`}, []int{0}},
		{`power`, []string{`{site=~".+"}`}, nil},
	} {
		parse := func(text string) Selector {
			sel, err := Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			return sel
		}
		var earlier []Selector
		for _, text := range c.earlier {
			earlier = append(earlier, parse(text))
		}
		if got := parse(c.later).ShadowedBy(earlier); !slices.Equal(got, c.want) {
			t.Errorf("%s after %v: got %v, want %v", c.later, c.earlier, got, c.want)
		}
	}
}
