package importer

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// dateOrClock matches a date or a time of day within a text, but no offset from UTC.
	dateOrClock = regexp.MustCompile(`(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d)([T ]+` + clockText + `)?|(^|[^-+\d:])` + clockText)
	// sumWord matches what heads a row that sums up others.
	sumWord = regexp.MustCompile(`(?i)total|^(sum|summe|somme|suma|gesamt|mean|average|avg|mittel(wert)?|min(imum)?|max(imum)?|count|nat)\b`)
	// longNumber matches a count that may be a time, and thingFirst a remark that starts by naming a device.
	longNumber = regexp.MustCompile(`\d{8}`)
	thingFirst = regexp.MustCompile(`(?i)^\W*(turbine|wtg|station|logger|unit|device|asset|machine|sensor|site|meter)\W+\pL*\d`)
	anyYear    = regexp.MustCompile(`\b(19|20)\d\d\b`)
	digits     = regexp.MustCompile(`\d+`)
)

const clockText = `\d\d?:\d\d(:\d\d([.,]\d+)?)?`

func filledCells(r *row) []string {
	return slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
}

// gist returns what a row says, less what differs between two downloads from one device: its dates, and a logger's program.
func gist(r *row) string {
	cells := slices.Clone(r.cells)
	if len(cells) > 0 {
		cells[0] = strings.Trim(cells[0], "\ufeff\"")
	}
	if len(cells) >= 8 && cells[0] == "TOA5" {
		clear(cells[4:7])
	}
	return strings.TrimRight(dateOrClock.ReplaceAllString(strings.Join(cells, "\t"), ""), "\t")
}

// subject returns what a title or a setting is about: its words up to the value.
func subject(r *row) string {
	text := strings.TrimLeft(gist(r), "#\t ")
	if end := strings.IndexAny(text, ":=\t"); end >= 0 {
		text = text[:end]
	}
	return strings.ToLower(strings.TrimSpace(digits.ReplaceAllString(text, "")))
}

func isComment(r *row) bool { return strings.HasPrefix(r.cell(0), "#") }

// repeatsTop reports whether a row below the first data says what one above it did, as in files that were joined.
func (t *table) repeatsTop(r *row) bool {
	if t.gists == nil {
		t.gists = map[string]bool{}
		for i := range t.above {
			t.gists[gist(&t.above[i])] = true
		}
	}
	return len(t.above) > 0 && r.line > t.above[len(t.above)-1].line && t.gists[gist(r)]
}

// strayValues counts the values in a row that cannot be stored. One that holds none, such as a comment or a footer, is not data.
func (t *table) strayValues(r *row, valueColumns []int) (n int) {
	timed := hasDigit(t.time.text(r))
	for _, c := range valueColumns {
		f, _ := classify(r.cell(c))
		if f.numeric() || timed && (f == dressed || startsWithDigit(r.cell(c))) || r.floats != nil && !math.IsNaN(r.floats[c]) {
			n++
		}
	}
	if n == 0 && len(r.cells) != len(t.headings) && (startsWithDigit(r.cell(0)) || startsWithDigit(t.time.text(r))) ||
		n == 0 && (t.isUnsplit(r) || slices.ContainsFunc(r.cells, isGibberish)) {
		return 1
	}
	return n
}

// isGibberish reports whether a cell is nothing that a person wrote, and so may hide any number of rows.
// Control characters at its ends are padding.
func isGibberish(cell string) bool {
	const longestWord = 2048
	unprintable := func(c rune) bool { return !unicode.IsGraphic(c) && !unicode.IsSpace(c) && !unicode.Is(unicode.Cf, c) }
	return strings.ContainsFunc(strings.TrimFunc(cell, unicode.IsControl), unprintable) || len(cell) > longestWord && !strings.Contains(cell, " ")
}

// isUnsplit reports whether a row is one of data with another delimiter than the file's, or one that is quoted whole.
func (t *table) isUnsplit(r *row) bool {
	if isComment(r) {
		return false
	}
	line := strings.Join(r.cells, "\t")
	pieces := splitAnyhow(line)
	if len(pieces) < 2 {
		pieces = strings.Fields(line)
		if len(pieces) > len(t.headings)+2 || !dateOrClock.MatchString(line) && !longNumber.MatchString(line) {
			return false
		}
	}
	numbers, timed := 0, dateOrClock.MatchString(line)
	for _, piece := range pieces {
		numbers += oneIf(isNumeric(strings.TrimSpace(piece)))
	}
	return numbers > 1 && len(pieces) >= len(t.headings) || numbers > 0 && (timed || len(pieces) > len(filledCells(r)) && len(pieces) == len(t.headings))
}

func splitAnyhow(line string) []string {
	return strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(`;,|"`+"\t", c) })
}

// breakWatch accounts for the rows without a time that stand between rows of data. Unless one repeats the top of the file, is a plain
// comment, or is a row of data gone wrong, it may say that the rows after it are of another device, or in other columns.
type breakWatch struct {
	table    *table
	subjects map[string]bool // of the titles and settings
	// commented says that the top has comments, and captioned that one stands below the headings.
	commented, captioned bool

	anyData bool
	run     run     // the rows since the last data
	doubt   example // the first row that data follows and that is not accounted for
	zones   []zoneStatement
}

type run struct {
	headedAgain                bool
	unknown, comment, headings example
}

func newBreakWatch(t *table) *breakWatch {
	w := &breakWatch{table: t, subjects: map[string]bool{}}
	for i := range t.above {
		if r := &t.above[i]; r.line != t.headingLine && subject(r) != "" && !slices.Contains(annotations, r.cell(0)) {
			w.subjects[subject(r)] = true
			w.commented = w.commented || isComment(r)
			w.captioned = w.captioned || isComment(r) && r.line > t.headingLine
		}
	}
	return w
}

func (w *breakWatch) observeUntimed(r *row) error {
	t, filled := w.table, filledCells(r)
	w.run.headedAgain = w.run.headedAgain || r.headings
	if !w.anyData || len(filled) == 0 || t.repeatsTop(r) {
		return nil
	}
	about, text := subject(r), strings.Join(filled, ", ")
	if !w.subjects[about] && !w.reordersHeadings(filled) && w.isBadData(r, filled) {
		return nil
	}
	if heading := t.headings[t.time[0].column]; heading != "" && slices.Contains(r.cells, heading) {
		return anotherTable(r.line)
	}
	if !w.subjects[about] && !zoneSetting.MatchString(about) && w.mayBeHeadings(r, filled) || w.reordersHeadings(filled) {
		w.run.headings.keepFirst(r.line, text)
		return nil
	}
	stated := titleZones(sample{*r})
	if len(w.zones) < topRows {
		for _, s := range stated {
			s.weak, s.below = true, true
			w.zones = append(w.zones, s)
		}
	}
	switch {
	case len(stated) > 0 && zoneSetting.MatchString(about):
	case !isComment(r), w.captioned, w.subjects[about], thingFirst.MatchString(text), thingHeading.MatchString(about), idHeading.MatchString(about):
		w.run.unknown.keepFirst(r.line, text)
	case w.commented:
		w.run.comment.keepFirst(r.line, text)
	}
	return nil
}

// isBadData reports whether a row is a sum, or one of data whose time is lost. The second reading lists those that hold values.
func (w *breakWatch) isBadData(r *row, filled []string) bool {
	t := w.table
	when := r.cell(t.time[0].column)
	isBlank := func(cell string) bool { f, _ := classify(cell); return f == missing }
	switch {
	case !slices.ContainsFunc(filled, func(cell string) bool { return !isBlank(cell) }), sumWord.MatchString(filled[0]):
		return true
	case len(filled) == 1 && !dateOrClock.MatchString(when):
		return t.isUnsplit(r)
	case startsWithDigit(when):
		return true
	case r.numbersBeside(-1) == 0:
		return t.isUnsplit(r)
	}
	return dateOrClock.MatchString(when) || longNumber.MatchString(when) || anyYear.MatchString(when) || isBlank(when) && len(r.cells) >= len(t.headings) || t.isUnsplit(r)
}

// reordersHeadings reports whether a row has two of the headings of values, which no setting does.
func (w *breakWatch) reordersHeadings(filled []string) bool {
	n := 0
	for _, c := range w.table.values {
		n += oneIf(slices.Contains(filled, w.table.headings[c]))
	}
	return n > 1
}

func (w *breakWatch) mayBeHeadings(r *row, filled []string) bool {
	t := w.table
	named := 0
	for _, c := range t.values {
		if t.headings[c] != "" && len(filled) > 1 && slices.Contains(filled, t.headings[c]) {
			return true
		}
		named += oneIf(r.cell(c) != "")
	}
	return !isComment(r) && named == len(t.values) && distinct(r.cells, t.values) &&
		(named > 1 || timeHeading.MatchString(r.cell(t.time[0].column)))
}

func anotherTable(line int) error {
	return fmt.Errorf("line %d starts another table, with other headings: import each table from a file of its own", line)
}

// observe sees a row of data.
func (w *breakWatch) observe(r *row) error {
	before := w.run
	w.anyData, w.run = true, run{}
	if before.headings.line > 0 {
		return anotherTable(before.headings.line)
	}
	if before.unknown.line == 0 && before.headedAgain {
		before.unknown = before.comment
	}
	// A caption that only announces the next tag adds nothing.
	if before.unknown.line > 0 && !slices.ContainsFunc(w.table.tags, func(c int) bool {
		return r.cell(c) != "" && strings.HasSuffix(" "+before.unknown.text, " "+r.cell(c))
	}) {
		w.doubt.keepFirst(before.unknown.line, before.unknown.text)
	}
	return nil
}

func (w *breakWatch) check(place string) error {
	if w.doubt.line == 0 {
		return nil
	}
	return fmt.Errorf("%s %d has only %.60q, between rows of data, so the file may hold several devices or tables: give each a file of its own or "+
		"name them in a column, or pass --skip-tag-check if they are one", place, w.doubt.line, w.doubt.text)
}
