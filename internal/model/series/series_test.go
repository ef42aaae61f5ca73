package series

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

func device(pairs ...string) Device {
	labels := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return NewDevice(labels)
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

// A new release of Prometheus may bring new keywords.
func FuzzBareNamesAreThoseOfTheLexer(f *testing.F) {
	for _, word := range slices.Concat(parser.Keywords(), keywords, []string{"", "power", "a:b", ":a", "_1", "1x", "a b", "a[", "@", "größe"}) {
		f.Add(word)
		f.Add(strings.ToUpper(word))
	}
	f.Fuzz(func(t *testing.T, name string) {
		var item parser.Item
		parser.Lex(name).NextItem(&item)
		want := model.LegacyValidation.IsValidMetricName(name) && item.Val == name && (item.Typ == parser.IDENTIFIER || item.Typ == parser.METRIC_IDENTIFIER)
		if isBareName(name) != want || isWord(name, "_") != model.LegacyValidation.IsValidLabelName(name) {
			t.Errorf("%q: bare as a name: %v, as a label: %v", name, isBareName(name), isWord(name, "_"))
		}
	})
}
