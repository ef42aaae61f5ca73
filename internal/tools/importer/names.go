package importer

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A nameWatch follows this many devices, and remembers this many values of a column.
const maxWatched = 4096

const thingsNamed = `device|asset|machine|sensor|site|tag|var|variable|entity|channel|point|signal|metric|parameter|meter|series|item|node`

var (
	// idHeading matches headings that name a series whatever the cells hold, and nameHeading those that do if they hold text.
	idHeading = regexp.MustCompile(`(?i)^((wind[ _-]?)?(turbine|wtg|station)|` +
		`(wind[ _-]?)?(turbine|wtg|station|unit|` + thingsNamed + `)[ _.-]?(id|name|no|nr|number|index|key|path))$`)
	nameHeading = regexp.MustCompile(`(?i)^_?(` + thingsNamed + `|name|tags|path|topic|key|field|measurement|host|location)$`)
	// anyIDHeading matches those that may also number the rows.
	anyIDHeading = regexp.MustCompile(`(?i:(^|[ _.-])id)$|[a-z]I[dD]$`)
	// remarkHeading matches those that say something about a row.
	remarkHeading = regexp.MustCompile(`(?i)status|state|quality|valid|flag|attribute|note|comment|remark|bemerkung|message|error|fault|alarm|` +
		`mode$|condition|weather|summary|direction|day$|month$|shift`)
)

// nameWatch finds a column that says which series a row is of, but is not a tag, where no two rows share a time.
//
// The heading may give it away. Otherwise the clock does: a remark on one series changes now and then while the
// times keep their step, but a name changes with nearly every row, or where the step breaks.
type nameWatch struct {
	table   *table
	columns []*watched
	devices map[string]*lastRow
	key     []byte
	steps   int // rows that follow another of their device
}

type watched struct {
	*column
	changes, offBeat, blanks int
	seen                     map[uint64]bool
	recurs                   bool
}

type lastRow struct {
	at, step float64
	cells    []uint64 // hashes
}

func newNameWatch(t *table, columns []*column, times *timeline) *nameWatch {
	w := &nameWatch{table: t, devices: map[string]*lastRow{}}
	for _, c := range columns {
		words := t.sample.count(c.index, func(cell string) bool {
			f, _ := classify(cell)
			return f == text && !times.isDate(cell) && !isClock(cell)
		})
		named := idHeading.MatchString(c.name) || nameHeading.MatchString(c.name)
		if named || (2*words > len(t.sample) || anyIDHeading.MatchString(c.name)) && !remarkHeading.MatchString(c.name) {
			w.columns = append(w.columns, &watched{column: c, seen: map[uint64]bool{}})
		}
	}
	return w
}

// observe sees a row, whose time is at on any scale.
func (w *nameWatch) observe(r *row, at float64) {
	if len(w.columns) == 0 {
		return
	}
	w.key = w.table.appendDevice(w.key[:0], r)
	last, follows := w.devices[string(w.key)]
	if !follows {
		if len(w.devices) == maxWatched {
			return
		}
		last = &lastRow{at: math.NaN(), cells: make([]uint64, len(w.columns))}
		w.devices[string(w.key)] = last
	}
	step := at - last.at
	offBeat := math.Abs(step-last.step) > math.Abs(step)/20 // false until two steps are known
	last.at, last.step, w.steps = at, step, w.steps+oneIf(follows)
	for i, c := range w.columns {
		cell := r.cell(c.index)
		if cell == "" {
			c.blanks++
			continue
		}
		hash := xxhash.Sum64String(cell)
		if last.cells[i] != 0 && hash != last.cells[i] {
			c.changes, c.offBeat = c.changes+1, c.offBeat+oneIf(offBeat)
		}
		last.cells[i] = hash
		c.recurs = c.recurs || c.seen[hash]
		if !c.recurs && len(c.seen) < maxWatched {
			c.seen[hash] = true
		}
	}
}

func (w *nameWatch) check() error {
	at := slices.IndexFunc(w.columns, func(c *watched) bool {
		switch {
		case c.changes == 0 || !c.couldBeName():
			return false
		case idHeading.MatchString(c.name), nameHeading.MatchString(c.name) && c.counts[text] > 0:
			return true
		case anyIDHeading.MatchString(c.name):
			return c.recurs
		}
		return c.counts[text] > c.numbers() && c.recurs && 10*c.blanks <= w.steps && (2*c.offBeat >= c.changes || 10*c.changes >= 9*w.steps)
	})
	if at < 0 {
		return nil
	}
	return fmt.Errorf("the column %q has several values, so the file seems to hold several devices or sensors: "+tagAdvice, w.columns[at].name)
}

// tagAdvice follows a message whose first argument is the column's name.
const tagAdvice = "pass --tag-column %[1]q to keep them apart, or --skip-tag-check if they are one"

// couldBeName reports whether the column holds only text and whole numbers.
func (c *column) couldBeName() bool { return c.numbers() == c.counts[whole] }
