package importer

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxWatchedCells bounds the memory of a nameWatch.
const maxWatchedCells = 1 << 22

const thingsNamed = `device|asset|machine|sensor|site|tag|var|variable|entity|channel|point|signal|metric|parameter|meter|series|item|node`

var (
	// idHeading matches headings under which even whole numbers are names.
	idHeading = regexp.MustCompile(`(?i:^((wind[ _-]?)?(turbine|wtg|station)|` +
		`(wind[ _-]?)?(turbine|wtg|station|unit|` + thingsNamed + `)[ _.-]?(id|name|no|nr|number|index|key|path))$|(^|[ _.-])id$)|[a-z]I[dD]$`)
	// rowHeading matches those of them that may number the rows.
	rowHeading = regexp.MustCompile(`(?i)^((row|record|entry|event|reading|measurement|sample|log|data|message|object)?[ _.-]?id)$`)
	// remarkHeading matches headings that say something about a row, unless thingHeading does too, as in "weather station".
	remarkHeading = regexp.MustCompile(`(?i)status|state|quality|valid|flag|.attribute|note|comment|remark|bemerkung|message|error|fault|alarm|` +
		`mode$|condition|weather|summary|direction|day$|month$|shift`)
	thingHeading = regexp.MustCompile(`(?i)(turbine|station|name|location|` + thingsNamed + `)$`)
	// readingHeading matches headings that say that the cells are what was measured, unless labelHeading does too.
	readingHeading = regexp.MustCompile(`(?i)value$`)
	labelHeading   = regexp.MustCompile(`(?i)(tag|label|key|id|name|index|dimension|attribute|category|group)[ _.-]?value$`)
	// stateWord matches cells that name no series.
	stateWord = regexp.MustCompile(`(?i)^(on|off|ok|good|bad|uncertain|yes|no|y|n|open|closed|running|stopped|fault|error)$`)
)

// namesNothing reports whether a heading says that its column holds remarks or readings.
func namesNothing(heading string) bool {
	remark := remarkHeading.MatchString(heading) && !thingHeading.MatchString(heading)
	reading := readingHeading.MatchString(heading) && !labelHeading.MatchString(heading)
	return remark || reading
}

// nameWatch finds the columns that may say which series a row is of, but are not tags.
//
// Nothing in the rows tells a name from a remark: names may come in turn, in blocks, or once each. So a column of text
// that varies within a device is taken for names, unless its heading or its words say that it is a remark or a reading.
type nameWatch struct {
	table   *table
	times   *timeline
	columns []*watched
	devices map[string][]uint64 // the hash of the last name in each column
	key     []byte

	anyData       bool
	caption, amid example // the first caption below some data, and the same once more data follows
}

type watched struct {
	*column
	ids            bool // whole numbers count
	varies, recurs bool
	names          bool            // it has text that is no state and no time
	seen           map[uint64]bool // only if it may number the rows
}

func newNameWatch(t *table, columns []*column, times *timeline) *nameWatch {
	w := &nameWatch{table: t, times: times, devices: map[string][]uint64{}}
	for _, c := range columns {
		one := &watched{column: c, ids: idHeading.MatchString(c.name)}
		if rowHeading.MatchString(c.name) {
			one.seen = map[uint64]bool{}
		}
		if !t.isBookkeeping(c.name) && !namesNothing(c.name) {
			w.columns = append(w.columns, one)
		}
	}
	return w
}

// observeUntimed looks for a caption: a row of one text that is no comment and no title, as a name merged across a sheet is.
func (w *nameWatch) observeUntimed(r *row) {
	texts := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
	if !w.anyData || len(texts) != 1 || texts[0][0] == '#' || startsWithDigit(texts[0]) {
		return
	}
	if !slices.ContainsFunc(w.table.above, func(title row) bool { return slices.Contains(title.cells, texts[0]) }) {
		w.caption.keepFirst(r.line, texts[0])
	}
}

// observe sees a row, after the columns have.
func (w *nameWatch) observe(r *row) {
	w.anyData, w.amid = true, w.caption
	var last []uint64
	for i, c := range w.columns {
		if c.last != text && (c.last != whole || !c.ids) {
			continue
		}
		if last == nil {
			last = w.lastOf(r)
		}
		cell := r.cell(c.index)
		hash := xxhash.Sum64String(cell)
		c.recurs = c.recurs || c.seen[hash]
		if c.seen != nil && len(c.seen) < maxWatchedCells/64 {
			c.seen[hash] = true
		}
		if hash != last[i] {
			c.varies = c.varies || last[i] != 0
			c.names = c.names || c.last == text && !stateWord.MatchString(cell) && !w.times.isDate(cell) && !isClock(cell)
			last[i] = hash
		}
	}
}

func (w *nameWatch) lastOf(r *row) []uint64 {
	w.key = w.table.appendDevice(w.key[:0], r)
	last := w.devices[string(w.key)]
	if last == nil {
		if len(w.devices)*(len(w.columns)+16) > maxWatchedCells {
			clear(w.devices)
		}
		last = make([]uint64, len(w.columns))
		w.devices[string(w.key)] = last
	}
	return last
}

func (c *watched) mayName() bool {
	switch {
	case !c.varies || !c.couldBeName():
		return false
	case c.ids:
		return c.names || c.recurs || c.seen == nil
	}
	return c.names && (c.counts[text] > c.numbers() || thingHeading.MatchString(c.name))
}

func (w *nameWatch) check() error {
	if w.amid.line > 0 && len(w.table.tags) == 0 {
		return fmt.Errorf("%s %d has only %.60q, between rows of data, so the file may hold several devices: give each a file of its own or "+
			"name them in a column, or pass --skip-tag-check if they are one", w.times.place, w.amid.line, w.amid.text)
	}
	var found []string
	for _, c := range w.columns {
		if c.mayName() {
			found = append(found, c.name)
		}
	}
	if len(found) == 0 {
		return nil
	}
	// The likeliest goes first.
	if at := slices.IndexFunc(found, func(name string) bool { return idHeading.MatchString(name) || thingHeading.MatchString(name) }); at > 0 {
		found[0], found[at] = found[at], found[0]
	}
	others := ""
	if len(found) > 1 {
		others = fmt.Sprintf("; the same may go for %.300s", quoteAll(found[1:]))
	}
	return fmt.Errorf("the column %q has several values, so the file may hold several devices or sensors: "+tagAdvice+"%[2]s", found[0], others)
}

// tagAdvice follows a message whose first argument is the column's name.
const tagAdvice = "pass --tag-column %[1]q to keep them apart, or --skip-tag-check if they are one"

// couldBeName reports whether the column holds only text and whole numbers.
func (c *column) couldBeName() bool { return c.numbers() == c.counts[whole] }
