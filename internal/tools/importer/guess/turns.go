package guess

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// calendarHeading matches the headings of columns that recur with the clock.
var calendarHeading = regexp.MustCompile(`(?i)(^|[^a-z])(hour|hr|hh|minute|second|month|quarter|dow|doy|period|shift)s?($|[^a-z])|day$|stunde|wochentag`)

func isAlike(a, b int64) bool { return math.Abs(float64(a)-float64(b)) <= math.Abs(float64(b))/4 }

// turns is how the values of a column follow each other.
type turns struct {
	steps, switches, uneven int
	// Of the rows whose name has come before: those that follow the same other name as then, that come after as long, and that miss a round.
	again, foreseen, steady, late int
	names                         map[name]*turn
	hours                         map[int64]bool // by which the values are ahead of the hour of the day
	onOff                         bool
}

// turn is the rows of one name.
type turn struct {
	rows, uneven int
	place        int // of the latest among the steps
	latest       *headRow
	gap          int64
}

func (h *head) turnsOf(c *column) *turns {
	t, round := &turns{names: map[name]*turn{}, hours: map[int64]bool{}, onOff: true}, h.distinct(c)
	rows := slices.Clone(h.rows)
	slices.SortStableFunc(rows, func(a, b headRow) int { return strings.Compare(a.device, b.device) })
	for i := range rows {
		r := &rows[i]
		now, cell := nameIn(&r.Row, c.index), r.Cell(c.index)
		if r.before == nil || now == (name{}) {
			continue
		}
		before, own, v := nameIn(&r.before.Row, c.index), cmp.Or(t.names[now], new(turn)), parse.Float(cell)
		t.steps, t.switches, t.uneven = t.steps+1, t.switches+oneIf(now != before), t.uneven+oneIf(r.uneven)
		if last := own.latest; last != nil && last.device == r.device {
			t.again, t.late = t.again+1, t.late+oneIf(t.steps-own.place >= 2*round)
			t.foreseen += oneIf(now != before && before == nameIn(&last.before.Row, c.index))
			t.steady, own.gap = t.steady+oneIf(own.gap == 0 || isAlike(r.at-last.at, own.gap)), r.at-last.at
		}
		own.rows, own.uneven, own.place, own.latest, t.names[now] = own.rows+1, own.uneven+oneIf(r.uneven), t.steps, r, own
		t.hours[(r.at/int64(time.Hour)%24-int64(math.Mod(v, 24))+48)%24] = true
		t.onOff = t.onOff && (parse.IsNumeric(cell) && (v == 0 || v == 1) || stateWord.MatchString(cell))
	}
	return t
}

// takesTurns reports whether a column of words or whole numbers alternates as devices do: in rounds, or each at a level of its own.
// Readings with fractions never count, and neither does a value that stays, such as the 0 of an idle machine.
func (h *head) takesTurns(c *column) bool {
	if c.fractional {
		return false
	}
	t := h.turnsOf(c)
	names, unsteady := len(t.names), 2*t.uneven > t.steps
	balanced, clocked := true, false // clocked says that some name comes off the others' beat, again and again
	for _, own := range t.names {
		balanced, clocked = balanced && 2*own.rows*names >= t.steps, clocked || own.uneven > 1 && 2*own.uneven > own.rows && (t.steps > 8*names || own.uneven >= own.rows-1)
	}
	switch {
	case 10*t.switches < 3*t.steps || t.again < 2 || 2*names > t.steps || len(t.hours) == 1 && names >= 8: // the last is the hour of the day
		return false
	case 10*t.foreseen < 7*t.again: // the order changes from round to round, or there are none
		return unsteady && balanced && 10*t.switches >= 6*t.steps && t.again >= 20 && 20*t.late < t.again ||
			!t.onOff && 4*names <= t.steps && (unsteady && h.separates(c, 8) || names <= 16 && h.separates(c, 16))
	case t.onOff: // a switch that is logged when it moves alternates too, but keeps no clock
		return c.numbers() > 0 && 10*t.steady >= 8*t.again && (clocked || h.separates(c, 4))
	}
	// A counter and a remark may go round by themselves, but then the rows keep one clock and one level.
	return c.numbers() == 0 && !plainRemark.MatchString(c.name) || clocked || h.separates(c, 4)
}

// separates reports whether some other column, which is no mere function of this one, moves so many times less between the rows of one name.
func (h *head) separates(c *column, times float64) bool {
	const asked = 6
	others := slices.DeleteFunc(slices.Clone(h.values), func(other *column) bool { return other == c || len(other.readings) < 2 })
	others = others[:min(len(others), asked)]
	var across, within [asked]float64
	type owner struct {
		device string
		name
	}
	latest := map[owner]*headRow{}
	for k := range h.rows {
		r := &h.rows[k]
		key := owner{r.device, nameIn(&r.Row, c.index)}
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
