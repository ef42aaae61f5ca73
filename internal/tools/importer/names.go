package importer

import (
	"fmt"
	"regexp"
	"slices"
)

// maxWatchedCells bounds the memory of a nameWatch.
const maxWatchedCells = 1 << 22

const thingsNamed = `device|asset|machine|sensor|site|tag|var|variable|entity|channel|point|signal|metric|parameter|meter|series|item|node`

var (
	// idHeading matches headings under which even whole numbers are names.
	idHeading = regexp.MustCompile(`(?i:^((wind[ _-]?)?(turbine|wtg|station)|device|asset|machine|site|node|inverter|logger|serial|` +
		`(wind[ _-]?)?(turbine|wtg|station|unit|inverter|logger|serial|` + thingsNamed + `)[ _.-]?(id|name|no|nr|num|number|index|key|path|#)\.?)$|` +
		`(^|[ _.-])id$)|[a-z]I[dD]$`)
	// rowHeading matches those of them that may number the rows.
	rowHeading = regexp.MustCompile(`(?i)^((row|record|entry|event|reading|measurement|sample|log|data|message|object)?[ _.-]?id)$`)
	// remarkHeading matches headings that say something about a row, unless thingHeading does too, as in "weather station".
	remarkHeading = regexp.MustCompile(`(?i)status|state|quality|valid|flag|.attribute|note|comment|remark|bemerkung|message|error|fault|alarm|` +
		`mode$|condition|weather|summary|direction|day$|month$|shift`)
	// plainRemark matches those of them that can mean little else, and noteHeading those of free text.
	plainRemark  = regexp.MustCompile(`(?i)status|quality|flag|value$|` + noteHeading.String())
	noteHeading  = regexp.MustCompile(`(?i)(^|[^a-z])(note|comment|remark|bemerkung|kommentar|message|description)(s|en)?$`)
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
// Names may come in turn, in blocks, or once each. So a column of text that varies within a device is taken for names, unless
// its heading or its words say that it is a remark or a reading. A turnWatch looks at those, and at numbers under any heading.
type nameWatch struct {
	times   *timeline
	columns []*watched
	devices map[string][]lastName // in each column
}

// lastName holds the hashes of a device's last name, and of its last cell that was not empty.
type lastName struct{ name, word uint64 }

type watched struct {
	*column
	ids            bool // numbers count
	cleared        bool // by its heading or by a flag
	varies, recurs bool
	wordsVary      bool            // also those that mean no value among numbers, such as NA
	names          bool            // it has text that is no state and no time
	seen           map[uint64]bool // only if it may number the rows
}

func newNameWatch(t *table, columns []*column, times *timeline, opts *Options) *nameWatch {
	w := &nameWatch{times: times, devices: map[string][]lastName{}}
	for _, c := range columns {
		one := &watched{column: c, ids: idHeading.MatchString(c.name) && !t.isAmong(c.index, opts.ValueColumns)}
		// InfluxDB's query CSV says which columns tell its series apart.
		grouped := slices.ContainsFunc(t.above, func(r row) bool { return r.cell(0) == annotations[0] && r.cell(c.index) == "true" })
		one.ids, one.cleared = one.ids || grouped, namesNothing(c.name) && !grouped
		if rowHeading.MatchString(c.name) {
			one.seen = map[uint64]bool{}
		}
		if !t.namesTables(c.name) && !slices.Contains(t.zoneColumns, c.index) {
			w.columns = append(w.columns, one)
		}
	}
	return w
}

// observe sees a row, after the columns have.
func (w *nameWatch) observe(r *row, device []byte) {
	var last []lastName
	for i, c := range w.columns {
		cell := r.cell(c.index)
		noValue := c.last == missing && cell != "" && c.numbers() == 0
		if c.last != text && (c.last < whole || !c.ids) && !noValue {
			continue
		}
		if last == nil {
			last = w.lastOf(device)
		}
		hash := c.hashIn(r)
		c.wordsVary, last[i].word = c.wordsVary || last[i].word != 0 && last[i].word != hash, hash
		if noValue {
			continue
		}
		c.recurs = c.recurs || c.seen[hash]
		if c.seen != nil && len(c.seen) < maxWatchedCells/64 {
			c.seen[hash] = true
		}
		if hash != last[i].name {
			c.varies = c.varies || last[i].name != 0
			c.names = c.names || c.last == text && !stateWord.MatchString(cell) && !w.times.isDate(cell) && !isClock(cell)
			last[i].name = hash
		}
	}
}

func (w *nameWatch) lastOf(device []byte) []lastName {
	last := w.devices[string(device)]
	if last == nil {
		if len(w.devices)*(len(w.columns)+16) > maxWatchedCells {
			clear(w.devices)
		}
		last = make([]lastName, len(w.columns))
		w.devices[string(device)] = last
	}
	return last
}

func (c *watched) mayName() bool {
	varies := c.varies || c.wordsVary && c.numbers() == 0 && c.names
	switch {
	case !varies || c.cleared || c.holdsTimes() && !c.names:
		return false
	case c.ids: // under Id, fractions are a current
		return (c.names || c.recurs || c.seen == nil) && (c.couldBeName() || len(c.name) > len("Id"))
	}
	return c.names && c.couldBeName() && (c.counts[text] > c.numbers() || thingHeading.MatchString(c.name))
}

// variesWithinDevice reports whether a column's text changes between rows with the same tags.
func (w *nameWatch) variesWithinDevice(of *column) bool {
	return slices.ContainsFunc(w.columns, func(c *watched) bool { return c.column == of && (c.varies || of.numbers() > 0) })
}

func (w *nameWatch) check() error {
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
