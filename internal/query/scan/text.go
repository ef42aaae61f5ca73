package scan

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/derive"
)

// testLastInput makes that one of text, unless the test is zero.
func (it *Item) testLastInput(test chart.TextTest) {
	if test.Op == "" {
		return
	}
	o := &it.origins[len(it.origins)-1]
	if o.field != "" {
		o.field = series.Field(o.field) + series.TextMark
	} else {
		o.with += series.TextMark
	}
	if o.text = new(derive.TextTest); test.Op == "=" {
		o.text.Equals, o.text.Codes = test.Operand, []float64{spell.Code(test.Operand)}
	} else {
		o.text.Pattern = selector.NewSearch(test.Operand)
	}
}

// Tests yields those of its inputs of text. The codes of their long strings are for the planner to set.
func (it *Item) Tests(yield func(input int, test *derive.TextTest) bool) {
	for i, o := range it.origins {
		if o.text != nil && !yield(i, o.text) {
			return
		}
	}
}

func (it *Item) testsText() bool {
	return slices.ContainsFunc(it.origins, func(o origin) bool { return o.text != nil })
}

func (it *Item) wireTests() (all []wire.ScanTest) {
	for input, test := range it.Tests {
		if all = append(all, wire.ScanTest{Input: input, Codes: test.Codes}); test.Pattern != nil {
			all[len(all)-1].Pattern = new(test.Pattern.String())
		}
	}
	return all
}

// KindsOf returns those that the selectors of some items' Wants must bring.
func KindsOf(items []*Item) series.Kinds {
	if len(items) == 1 && len(items[0].origins) == 1 && !items[0].testsText() {
		return items[0].kinds
	}
	kinds := series.OnlyNumbers
	for _, it := range items {
		if it.testsText() || it.kinds == series.OnlyText {
			return series.NumbersAndText
		}
		kinds = max(kinds, it.kinds)
	}
	return kinds
}

// takesKind leaves out a stored series that came only for the sake of some input. See also Line.YieldsToNumbers.
func (it *Item) takesKind(s series.Series, named func(series.Series) bool) bool {
	switch {
	case series.IsStale(s.Name):
		return false
	case series.IsText(s.Name):
		return it.kinds != series.OnlyNumbers || named(s)
	}
	return it.kinds != series.OnlyText
}

// MayRead reports whether a series could be that of an input of text.
func (it *Item) MayRead(input int, s series.Series) bool {
	field := it.origins[input].field
	return field == s.Name || field == "" && series.IsText(s.Name)
}
