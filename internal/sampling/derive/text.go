package derive

import (
	"slices"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/spell"
)

// TextTest turns the codes of an input of text into 1 and 0.
type TextTest struct {
	Codes   []float64        // that pass, sorted
	Pattern *selector.Search // if not nil, short strings that match pass too
	Equals  string           // otherwise, at the gateway: the one that passes
}

// Of returns the result for one code. It calls pause before a match, and fails only with its error.
func (t *TextTest) Of(code float64, pause func() error) (_ float64, err error) {
	_, passes := slices.BinarySearch(t.Codes, code)
	if !passes && t.Pattern != nil && !spell.IsLong(code) {
		passes, err = t.Pattern.Finds(spell.Short(code), pause)
	}
	if passes {
		return 1, nil
	}
	return 0, err
}

// Tested is the Source of a test's results. It overwrites the codes.
type Tested struct {
	Source
	Test  *TextTest
	Pause func() error // its error ends the source, and is for the caller to keep
}

// Next implements Source.
func (s Tested) Next() ([]int64, []float64) {
	t, v := s.Source.Next()
	var code, result float64 // no code is zero
	for i := range v {
		if v[i] != code {
			var err error
			if result, err = s.Test.Of(v[i], s.Pause); err != nil {
				return nil, nil
			}
		}
		code, v[i] = v[i], result
	}
	return t, v
}
