package guess

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// calendarHeading matches the headings of columns that recur with the clock.
var calendarHeading = regexp.MustCompile(`(?i)(^|[^a-z])(hour|hr|hh|minute|second|month|quarter|dow|doy|period|shift)s?($|[^a-z])|day$|stunde|wochentag`)

// head is the first rows of a table, once their times can be read.
type head struct {
	rows      []headRow
	values    []*column // that have numbers
	direction int       // 1 or -1 if most steps of the time are of that sign
	steady    bool      // most are like the one before that
	uneven    int       // the steps that are unlike the one before
}

type headRow struct {
	reader.Row
	device, when string
	at, step     int64
	before       *headRow // of the same device
}

func (w *deviceWatch) readHead() *head {
	h := &head{values: slices.DeleteFunc(slices.Clone(w.all), func(c *column) bool { return c.numbers() == 0 || w.columns[c.index].Role != mapping.Value })}
	h.rows = make([]headRow, 0, len(w.head))
	latest, steps, steady := map[string]*headRow{}, map[int]int{}, 0
	for _, r := range w.head {
		var err error
		if r.at, err = w.instant(r.when); err != nil {
			continue
		}
		if r.before = latest[r.device]; r.before != nil {
			isLike := func(step int64) bool {
				return step == 0 || math.Abs(float64(r.step-step)) <= math.Abs(float64(r.step))/4
			}
			r.step = r.at - r.before.at
			steps[cmp.Compare(r.step, 0)]++
			h.uneven, steady = h.uneven+oneIf(!isLike(r.before.step)), steady+oneIf(r.before.before == nil || isLike(r.before.before.step))
		}
		h.rows = append(h.rows, r)
		latest[r.device] = &h.rows[len(h.rows)-1]
	}
	h.steady = 10*steady >= 8*len(h.rows)
	for _, sign := range []int{1, -1} {
		if steps[sign] >= 4*max(steps[0]+steps[-sign], 1) {
			h.direction = sign
		}
	}
	return h
}

func (h *head) distinct(c *column) int {
	seen := map[name]bool{{}: true}
	for i := range h.rows {
		seen[nameIn(&h.rows[i].Row, c.index)] = true
	}
	return len(seen) - 1
}

// checkRepeats fails if rows often share their time, and a column with few values tells them apart.
// A clock that was set back repeats only some times, and those are conflicts.
func (w *deviceWatch) checkRepeats(suspects []*column, h *head) error {
	type moment struct {
		device string
		at     int64
	}
	var pairs [][2]*headRow
	firsts := map[moment]*headRow{}
	differ := func(c *column, pair [2]*headRow) bool {
		return nameIn(&pair[0].Row, c.index) != nameIn(&pair[1].Row, c.index)
	}
	for i := range h.rows {
		r := &h.rows[i]
		if first := firsts[moment{r.device, r.at}]; first == nil {
			firsts[moment{r.device, r.at}] = r
		} else if pair := [2]*headRow{first, r}; slices.ContainsFunc(w.all, func(c *column) bool { return differ(c, pair) }) {
			pairs = append(pairs, pair)
		}
	}
	if len(pairs) == 0 {
		return nil
	}
	common, days := 3*len(pairs) > len(firsts), !slices.ContainsFunc(h.rows, func(r headRow) bool { return r.at%int64(24*time.Hour) != 0 })
	var best *column
	bestRank := 0
	for _, c := range suspects {
		apart, distinct := len(slices.DeleteFunc(slices.Clone(pairs), func(pair [2]*headRow) bool { return !differ(c, pair) })), h.distinct(c)
		all := apart == len(pairs) && apart >= 3
		// Numbers with fractions, such as heights, count only if they tell all such rows apart and no other column does.
		explains, rank := common && 2*apart >= len(pairs) && (distinct <= len(h.rows)/2 || len(firsts) == 1) || c.numbers() == 0 && all, apart*len(h.rows)-distinct+2
		if c.fractional {
			explains, rank = common && all && 4*distinct <= len(firsts), 1
		}
		if explains && rank > bestRank {
			best, bestRank = c, rank
		}
	}
	lines := fmt.Sprintf("%ss %d and %d", w.file.Unit, pairs[0][0].Line, pairs[0][1].Line)
	switch {
	case best != nil && days && best.numbers() > 0:
		return w.doubt(best, "tells apart rows of one date, such as "+lines, "; if it is the time of day, name the date's columns and then it with a --time-column each")
	case best != nil:
		return w.doubt(best, "tells apart rows of one time, such as "+lines, "")
	case common && days:
		return fmt.Errorf("%s have the same date and no time of day, as others do: name the date and the time of day "+
			"with a --time-column each, or a device with --tag-column, or pass --skip-tag-check to keep each date's first row", lines)
	}
	return nil
}

// takesTurns reports whether a column of words or whole numbers alternates as devices do: in a fixed round, or each at a level of its own.
// Readings with fractions never count, and neither does a value that stays, such as the 0 of an idle machine.
func (h *head) takesTurns(c *column) bool {
	if c.fractional {
		return false
	}
	next, hours := map[name]name{}, map[int64]bool{}
	steps, switches, foreseen, followed, onOff := 0, 0, 0, 0, true
	for i := range h.rows {
		r := &h.rows[i]
		now, cell := nameIn(&r.Row, c.index), r.Cell(c.index)
		if r.before == nil || now == (name{}) {
			continue
		}
		before := nameIn(&r.before.Row, c.index)
		expected, known := next[before]
		steps, switches, next[before] = steps+1, switches+oneIf(now != before), now
		followed, foreseen = followed+oneIf(known), foreseen+oneIf(known && expected == now && now != before)
		v := parse.Float(cell)
		hours[(r.at/int64(time.Hour)%24-int64(math.Mod(v, 24))+48)%24] = true
		onOff = onOff && (parse.IsNumeric(cell) && (v == 0 || v == 1) || stateWord.MatchString(cell))
	}
	names := h.distinct(c)
	switch {
	case 10*switches < 3*steps || followed < 2 || 2*names > steps || len(hours) == 1 && names >= 8: // the last is the hour of the day
		return false
	case 10*foreseen < 7*followed:
		return !onOff && 4*names <= steps && (2*h.uneven > steps && h.separates(c, 8) || names <= 16 && h.separates(c, 16))
	case onOff: // a switch that is logged when it moves alternates too
		return c.numbers() > 0 && h.steady && (4*h.uneven >= steps || h.separates(c, 4))
	}
	// A counter and a remark may go round by themselves, but then the rows keep one clock and one level.
	innocent := c.numbers() > 0 || plainRemark.MatchString(c.name)
	return !innocent || h.uneven > 1 && 2*h.uneven*names >= steps || h.separates(c, 4)
}

// separates reports whether some other column, which is no mere function of this one, moves so many times less between the rows of one name.
func (h *head) separates(c *column, times float64) bool {
	const asked = 6
	others := slices.DeleteFunc(slices.Clone(h.values), func(other *column) bool { return other == c || len(other.readings) < 2 })
	others = others[:min(len(others), asked)]
	var across, within [asked]float64
	type turn struct {
		device string
		name
	}
	latest := map[turn]*headRow{}
	for k := range h.rows {
		r := &h.rows[k]
		key := turn{r.device, nameIn(&r.Row, c.index)}
		last := latest[key]
		for i := 0; i < len(others) && last != nil && key.name != (name{}); i++ {
			other := others[i]
			v := other.valueIn(&r.Row)
			if a, w := math.Abs(v-other.valueIn(&r.before.Row)), math.Abs(v-other.valueIn(&last.Row)); !math.IsNaN(a + w) {
				across[i], within[i] = across[i]+a, within[i]+w
			}
		}
		latest[key] = r
	}
	for i := range others {
		if within[i] > 0 && across[i] >= times*within[i] {
			return true
		}
	}
	return false
}

// valueIn returns the column's number in a row, or NaN.
func (c *column) valueIn(r *reader.Row) float64 {
	if f, plain := parse.Classify(r.Cell(c.index)); f.Numeric() && math.IsNaN(r.Float(c.index)) {
		mark := byte('.')
		if c.counts[parse.Commaed] > 0 {
			mark = ','
		}
		if v, err := parse.Number(r.Cell(c.index), f, plain, mark); err == nil {
			return v
		}
	}
	return r.Float(c.index)
}
