package function

import (
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// addAggregate adds an aggregate whose states begin as copies of empty.
func addAggregate[S any, P interface {
	*S
	tree.State
}](t table, names string, result value.Type, empty S, params ...value.Type) signatures {
	return t.add(names, result, nil, params...).with(func(f *tree.Function) {
		f.Kind, f.StateBytes = tree.Aggregating, int(unsafe.Sizeof(empty))
		f.NewState = func() tree.State {
			state := empty
			return P(&state)
		}
	})
}

func (t table) addAggregates() {
	const f8, n = value.Float8, value.Numeric
	addAggregate(t, "count", value.Int8, counter{})
	addAggregate(t, "count", value.Int8, counter{}, value.Unknown)

	addAggregate(t, "sum", f8, floatSum{}, f8)
	addAggregate(t, "avg", f8, floatSum{mean: true}, f8)
	addAggregate(t, "avg", f8, floatSum{mean: true}, value.Float4)
	addAggregate(t, "sum", value.Float4, reduction{step: addFloats[float32]}, value.Float4)
	for _, of := range []value.Type{value.Int2, value.Int4} {
		addAggregate(t, "sum", value.Int8, integerSum{finish: sumAsInteger}, of)
		addAggregate(t, "avg", n, integerSum{finish: meanOfDecimals}, of)
	}
	addAggregate(t, "sum", n, integerSum{finish: sumOfDecimals}, value.Int8)
	addAggregate(t, "avg", n, integerSum{finish: meanOfDecimals}, value.Int8)
	addAggregate(t, "sum", n, numericSum{finish: sumOfDecimals}, n)
	addAggregate(t, "avg", n, numericSum{finish: meanOfDecimals}, n)
	addSpans := func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return combineSpans(a[0].Interval(), a[1].Interval(), add64)
	}
	addAggregate(t, "sum", value.Interval, reduction{step: addSpans}, value.Interval)
	addAggregate(t, "avg", value.Interval, spanMean{reduction{step: addSpans}, 0}, value.Interval)

	for _, of := range slices.Concat(numberTypes, momentTypes, []value.Type{value.Text, value.OID, value.Time, value.Interval}) {
		compare := value.Comparer(of)
		addAggregate(t, "max", of, extreme{compare: compare, sign: 1}, of)
		addAggregate(t, "min", of, extreme{compare: compare, sign: -1}, of)
	}
	addAggregate(t, "bool_or", value.Bool, extreme{compare: value.Comparer(value.Bool), sign: 1}, value.Bool)
	addAggregate(t, "bool_and every", value.Bool, extreme{compare: value.Comparer(value.Bool), sign: -1}, value.Bool)
	for _, of := range []value.Type{value.Int2, value.Int4, value.Int8} {
		for name, op := range map[string]func(x, y int64) int64{
			"bit_and": func(x, y int64) int64 { return x & y }, "bit_or": func(x, y int64) int64 { return x | y },
		} {
			addAggregate(t, name, of, reduction{step: func(_ *value.Settings, a []value.Value) (value.Value, error) {
				return value.NewInt(op(a[0].Int(), a[1].Int())), nil
			}}, of)
		}
	}

	addAggregate(t, "string_agg", value.Text, joinedText{}, value.Text, value.Text).takingNulls()
	for _, of := range plainTypes {
		addAggregate(t, "array_agg", of.Array(), collection{finish: asArray}, of).takingNulls()
	}
	for _, by := range []value.Type{value.Timestamptz, value.Int8} {
		for _, of := range plainTypes {
			if CheckComparable(of) == nil {
				addAggregate(t, "first", of, endpoint{compare: value.Comparer(of)}, of, by)
				addAggregate(t, "last", of, endpoint{compare: value.Comparer(of), last: true}, of, by)
			}
		}
		// Only the cluster knows how long a point holds, so these have no body.
		t.add("energy time_weighted_mean", f8, nil, f8, by).with(func(f *tree.Function) { f.Kind, f.DrawsLines = tree.Aggregating, true })
	}
}

type counter struct{ n int64 }

func (c *counter) Add([]value.Value) (int, error)              { c.n++; return 0, nil }
func (c *counter) Remove([]value.Value) bool                   { c.n--; return true }
func (c *counter) Result(*value.Settings) (value.Value, error) { return value.NewInt(c.n), nil }

// floatSum is exact, and rounds once, as the cluster does.
type floatSum struct {
	sum       exact.Pair
	notFinite float64 // the sum of the infinities and NaNs
	n         int64
	mean      bool
}

func (s *floatSum) Add(a []value.Value) (grown int, _ error) {
	x, spilled := a[0].Float(), s.sum.Spilled()
	if s.n++; !isFinite(x) {
		s.notFinite += x
	} else if s.sum.Add(x); s.sum.Spilled() != spilled {
		grown = int(unsafe.Sizeof(exact.Total{}))
	}
	return grown, nil
}

func (s *floatSum) Remove(a []value.Value) bool {
	if !isFinite(a[0].Float()) {
		return false
	}
	s.sum.Add(-a[0].Float())
	s.n--
	return true
}

func (s *floatSum) Result(*value.Settings) (value.Value, error) {
	switch {
	case s.n == 0:
		return value.Null, nil
	case s.notFinite != 0:
		return value.NewFloat(s.notFinite), nil
	case s.mean:
		return value.NewFloat(s.sum.Quotient(s.n)), nil
	}
	return checked(s.sum.Quotient(1), false, true)
}

func sumOfDecimals(sum decimal, _ int64) (value.Value, error) { return sum.value() }
func meanOfDecimals(sum decimal, n int64) (value.Value, error) {
	return sum.over(wholeDecimal(n)).value()
}

func sumAsInteger(sum decimal, _ int64) (value.Value, error) {
	return integersOf(value.Int8).make(sum.units.Int64(), sum.units.IsInt64())
}

type numericSum struct {
	sum    decimal
	n      int64
	finish func(sum decimal, n int64) (value.Value, error)
}

func (s *numericSum) Add(a []value.Value) (int, error) {
	if s.n++; s.n == 1 {
		s.sum = decimalOf(a[0])
	} else {
		s.sum = s.sum.plus(decimalOf(a[0]))
	}
	return 0, nil
}

func (s *numericSum) Result(*value.Settings) (value.Value, error) {
	if s.n == 0 {
		return value.Null, nil
	}
	return s.finish(s.sum, s.n)
}

type integerSum struct {
	low, wraps, n int64 // the sum is low + wraps × 2^64
	finish        func(sum decimal, n int64) (value.Value, error)
}

func (s *integerSum) Add(a []value.Value) (int, error) {
	var ok bool
	if s.low, ok = add64(s.low, a[0].Int()); !ok {
		s.wraps += a[0].Int()>>63 | 1
	}
	s.n++
	return 0, nil
}

func (s *integerSum) Remove(a []value.Value) (ok bool) {
	s.low, ok = subtract64(s.low, a[0].Int())
	s.n--
	return ok
}

func (s *integerSum) Result(*value.Settings) (value.Value, error) {
	if s.n == 0 {
		return value.Null, nil
	}
	high := wholeDecimal(s.wraps)
	high.units.Lsh(high.units, 64)
	return s.finish(high.plus(wholeDecimal(s.low)), s.n)
}

// reduction combines each value with the result so far.
type reduction struct {
	args [2]value.Value
	step tree.Body
}

func (r *reduction) Add(a []value.Value) (_ int, err error) {
	if r.args[0].IsNull() {
		r.args[0] = a[0]
		return 0, nil
	}
	r.args[1] = a[0]
	r.args[0], err = r.step(nil, r.args[:])
	return 0, err
}

func (r *reduction) Result(*value.Settings) (value.Value, error) { return r.args[0], nil }

type spanMean struct {
	sum reduction
	n   int64
}

func (m *spanMean) Add(a []value.Value) (int, error) { m.n++; return m.sum.Add(a) }

func (m *spanMean) Result(*value.Settings) (value.Value, error) {
	if m.n == 0 {
		return value.Null, nil
	}
	return divideSpan(m.sum.args[0], float64(m.n))
}

// champion is the best value so far.
type champion struct {
	best    value.Value
	largest int // in bytes, of any that has been
}

func (c *champion) keep(v value.Value) (grown int) {
	grown = max(0, v.Bytes()-c.largest)
	c.best, c.largest = v, c.largest+grown
	return grown
}

// extreme is min or max. Of equal values that are written differently, it keeps the last, as PostgreSQL does.
type extreme struct {
	champion
	compare func(a, b value.Value) int
	sign    int8
}

func (e *extreme) Add(a []value.Value) (grown int, _ error) {
	if e.best.IsNull() || int(e.sign)*e.compare(a[0], e.best) >= 0 {
		grown = e.keep(a[0])
	}
	return grown, nil
}

// Remove succeeds for any value but one as good as the best.
func (e *extreme) Remove(a []value.Value) bool { return e.compare(a[0], e.best) != 0 }

func (e *extreme) Result(*value.Settings) (value.Value, error) { return e.best, nil }

// endpoint is the value at the first or the last time. If several share that time it is the greatest, as in the cluster.
type endpoint struct {
	champion
	at      int64
	compare func(a, b value.Value) int
	last    bool
}

func (e *endpoint) Add(a []value.Value) (grown int, _ error) {
	at := a[1].Int()
	if e.best.IsNull() || at == e.at && e.compare(a[0], e.best) > 0 || at != e.at && at > e.at == e.last {
		grown, e.at = e.keep(a[0]), at
	}
	return grown, nil
}

func (e *endpoint) Result(*value.Settings) (value.Value, error) { return e.best, nil }

type joinedText struct {
	text  []byte
	begun bool
}

func (j *joinedText) Add(a []value.Value) (int, error) {
	if a[0].IsNull() {
		return 0, nil
	}
	before := cap(j.text)
	if j.begun && !a[1].IsNull() {
		j.text = append(j.text, a[1].Text()...)
	}
	j.text, j.begun = append(j.text, a[0].Text()...), true
	return cap(j.text) - before, nil
}

func (j *joinedText) Result(*value.Settings) (value.Value, error) {
	if !j.begun {
		return value.Null, nil
	}
	return value.NewText(unsafe.String(unsafe.SliceData(j.text), len(j.text))), nil // later rows only append
}

// collection keeps the first argument of every row, and the second of the last row.
type collection struct {
	values []value.Value
	second value.Value
	order  func(a, b value.Value) int // if set, finish gets the values sorted
	finish func(values []value.Value, second value.Value) (value.Value, error)
}

func (c *collection) Add(a []value.Value) (int, error) {
	c.values, c.second = append(c.values, a[0]), a[len(a)-1]
	return a[0].Bytes() + int(unsafe.Sizeof(a[0]))/2, nil
}

func (c *collection) Result(s *value.Settings) (_ value.Value, err error) {
	if c.order != nil {
		slices.SortFunc(c.values, func(a, b value.Value) int {
			if err = s.Stopped(); err != nil {
				return 0
			}
			return c.order(a, b)
		})
	}
	if len(c.values) == 0 || err != nil {
		return value.Null, err
	}
	return c.finish(c.values, c.second)
}

// asArray shares the values, to which later rows only append.
func asArray(values []value.Value, _ value.Value) (value.Value, error) {
	return value.NewArray(values), nil
}
