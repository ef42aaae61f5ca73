package function

import (
	"cmp"
	"math"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// InRange names the functions that place a frame's bound in RANGE mode. They take a key, the current row's key, the offset,
// whether to subtract the offset, and whether to ask if the key is at most the bound rather than at least.
const InRange = "in_range"

var errFrameOffset = value.Errorf(invalidFrameOffset, "invalid preceding or following size in window function")

func (t table) addWindowFunctions() {
	add := func(names string, result value.Type, params ...value.Type) {
		t.add(names, result, nil, params...).with(func(f *tree.Function) { f.Kind = tree.Windowing })
	}
	add("row_number rank dense_rank", value.Int8)
	add("percent_rank cume_dist", value.Float8)
	add("ntile", value.Int4, value.Int4)
	for _, of := range anyTypes() {
		add("lag lead first_value last_value", of, of)
		add("lag lead nth_value", of, of, value.Int4)
		add("lag lead", of, of, value.Int4, of)
	}
}

// withinBound answers InRange, given how the key compares with the bound.
func withinBound(order int, a []value.Value) (value.Value, error) {
	return value.NewBool(order == 0 || order < 0 == a[4].Bool()), nil
}

func integerInRange(_ *value.Settings, a []value.Value) (value.Value, error) {
	offset := a[2].Int()
	if offset < 0 {
		return value.Null, errFrameOffset
	}
	if a[3].Bool() {
		offset = -offset
	}
	bound, ok := add64(a[1].Int(), offset)
	if !ok {
		return withinBound(cmp.Compare(0, offset), a)
	}
	return withinBound(cmp.Compare(a[0].Int(), bound), a)
}

func floatInRange(_ *value.Settings, a []value.Value) (value.Value, error) {
	offset := a[2].Float()
	if !(offset >= 0) {
		return value.Null, errFrameOffset
	}
	if isInf(offset) {
		return value.Null, value.Unsupported("an infinite offset")
	}
	if a[3].Bool() {
		offset = -offset
	}
	if math.IsNaN(a[1].Float()) {
		offset = 0
	}
	return withinBound(value.Compare(value.Float8, a[0], value.NewFloat(a[1].Float()+offset)), a)
}

func numericInRange(_ *value.Settings, a []value.Value) (value.Value, error) {
	offset, distance := decimalOf(a[2]), decimalOf(a[0]).minus(decimalOf(a[1]))
	if offset.sign() < 0 {
		return value.Null, errFrameOffset
	}
	if a[3].Bool() {
		return withinBound(distance.plus(offset).sign(), a)
	}
	return withinBound(distance.minus(offset).sign(), a)
}

// momentInRange takes keys that count in units of so many microseconds.
func momentInRange(of value.Type, unit int64) tree.Body {
	return func(s *value.Settings, a []value.Value) (value.Value, error) {
		offset, shift := a[2].Interval(), addSpan
		if (offset.Months < 0 || offset.Days < 0 || offset.Micros < 0) && spanSign(a[2]) < 0 {
			return value.Null, errFrameOffset
		}
		if a[3].Bool() {
			shift = subtractSpan
		}
		bound, err := shift(a[1].Int()*unit, offset, zoneFor(of, s))
		if err != nil {
			return value.Null, err
		}
		return withinBound(cmp.Compare(a[0].Int()*unit, bound.Int()), a)
	}
}
