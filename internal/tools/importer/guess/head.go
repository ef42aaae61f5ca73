package guess

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// head is the first rows of a table in the order of their times, once those can be read.
type head struct {
	rows      []headRow
	values    []*column // that have numbers
	direction int       // 1 or -1 if most steps of the time in the file are of that sign
}

type headRow struct {
	reader.Row
	device, when string
	at, step     int64
	uneven       bool     // its step is unlike the one before
	before       *headRow // of the same device
}

func (w *deviceWatch) readHead() *head {
	h := &head{values: slices.DeleteFunc(slices.Clone(w.all), func(c *column) bool { return c.numbers() == 0 || w.columns[c.index].Role != mapping.Value })}
	latest, steps := map[string]*headRow{}, map[int]int{}
	for i := range w.head {
		r := &w.head[i]
		var err error
		if r.at, err = w.instant(r.when); err == nil {
			if last := latest[r.device]; last != nil {
				steps[cmp.Compare(r.at, last.at)]++
			}
			h.rows, latest[r.device] = append(h.rows, *r), r
		}
	}
	for _, sign := range []int{1, -1} {
		if steps[sign] >= 4*max(steps[0]+steps[-sign], 1) {
			h.direction = sign
		}
	}
	slices.SortStableFunc(h.rows, func(a, b headRow) int { return cmp.Compare(a.at, b.at) })
	clear(latest)
	for i := range h.rows {
		r := &h.rows[i]
		if r.before, latest[r.device] = latest[r.device], r; r.before != nil {
			r.step = r.at - r.before.at
			r.uneven = r.before.step > 0 && !isAlike(r.step, r.before.step)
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
