package parse

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"testing"
	"time"
)

// Whatever the standard library writes must read back bit for bit, with either decimal mark.
func FuzzNumberRoundTrip(f *testing.F) {
	for _, v := range []float64{0, math.Copysign(0, -1), 1.234, -999.125, 5e-324, 3e38, math.MaxFloat64, 1 << 60} {
		f.Add(v)
	}
	f.Fuzz(func(t *testing.T, v float64) {
		if v-v != 0 {
			return
		}
		for _, mark := range []byte{'.', ','} {
			s := strings.Replace(strconv.FormatFloat(v, 'g', -1, 64), ".", string(mark), 1)
			form, plain := Classify(s)
			if got, err := Number(s, form, plain, mark); !form.Numeric() || err != nil || math.Float64bits(got) != math.Float64bits(v) {
				t.Errorf("%s read as %v, %v", s, got, err)
			}
		}
	})
}

func FuzzNumberAgreesWithStrconv(f *testing.F) {
	for _, s := range []string{"0.1", "-0.00", "+.3", "7.", "123456789.12345", "1.5e3", "999999999999999"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if form, plain := Classify(s); plain && !strings.Contains(s, ",") {
			want, _ := strconv.ParseFloat(s, 64)
			if got, err := Number(s, form, plain, '.'); err == nil && math.Float64bits(got) != math.Float64bits(want) {
				t.Errorf("%s read as %v", s, got)
			}
		}
	})
}

func TestClassify(t *testing.T) {
	for want, cells := range map[Form][]string{
		Missing:     {"", "NaN", "#N/A", "-"},
		Text:        {"=", "1.2.3", "0x10", "1_000", "e5", "1e", "+", ".", "3A", "T7", "12:30", "2024-01-01", "1e+"},
		Dressed:     {"(1.5)", "1.5-", "12%", "5 kW", "1.5m/s", "$3", "<0.1", "21 °C"},
		Whole:       {"12", "-0", "1e5", "1 234", "1'234'567"},
		Dotted:      {"0.123", "1234.567", ".5", "5.", "1,234.5", "1,234,567", "1.234e3", "12,34,567"},
		Commaed:     {"0,123", "1,5", "1.234,5", "1.234.567", "1 234,5"},
		DotEither:   {"1.234", "-999.000", "−1.234"},
		CommaEither: {"1,234"},
	} {
		for _, cell := range cells {
			if got, _ := Classify(cell); got != want {
				t.Errorf("%q has the form %d, want %d", cell, got, want)
			}
		}
	}
}

func FuzzStampAgreesWithPackageTime(f *testing.F) {
	f.Add(int64(1582568121499998208), int8(-23))
	f.Add(int64(math.MinInt64), int8(0))
	f.Fuzz(func(t *testing.T, nanos int64, quarters int8) {
		at := time.Unix(0, nanos).In(time.FixedZone("", int(quarters)%57*900))
		for _, layout := range []string{
			time.RFC3339Nano, "2006/01/02 15:04:05,000000000 -0700", "Mon, 2 Jan 2006 3:04:05.999999999 PM -07:00",
			"02.01.2006 15.04.05.000000000Z07:00", "20060102T150405.000000000Z0700", "January 2, 2006 15:04:05.000000000-07:00",
		} {
			if got, ok := Date(at.Format(layout)); !ok || !got.Instant().Equal(at) {
				t.Errorf("%s read as %+v", at.Format(layout), got)
			}
		}
	})
}

func TestNotTimes(t *testing.T) {
	for _, s := range []string{
		"", "2024", "2024-01", "2024-13-01", "2023-02-29", "1.2.3", "2024-01-01 25:00", "2024-01-01 24:01", "2024-01-01 10:00:60",
		"2024-01-01 10:00 CET", "2024-01-01 13:00 PM", "2024-01-01 10:30.50", "2024-01-01 10:00:00.0000000001", "2024-01-01 10:00:00:123",
	} {
		if _, ok := Date(s); ok {
			t.Errorf("%q passed for a time", s)
		}
	}
}

func FuzzEpochIsExact(f *testing.F) {
	for _, s := range []string{"1582568121.499998208", "-0.5", "1.7000000001e9", "9223372037", ".000000001", "1700000000123e-3"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if !IsPlain(s) {
			return
		}
		if got, err := Epoch(s, "s"); err == nil {
			want, _ := new(big.Rat).SetString(strings.Replace(s, ",", ".", 1))
			if want.Cmp(big.NewRat(got, 1e9)) != 0 {
				t.Errorf("%s read as %d", s, got)
			}
		}
	})
}

func FuzzAcceptedLayoutKeepsTheDate(f *testing.F) {
	f.Add(" 15:04+01")
	f.Add("T15:04:05 UTC+8")
	f.Fuzz(func(t *testing.T, rest string) {
		layout := "2006-01-02 " + rest
		if at, err := time.Parse(layout, "2024-07-20 "+rest); err == nil && CheckLayout(layout) == nil && at.Format(time.DateOnly) != "2024-07-20" {
			t.Errorf("%q, which spells out %q, gives %v", layout, SpelledOffset(layout), at)
		}
	})
}
