package guess

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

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

// deviceWatch finds a column that may say which series a row is of, and is not stated to. Storing such a table would mix devices for good.
// It keeps the first rows whole, and of the rest only the first few at which each column changes.
type deviceWatch struct {
	*guesser
	all, open []*column // open are those whose changes are still wanted
	latest    map[string]*latestRow
	head      []headRow
}

const (
	firstChanges = 64
	// headCells and latestCells bound the memory of a deviceWatch.
	headCells, latestCells = 1 << 18, 1 << 21
)

// latestRow has the time of a device's latest row, and its latest name in each column.
type latestRow struct {
	when  string
	names []name
}

// name is a cell as text or as a float.
type name struct {
	text string
	bits uint64
}

func nameIn(r *reader.Row, column int) name {
	if v := r.Float(column); !math.IsNaN(v) {
		return name{bits: ^math.Float64bits(v)}
	}
	return name{text: r.Cell(column)}
}

// change is the times of two rows between which a column changes.
type change struct{ from, to string }

func newDeviceWatch(g *guesser, all []*column) *deviceWatch {
	return &deviceWatch{guesser: g, all: all, open: slices.Clone(all), latest: map[string]*latestRow{}}
}

// observe sees a row, after the columns have.
func (w *deviceWatch) observe(r *reader.Row, device []byte, when string) {
	if len(w.head)*(len(w.headings)+4) < headCells {
		w.head = append(w.head, headRow{Row: r.Clone(), device: string(device), when: when})
	}
	last := w.latest[string(device)]
	if last == nil {
		if len(w.latest)*(len(w.headings)+16) > latestCells {
			clear(w.latest)
		}
		last = &latestRow{names: make([]name, len(w.headings))}
		w.latest[string(device)] = last
	}
	w.open = slices.DeleteFunc(w.open, func(c *column) bool {
		now, before := nameIn(r, c.index), last.names[c.index]
		if now == before || now == (name{}) || c.last == parse.Missing && c.fractional {
			return false
		}
		last.names[c.index] = name{strings.Clone(now.text), now.bits}
		if before != (name{}) && len(c.changes) < firstChanges {
			c.changes = append(c.changes, change{last.when, when})
		}
		c.words = c.words || c.last == parse.Text && !stateWord.MatchString(now.text) && !w.times.IsDate(now.text) && !parse.IsClock(now.text)
		return len(c.changes) == firstChanges && (c.words || c.numbers() > 0 || c.times > 0)
	})
	last.when = when
}

// check fails at the likeliest column that may name devices.
func (w *deviceWatch) check() error {
	if w.SkipTagCheck {
		return nil
	}
	head := w.readHead()
	suspects := slices.DeleteFunc(slices.Clone(w.all), func(c *column) bool {
		field := w.declaresTags && w.declared(c.index).Type != "" && !w.isGrouped(c.index)
		return field || len(c.changes) == 0 || c.holdsTimes() && !c.words || slices.Contains(w.zoneColumns, c.index) || w.isAmong(c.index, w.ValueColumns) && c.numbers() > 0
	})
	isHeaded := func(c *column) int { return oneIf(idHeading.MatchString(c.name) || thingHeading.MatchString(c.name)) }
	slices.SortStableFunc(suspects, func(a, b *column) int { return isHeaded(b) - isHeaded(a) })
	if named := slices.DeleteFunc(slices.Clone(suspects), func(c *column) bool { return !w.holdsNames(c, head) }); len(named) > 0 {
		others := make([]int, len(named)-1)
		for i, c := range named[1:] {
			others[i] = c.index
		}
		more := ""
		if len(others) > 0 {
			more = fmt.Sprintf("; the same may go for %.300s", parse.QuoteAll(w.names(others)))
		}
		return w.doubt(named[0], "has several values", more)
	}
	if err := w.checkRepeats(suspects, head); err != nil {
		return err
	}
	for _, c := range suspects {
		switch {
		case calendarHeading.MatchString(c.name) || len(head.values)-oneIf(slices.Contains(head.values, c)) == 0:
		case w.comesInBlocks(c, head):
			return w.doubt(c, "has its values in blocks, each of which starts the time again", "")
		case head.takesTurns(c):
			return w.doubt(c, "has a few values in turn", "")
		}
	}
	return nil
}

func (w *deviceWatch) doubt(c *column, why, more string) error {
	other, draft := "--skip-tag-check if they are one", "--tag-column"
	if slices.Equal(w.Mapping.With(mapping.Value), []int{c.index}) {
		draft = "--value-column"
	}
	if c.numbers() > 0 {
		other = fmt.Sprintf("--value-column %q if it holds readings, or %s", c.name, other)
	} else if len(w.Mapping.With(mapping.Value)) == 1 && strings.EqualFold(w.name(w.Mapping.With(mapping.Value)[0]), "value") {
		other = fmt.Sprintf("--name-column %q if it names the series, or %s", c.name, other)
	}
	return ask.For(draft, c.name, fmt.Errorf("the column %q %s, so the file may hold several devices or sensors: pass --tag-column %[1]q to keep them apart, or %[3]s%s",
		c.name, why, other, more))
}

// holdsNames goes by the heading of a column that varies. Text is taken for names unless its heading or its words say that it
// is a remark or a reading, and whole numbers only if their heading says so.
func (w *deviceWatch) holdsNames(c *column, head *head) bool {
	switch {
	case w.isGrouped(c.index), slices.Contains(w.dividers, c.index):
		return true
	case namesNothing(c.name):
		return false
	case idHeading.MatchString(c.name): // under Id, fractions are a current
		numbersRows := rowHeading.MatchString(c.name) && !c.words && head.distinct(c) >= min(len(head.rows), c.filled())
		return !numbersRows && (!c.fractional || len(c.name) > len("Id")) && c.filled() > 0
	}
	return c.words && !c.fractional && (c.counts[parse.Text] > c.numbers() || thingHeading.MatchString(c.name))
}

// comesInBlocks reports whether a column changes where the time fails to run on, in a file whose time mostly does.
func (w *deviceWatch) comesInBlocks(c *column, head *head) bool {
	restarts := 0
	for _, change := range c.changes {
		from, _ := w.instant(change.from)
		to, _ := w.instant(change.to)
		restarts += oneIf(cmp.Compare(to, from) != head.direction)
	}
	return head.direction != 0 && 2*restarts >= len(c.changes) && c.filled() > 2*(restarts+1) && (!c.fractional || restarts == len(c.changes))
}

// instant reads a time as if its clock had never changed.
func (w *deviceWatch) instant(when string) (int64, error) {
	plain := *w.times
	plain.Zone, plain.SpanStart, plain.DateOrder = mapping.Zone{}, true, cmp.Or(plain.DateOrder, mapping.DayFirst)
	return (&mapping.Clock{Time: &plain}).Instant(when, nil)
}
