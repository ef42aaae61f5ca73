package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// add is addWanted for a series of the kinds that the read wants. It leaves text undecided if that takes a file to tell.
func (c *choice) add(r *record) bool {
	if !c.takesKind(r.name) {
		return true
	}
	if kinds := c.sel.Kinds; kinds != nil && *kinds == series.NumbersElseText && series.IsText(r.name) {
		if numbers := c.s.index.find(r.series().Numbers()); numbers != nil {
			if !c.s.newReading(c.index, &Selection{First: math.MinInt64, Last: math.MaxInt64}).surelyHasPoints(numbers) {
				c.leaveUndecided(r)
			}
			return true
		}
	}
	return c.addWanted(r)
}

// takesKind reports whether the read may want a series of this name.
func (c *choice) takesKind(name string) bool {
	switch kinds := c.sel.Kinds; {
	case kinds == nil:
		return true
	case series.IsStale(name) != (*kinds == series.OnlyStale):
		return false
	case series.IsText(name):
		return *kinds != series.OnlyNumbers
	default:
		return *kinds != series.OnlyText
	}
}

// addWanted is addAnyKind for a series that the read selects, and for its enders if it wants those.
func (c *choice) addWanted(r *record) bool {
	if c.sel.Enders {
		for _, name := range r.series().Enders() {
			if ender := c.s.index.find(name); ender != nil && !c.addAnyKind(ender) {
				return false
			}
		}
	}
	return c.addAnyKind(r)
}

// addExact takes a name with a mark as it is. Any other stands for its field.
func (c *choice) addExact(name series.Series) bool {
	x := &c.s.index
	r := x.find(name)
	if name != name.Numbers() {
		return r == nil || c.addWanted(r)
	}
	if r != nil && !c.add(r) {
		return false
	}
	for _, mark := range x.marks {
		if r = x.find(series.Series{Name: name.Name + mark, Device: name.Device}); r != nil && !c.add(r) {
			return false
		}
	}
	return true
}

func (c *choice) leaveUndecided(text *record) {
	if c.undecided == nil {
		c.undecided = map[series.Series]*record{}
	}
	c.undecided[text.series().Numbers()] = text
}

// decideKinds adds the undecided text whose fields have no numbers, and reports whether the read can go on.
func (c *choice) decideKinds() bool {
	for names := range slices.Chunk(slices.SortedFunc(maps.Keys(c.undecided), series.Compare), seriesPerPause) {
		var found map[series.Series]bool
		if !c.unlocked(func() (err error) { found, err = c.sel.HavePoints(names); return err }) {
			return false
		}
		for _, name := range names {
			if !found[name] && !c.addWanted(c.undecided[name]) {
				return false
			}
		}
	}
	return true
}
