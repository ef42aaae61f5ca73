package selector

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/series"
)

// ruleOf returns the place of the first rule that picks a series, by text and by conditions.
func ruleOf(t *testing.T, rules []string, s series.Series) int {
	t.Helper()
	return slices.IndexFunc(RuleSelectors(rules), func(texts []string) bool {
		matches := 0
		for _, text := range texts {
			if text == "" {
				return true
			}
			sel, err := Parse(text)
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			filter, err := NewFilter(sel.Conditions())
			if err != nil || filter.Matches(s) != sel.Matches(s) {
				t.Fatalf("the conditions of %s differ from it on %v: %v", text, s, err)
			}
			if sel.Matches(s) {
				matches++
			}
		}
		if matches > 1 {
			t.Errorf("%q pick %v twice", texts, s)
		}
		return matches > 0
	})
}

func TestASendersRuleOutlastsTheChangeOfItsLabels(t *testing.T) {
	for _, c := range []struct {
		rules   string
		buckets map[string]int // to the place of their rule
	}{
		{`{_db="plant/long"} `, map[string]int{"plant/long": 0, "plant": 1, "plant/raw": 1, "mill/long": 1}},
		{`energy{_db="plant/long"} power{_db="plant/long"} `, map[string]int{"plant/long": 0}},
		{`power{_db="plant/long"} `, map[string]int{"plant/long": 1}},
		{`{_db=~"plant/long|mill"} `, map[string]int{"plant/long": 0, "mill": 0, "plant": 1}},
		{`{_db=~".*/l.ng"} `, map[string]int{"plant/long": 0, "mill/long": 0, "plant": 1, "plant/raw": 1}},
		{`{_db=~"plant/.*"} `, map[string]int{"plant/long": 0, "plant": 1}},
		{`{_db=~"plant(/.*)?"} `, map[string]int{"plant/long": 0, "plant": 0, "mill": 1}},
		{`{_db!="plant/long"} `, map[string]int{"plant/long": 1, "plant": 0, "plant/raw": 0}},
		{`{_db!~".*/.*"} `, map[string]int{"plant/long": 1, "plant": 0}},
		{`{_db="plant/autogen"} `, map[string]int{"plant/autogen": 0, "plant/long": 1}},
		{`{_db="a.b/"} `, map[string]int{"a.b/": 0, "axb/": 1}},
		{`{_db="plant"} {_db="plant/long"} `, map[string]int{"plant/long": 1, "plant": 0}},
		{`energy {_db="plant/long"} `, map[string]int{"plant/long": 0}},
	} {
		rules := strings.Split(c.rules, " ")
		for bucket, want := range c.buckets {
			database, _ := series.ParseDatabase(bucket, "")
			today, _ := database.Label("")
			for _, device := range []series.Device{series.NewDevice(map[string]string{series.DatabaseLabel: bucket}), today} {
				if s := (series.Series{Name: "energy", Device: device}); ruleOf(t, rules, s) != want {
					t.Errorf("under %s, %v has rule %d, want %d", c.rules, s, ruleOf(t, rules, s), want)
				}
			}
		}
	}
}

func TestRulesThatNameNoBucketStayAsTheyAre(t *testing.T) {
	rules := []string{`{_db="plant"}`, `{_db=~"a/b|a",_rp="b"}`, `power{path="a/b"}`, `{malformed`, ""}
	if got := slices.Concat(RuleSelectors(rules)...); !slices.Equal(got, rules) {
		t.Errorf("got %q", got)
	}
	raw := series.Series{Name: "energy", Device: series.NewDevice(map[string]string{series.DatabaseLabel: "plant", series.PolicyLabel: "raw"})}
	if got := ruleOf(t, []string{`{_db="plant"}`, `{_db="plant/long"}`, ""}, raw); got != 0 {
		t.Errorf("%v has rule %d, want its database's", raw, got)
	}
}
