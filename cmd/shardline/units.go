package main

import (
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/prometheus/common/model"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

// byteSize is a flag such as 512MiB or 4GB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MiB or 4GB", text)
	}
	*b = byteSize(size)
	return nil
}

// durations makes every flag of the type time.Duration take the same forms as the API.
var durations = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	d, err := chart.ParseDuration(text)
	target.SetInt(int64(d))
	return err
}))

// longDuration is a positive duration that prints in days, weeks and years.
type longDuration time.Duration

func (d *longDuration) UnmarshalText(text []byte) error {
	value, err := chart.ParseDuration(string(text))
	if err != nil || value <= 0 {
		return fmt.Errorf("%q is not a positive duration such as 90s, 12h, 30d or 1y", text)
	}
	*d = longDuration(value)
	return nil
}

func (d longDuration) String() string { return model.Duration(d).String() }

// holdFlag is a longDuration, or forever.
type holdFlag time.Duration

func (h *holdFlag) UnmarshalText(text []byte) error {
	if string(text) == "forever" {
		*h = holdFlag(client.Forever)
		return nil
	}
	if (*longDuration)(h).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither forever nor a positive duration such as 90s, 12h or 30d", text)
	}
	return nil
}

func quantity[N int | int64](n N, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(int(n), noun, "")
}
