package bench

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

const day = 24 * time.Hour

// Length is a duration that prints in days where it can, as in 90d.
type Length time.Duration

// UnmarshalText reads a Length.
func (l *Length) UnmarshalText(text []byte) error {
	d, err := chart.ParseDuration(string(text))
	*l = Length(d)
	return err
}

// MarshalText writes what UnmarshalText reads.
func (l Length) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

func (l Length) String() string {
	for _, unit := range []struct {
		length time.Duration
		suffix string
	}{{day, "d"}, {time.Hour, "h"}, {time.Minute, "m"}} {
		if l > 0 && time.Duration(l)%unit.length == 0 {
			return strconv.FormatInt(int64(time.Duration(l)/unit.length), 10) + unit.suffix
		}
	}
	return time.Duration(l).String()
}

// Class is a kind of dashboard.
type Class struct {
	Range  Length
	Series int // 0 for mixed widths
	Weight int
	// Unrelated has each dashboard draw its series one by one, in place of a board.
	Unrelated bool
}

var classForm = regexp.MustCompile(`^([^x:]+)(?:x([1-9]\d{0,5})(u)?)?(?::([1-9]\d{0,5}))?$`)

// UnmarshalText reads RANGE[xSERIES[u]][:WEIGHT].
func (c *Class) UnmarshalText(text []byte) error {
	parts := classForm.FindStringSubmatch(string(text))
	if parts == nil || c.Range.UnmarshalText([]byte(parts[1])) != nil || c.Range == 0 {
		return fmt.Errorf("class %q is not RANGE[xSERIES[u]][:WEIGHT], such as 1h, 1d:40 or 90dx200:3", text)
	}
	c.Series, _ = strconv.Atoi(parts[2]) // 0 if absent
	weight, _ := strconv.Atoi(parts[4])
	c.Weight, c.Unrelated = max(weight, 1), parts[3] != ""
	return nil
}

func (c Class) String() string {
	if c.Series == 0 {
		return c.Range.String()
	}
	if c.Unrelated {
		return fmt.Sprintf("%sx%du", c.Range, c.Series)
	}
	return fmt.Sprintf("%sx%d", c.Range, c.Series)
}

// DrawRange returns a random range within [first, last), up to 1% shorter than the class's.
func (c Class) DrawRange(first, last int64) (start, end int64) {
	length := max(1, min(int64(c.Range)-rand.Int64N(int64(c.Range)/100+1), last-first))
	end = last - rand.Int64N(max(0, last-first-length)+1)
	return end - length, end
}

// usualClasses returns the part of the usual mix that fits a history: mostly the last day, and
// now and then the widest dashboard over all of it.
func usualClasses(history Length, width int) []Class {
	if history == 0 {
		return []Class{{Range: Length(time.Hour), Weight: 97}, {Range: Length(time.Hour), Series: width, Weight: 3}}
	}
	longest := min(history, Length(90*day))
	classes := slices.DeleteFunc([]Class{
		{Range: Length(time.Hour), Weight: 35}, {Range: Length(day), Weight: 45}, {Range: Length(7 * day), Weight: 10}, {Range: Length(30 * day), Weight: 4}, {Range: Length(90 * day), Weight: 3},
	}, func(c Class) bool { return c.Range > history })
	if len(classes) == 0 {
		classes = []Class{{Range: longest, Weight: 97}}
	}
	return append(classes, Class{Range: longest, Series: width, Weight: 3})
}
