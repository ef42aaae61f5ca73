package importer

import (
	"fmt"
	"maps"
	"math"

	"github.com/cespare/xxhash/v2"
)

// maxSampledCells bounds the memory of a repeats.
const maxSampledCells = 1 << 18

// repeats finds tables that hold several devices but were not told which column names them. Storing one
// would mix the devices in one series for good.
//
// It follows a sample of the times, chosen by hash so that a time is either always in it or never. That
// works on a file of any size, whether the devices alternate or follow one another.
type repeats struct {
	table *table
	limit uint64 // a time is in the sample if its hash is at most this
	times map[uint64]*sampledTime
	key   []byte
}

// sampledTime is the rows of one device at one time.
type sampledTime struct {
	line, againLine int
	cells           []uint64 // hashes of the first row's values
	differing       int      // later rows that differ from the first
	differs         []int    // how many of those do so in each column
}

func newRepeats(t *table) *repeats {
	return &repeats{table: t, limit: math.MaxUint64, times: map[uint64]*sampledTime{}}
}

func (p *repeats) observe(r *row, when string) {
	p.key = p.table.appendDevice(append(append(p.key[:0], when...), 0xff), r)
	hash := xxhash.Sum64(p.key)
	if hash > p.limit {
		return
	}
	cells := make([]uint64, len(p.table.values))
	for i, c := range p.table.values {
		cells[i] = xxhash.Sum64String(r.cell(c))
		if r.floats != nil {
			cells[i] ^= math.Float64bits(r.floats[c])
		}
	}
	if seen := p.times[hash]; seen != nil {
		seen.compare(cells, r.line)
		return
	}
	p.times[hash] = &sampledTime{line: r.line, cells: cells}
	if len(p.times) > max(maxSampledCells/(len(cells)+16), 64) {
		p.limit /= 2
		maps.DeleteFunc(p.times, func(hash uint64, _ *sampledTime) bool { return hash > p.limit })
	}
}

func (s *sampledTime) compare(cells []uint64, line int) {
	differs := false
	for i := range cells {
		if cells[i] == s.cells[i] {
			continue
		}
		if s.differs == nil {
			s.differs, s.againLine = make([]int, len(cells)), line
		}
		s.differs[i]++
		differs = true
	}
	if differs {
		s.differing++
	}
}

// check returns an error if some column seems to name devices.
func (p *repeats) check(columns []*column, times *timeline) error {
	differing := 0
	var first *sampledTime
	for _, s := range p.times {
		differing += s.differing
		if s.differing > 0 && (first == nil || s.againLine < first.againLine) {
			first = s
		}
	}
	// Two devices repeat every time. A clock that was set back repeats a few, and those are conflicts.
	common := 3*differing > len(p.times)
	var best *column
	mostDiffers := 0
	for i, c := range columns {
		differs, distinct := 0, map[uint64]bool{}
		for _, s := range p.times {
			distinct[s.cells[i]] = true
			if s.differs != nil {
				differs += s.differs[i]
			}
		}
		explains := common && 2*differs >= differing || c.numbers() == 0 && differs == differing && differs >= 3
		// Numbers with fractions, such as heights, count only if they tell all such rows apart and no other column does.
		if !c.couldBeName() {
			explains, differs = explains && differs == differing && differs >= 3 && 4*len(distinct) <= len(p.times), 1
		}
		if explains && differs > mostDiffers && len(distinct) <= (len(p.times)+1)/2 {
			best, mostDiffers = c, differs
		}
	}
	days := !times.anyClock && (times.epoch == "" || times.epoch == excel)
	switch {
	case best != nil:
		clock := ""
		if days && best.numbers() > 0 {
			clock = "; if it is the time of day, name the date's columns and then it with a --time-column each"
		}
		return fmt.Errorf("%[2]ss %d and %d have the same time, as others do, and %[1]q tells such rows apart, so the file seems to hold "+
			"several devices: "+tagAdvice+"%[5]s", best.name, times.place, first.line, first.againLine, clock)
	case common && days:
		return fmt.Errorf("%ss %d and %d have the same date and no time of day, as others do: name the date and the time of day "+
			"with a --time-column each, or a device with --tag-column, or pass --skip-tag-check to keep each date's first row", times.place, first.line, first.againLine)
	}
	return nil
}
