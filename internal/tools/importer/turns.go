package importer

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxTurnNames bounds the names that a turnWatch follows in all its columns, and maxTurnRows the rows in which it does.
	maxTurnNames, maxTurnRows = 1 << 17, 1 << 17
	// witnesses is how many columns of values are asked whether a column tells their series apart.
	witnesses = 6
)

// calendarHeading matches the headings of columns that recur with the clock.
var calendarHeading = regexp.MustCompile(`(?i)(^|[^a-z])(hour|hr|hh|minute|second|month|quarter|dow|doy|period|shift)s?($|[^a-z])|day$|stunde|wochentag`)

// turnWatch tells by what a column holds whether it may name devices, whatever its heading. Devices come in turn, each on a clock or at
// a level of its own, or in blocks between which the time starts again. A reading does neither, unless by chance.
type turnWatch struct {
	columns []*turning
	values  []*column // the witnesses
	devices map[string]*latestRow
	most    int // names of each column

	rows, steps, uneven int
	directed            [2]int // the steps forward and back
	now                 [witnesses]float64
}

// latestRow is the latest row of one set of tags.
type latestRow struct {
	seed     uint64
	at, step int64
	names    []uint64
	values   [witnesses]float64
}

// turning is the evidence on one column.
type turning struct {
	*column
	names      map[uint64]*lastTurn // nil once there are too many
	changes    [2]int               // with a step forward and back
	switches   int                  // in the rows that are followed
	gaps       int                  // between two turns of a name that has had two before
	even       int                  // those that are as long as the one before
	hoursAhead float64              // of UTC, if it holds the hour of the day, or else NaN
	notState   bool                 // it holds more than on and off

	// How far each witness moves from the row before, and from the last row with the same name.
	across, within [witnesses]float64
}

type lastTurn struct {
	at, gap int64
	values  [witnesses]float64
}

// newTurnWatch returns nil if no column varies beside another that holds values.
func newTurnWatch(t *table, all []*column, opts *Options) *turnWatch {
	w := &turnWatch{devices: map[string]*latestRow{}}
	numeric := slices.DeleteFunc(slices.Clone(all), func(c *column) bool { return c.numbers() == 0 || t.isBookkeeping(c.name) })
	for _, c := range all {
		others := len(numeric) - oneIf(slices.Contains(numeric, c))
		if c.cells.varies && others > 0 && !c.holdsTimes() && !t.namesTables(c.name) && !t.isAmong(c.index, opts.ValueColumns) &&
			!calendarHeading.MatchString(c.name) && !slices.Contains(t.zoneColumns, c.index) {
			w.columns = append(w.columns, &turning{column: c, names: map[uint64]*lastTurn{}})
		}
	}
	if w.columns == nil {
		return nil
	}
	w.values = slices.DeleteFunc(numeric, func(c *column) bool { return !c.values.varies })
	w.values = w.values[:min(len(w.values), witnesses)]
	w.most = min(max(maxTurnNames/len(w.columns), 64), 2048)
	return w
}

func isAlike(a, b int64) bool { return math.Abs(float64(a)-float64(b)) <= math.Abs(float64(b))/4 }

func (w *turnWatch) observe(r *row, device []byte, at int64) {
	last, known := w.devices[string(device)]
	if !known {
		if len(w.devices)*(len(w.columns)+16) > maxWatchedCells {
			return
		}
		last = &latestRow{seed: xxhash.Sum64(device), at: at, names: make([]uint64, len(w.columns))}
		w.devices[string(device)] = last
	}
	step, followed := at-last.at, w.rows < maxTurnRows
	back := oneIf(step < 0)
	w.directed[back] += oneIf(known)
	if followed {
		w.rows, w.steps = w.rows+1, w.steps+oneIf(known)
		w.uneven += oneIf(last.step != 0 && !isAlike(step, last.step))
		for i, c := range w.values {
			w.now[i] = c.valueIn(r)
		}
	}
	for i, c := range w.columns {
		name := c.hashIn(r)
		if name == 0 {
			continue
		}
		changed := last.names[i] != 0 && name != last.names[i]
		c.changes[back] += oneIf(changed)
		last.names[i] = name
		if followed && c.names != nil {
			c.switches += oneIf(changed)
			w.follow(c, r, name^last.seed, at, last)
		}
	}
	last.at, last.step, last.values = at, step, w.now
}

// follow compares a row with the last one of the same name.
func (w *turnWatch) follow(c *turning, r *row, name uint64, at int64, before *latestRow) {
	turn := c.names[name]
	if turn == nil {
		v := c.valueIn(r)
		c.notState = c.notState || v != 0 && v != 1 && !stateWord.MatchString(r.cell(c.index))
		if ahead := math.Mod(v+48-float64(at/int64(time.Hour)%24), 24); len(c.names) == 0 {
			c.hoursAhead = ahead
		} else if ahead != c.hoursAhead {
			c.hoursAhead = math.NaN()
		}
		c.names[name] = &lastTurn{at: at, values: w.now}
		if len(c.names) > w.most {
			c.names = nil
		}
		return
	}
	if turn.gap != 0 {
		c.gaps++
		// A name keeps its clock if it comes within half a turn of when it is due.
		late, turns := math.Abs(float64(at-turn.at-turn.gap)), max(len(c.names)/len(w.devices), 2)
		c.even += oneIf(late == 0 || c.couldBeName() && late*float64(2*turns) <= math.Abs(float64(turn.gap)))
	}
	for i := range w.values {
		if across, within := math.Abs(w.now[i]-before.values[i]), math.Abs(w.now[i]-turn.values[i]); !math.IsNaN(across + within) {
			c.across[i], c.within[i] = c.across[i]+across, c.within[i]+within
		}
	}
	*turn = lastTurn{at, at - turn.at, w.now}
}

// separates reports whether some other column, which is no mere function of this one, is so many times smoother within its names.
func (w *turnWatch) separates(c *turning, times float64) bool {
	for i, witness := range w.values {
		if witness != c.column && c.within[i] > 0 && c.across[i] >= times*c.within[i] {
			return true
		}
	}
	return false
}

func (w *turnWatch) comesInTurn(c *turning) bool {
	if c.names == nil || c.gaps < 2 || 2*len(c.names) > w.rows || 10*c.switches < 3*w.steps {
		return false
	}
	if !math.IsNaN(c.hoursAhead) && len(c.names) >= 8*len(w.devices) {
		return false
	}
	if 10*c.even < 7*c.gaps { // no name keeps a clock
		return c.notState && c.couldBeName() && 4*len(c.names) <= w.rows &&
			(2*w.uneven > w.steps && w.separates(c, 8) || len(c.names) <= 16*len(w.devices) && w.separates(c, 16))
	}
	rounds := w.rows * len(w.devices) / len(c.names)
	words := c.numbers() == 0 && c.notState && !plainRemark.MatchString(c.name)
	return words || w.uneven > 1 && 2*w.uneven >= rounds || c.couldBeName() && w.separates(c, 4)
}

// comesInBlocks reports whether a column changes where the time turns back, and hardly anywhere else.
func (w *turnWatch) comesInBlocks(c *turning) bool {
	rare := oneIf(w.directed[1] <= w.directed[0])
	turns, there, elsewhere := w.directed[rare], c.changes[rare], c.changes[1-rare]
	return there > 0 && 2*there >= turns && 4*elsewhere < there && w.directed[1-rare] >= 2*(turns+1) && c.filled() > (turns+1)*2
}

func (w *turnWatch) check() error {
	for _, c := range w.columns {
		how := "in turn"
		if w.comesInBlocks(c) {
			how = "in blocks, each of which starts the time again"
		} else if !w.comesInTurn(c) {
			continue
		}
		return fmt.Errorf("the column %q has a few values %[2]s, so the file may hold several devices or sensors: "+tagAdvice, c.name, how)
	}
	return nil
}
