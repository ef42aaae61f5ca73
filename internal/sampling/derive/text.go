package derive

import (
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/model/spell"
)

// TextTest turns the codes of an input of text into 1 and 0.
type TextTest struct {
	Codes   []float64      // that pass, sorted
	Pattern *regexp.Regexp // if not nil, short strings that match pass too
	Equals  string         // otherwise, at the gateway: the one that passes
}

// Of returns the result for one code.
func (t *TextTest) Of(code float64) float64 {
	if _, listed := slices.BinarySearch(t.Codes, code); listed || t.Pattern != nil && !spell.IsLong(code) && t.Pattern.MatchString(spell.Short(code)) {
		return 1
	}
	return 0
}

// Tested is the Source of a test's results. It overwrites the codes.
type Tested struct {
	Source
	Test *TextTest
}

// Next implements Source.
func (s Tested) Next() ([]int64, []float64) {
	t, v := s.Source.Next()
	var code, result float64 // no code is zero
	for i := range v {
		if v[i] != code {
			code, result = v[i], s.Test.Of(v[i])
		}
		v[i] = result
	}
	return t, v
}
