package state

import (
	"math"

	"github.com/shardline/shardline/internal/model/series"
)

// add is addAnyKind for a series of the kinds that the read wants.
func (c *choice) add(r *record) bool { return !c.wants(r) || c.addAnyKind(r) }

// addExact takes a name with the mark of text as it is. Any other stands for its field.
func (c *choice) addExact(name series.Series) bool {
	x := &c.s.index
	r := x.find(name)
	if series.IsText(name.Name) {
		return r == nil || c.addAnyKind(r)
	}
	if r != nil && !c.add(r) {
		return false
	}
	if !x.hasText {
		return true
	}
	r = x.find(name.Text())
	return r == nil || c.add(r)
}

func (rd *reading) wants(r *record) bool {
	switch kinds := rd.sel.Kinds; {
	case kinds == nil:
		return true
	case !series.IsText(r.name):
		return *kinds != series.OnlyText
	case *kinds == series.NumbersElseText:
		return !rd.hasAnyPoint(rd.s.index.find(r.series().Numbers()))
	default:
		return *kinds != series.OnlyNumbers
	}
}

// hasAnyPoint is about all time. It takes a shelved slice to have whatever its outline allows.
func (rd *reading) hasAnyPoint(r *record) bool {
	if r == nil {
		return false
	}
	ever := rd.s.newReading(rd.index, &Selection{First: math.MinInt64, Last: math.MaxInt64})
	first := ever.first(r)
	return ever.mayHavePoints(r) || rd.s.suspect(r, first, math.MaxInt64, func(f *file) bool {
		return ever.inManifest(f) && r.shows(run{First: f.first, Last: f.last, file: f}, first, math.MaxInt64, rd.index)
	}) != nil
}
