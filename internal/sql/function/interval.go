package function

import (
	"math"

	"github.com/shardline/shardline/internal/sql/value"
)

const (
	daysPerMonth  = 30
	secondsPerDay = 86_400
)

var errSpanOutOfRange = value.Errorf(timeFieldOutOfRange, "interval out of range")

func (t table) addIntervals() {
	const span = value.Interval
	t.add("+", span, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return combineSpans(a[0].Interval(), a[1].Interval(), add64)
	}, span, span)
	t.add("-", span, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return combineSpans(a[0].Interval(), a[1].Interval(), subtract64)
	}, span, span)
	t.add("-", span, func(_ *value.Settings, a []value.Value) (value.Value, error) {
		return combineSpans(value.Span{}, a[0].Interval(), subtract64)
	}, span)
	t.add("*", span, func(_ *value.Settings, a []value.Value) (value.Value, error) { return multiplySpan(a[0], a[1].Float()) }, span, value.Float8)
	t.add("*", span, func(_ *value.Settings, a []value.Value) (value.Value, error) { return multiplySpan(a[1], a[0].Float()) }, value.Float8, span)
	t.add("/", span, func(_ *value.Settings, a []value.Value) (value.Value, error) { return divideSpan(a[0], a[1].Float()) }, span, value.Float8)
}

func combineSpans(x, y value.Span, op func(x, y int64) (int64, bool)) (value.Value, error) {
	months, _ := op(int64(x.Months), int64(y.Months))
	days, _ := op(int64(x.Days), int64(y.Days))
	micros, ok := op(x.Micros, y.Micros)
	if !ok || months != int64(int32(months)) || days != int64(int32(days)) {
		return value.Null, errSpanOutOfRange
	}
	return value.NewInterval(value.Span{Months: int32(months), Days: int32(days), Micros: micros}), nil
}

func multiplySpan(v value.Value, by float64) (value.Value, error) {
	return scaleSpan(v.Interval(), func(x float64) float64 { return x * by })
}

func divideSpan(v value.Value, by float64) (value.Value, error) {
	if by == 0 {
		return value.Null, errDivisionByZero
	}
	return scaleSpan(v.Interval(), func(x float64) float64 { return x / by })
}

// scaleSpan scales each part, and hands fractions of months down to the days, and those of days down to the time.
func scaleSpan(s value.Span, scale func(float64) float64) (value.Value, error) {
	toMicros := func(x float64) float64 { return math.RoundToEven(x*1e6) / 1e6 }
	months, days, micros := float64(scale(float64(s.Months))), float64(scale(float64(s.Days))), float64(scale(float64(s.Micros)))
	if !(math.Abs(months) < 1<<30 && math.Abs(days) < 1<<30 && math.Abs(micros) < 1<<62) {
		return value.Null, value.Unsupported("so long an interval")
	}
	daysOfMonths := toMicros((months - math.Trunc(months)) * daysPerMonth)
	seconds := toMicros((days - math.Trunc(days) + daysOfMonths - math.Trunc(daysOfMonths)) * secondsPerDay)
	daysOfSeconds := math.Trunc(seconds / secondsPerDay)
	seconds -= float64(daysOfSeconds * secondsPerDay)
	return value.NewInterval(value.Span{
		Months: int32(months),
		Days:   int32(days) + int32(daysOfSeconds) + int32(daysOfMonths),
		Micros: int64(math.RoundToEven(micros + float64(seconds*value.MicrosPerSecond))),
	}), nil
}
