// Package function holds SQL's operators, casts, functions and aggregates by signature, and chooses among them as PostgreSQL 15 does.
//
// The choice depends on all the signatures of a name. So one that PostgreSQL could prefer is listed even if it has no body here.
package function

import (
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// table has the signatures of each name.
type table map[string][]*tree.Function

// inspecting names the functions that only look at their arguments.
const inspecting = "< <= = <> >= > length char_length character_length octet_length ascii strpos position starts_with ^@ " +
	"cardinality array_length array_lower array_upper array_position"

// builtIn is made at first use, so that a node does not pay for it.
var builtIn = sync.OnceValue(func() table {
	t := table{}
	t.addComparisons()
	t.addIntegers()
	t.addFloats()
	t.addNumerics()
	t.addTexts()
	t.addPatterns()
	t.addTimes()
	t.addIntervals()
	t.addCalendar()
	t.addTimeFormats()
	t.addArrays()
	t.addJSON()
	t.addAggregates()
	t.addStatistics()
	t.addWindowFunctions()
	t.addSeries()
	for name := range strings.FieldsSeq(inspecting) {
		signatures(t[name]).with(func(f *tree.Function) { f.Inspects = true })
	}
	return t
})

// signatures are those that one call added, for it to set their properties.
type signatures []*tree.Function

// add adds a scalar function under each of some names, which spaces divide.
func (t table) add(names string, result value.Type, body tree.Body, params ...value.Type) signatures {
	var added signatures
	for name := range strings.FieldsSeq(names) {
		f := &tree.Function{Name: name, Params: params, Result: result, Eval: body}
		t[name], added = append(t[name], f), append(added, f)
	}
	return added
}

func (s signatures) with(set func(*tree.Function)) signatures {
	for _, f := range s {
		set(f)
	}
	return s
}

func (s signatures) stable(is bool) signatures {
	return s.with(func(f *tree.Function) { f.Stable = is })
}

func (s signatures) takingNulls() signatures {
	return s.with(func(f *tree.Function) { f.TakesNulls = true })
}

func (s signatures) remembering(newBody func() tree.Body) signatures {
	return s.with(func(f *tree.Function) { f.NewEval = newBody })
}

// lastResult wraps a costly step whose argument is nearly always the same as before.
func lastResult[T any](compute func(string) (T, error)) func(string) (T, error) {
	var (
		known  bool
		last   string
		result T
		err    error
	)
	return func(s string) (T, error) {
		if !known || s != last {
			known, last = true, s
			result, err = compute(s)
		}
		return result, err
	}
}

// plainTypes are the types for which a function of any type is listed, apart from arrays.
var plainTypes = []value.Type{
	value.Bool, value.Int2, value.Int4, value.Int8, value.Float4, value.Float8, value.Numeric, value.Text, value.Varchar, value.Name, value.Char,
	value.OID, value.Regclass, value.Regtype, value.Regproc, value.Regnamespace,
	value.Date, value.Time, value.Timestamp, value.Timestamptz, value.Interval, value.JSON, value.JSONB,
}

// anyTypes are plainTypes and their arrays.
func anyTypes() []value.Type {
	all := []value.Type{value.Int2Vector, value.OIDVector}
	for _, t := range plainTypes {
		all = append(all, t, t.Array())
	}
	return all
}

// Codes that only functions raise.
const (
	substringError      value.Code = "22011"
	invalidLogarithm    value.Code = "2201E"
	invalidPower        value.Code = "2201F"
	invalidWidthBucket  value.Code = "2201G"
	invalidEscape       value.Code = "22025"
	invalidFrameOffset  value.Code = "22013"
	invalidParameter               = value.InvalidParameterValue
	numberOutOfRange               = value.NumericValueOutOfRange
	timeFieldOutOfRange            = value.DatetimeFieldOverflow
)

var errDivisionByZero = value.Errorf(value.DivisionByZero, "division by zero")

func identity(_ *value.Settings, a []value.Value) (value.Value, error) { return a[0], nil }
