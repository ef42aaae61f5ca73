package loader

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

var (
	// sumWord matches what heads a row that sums up others.
	sumWord = regexp.MustCompile(`(?i)total|^(sum|summe|somme|suma|gesamt|mean|average|avg|mittel(wert)?|min(imum)?|max(imum)?|count|nat)\b`)
	// plainComment is all that a comment between rows may say, besides a date, without a question whether another device follows.
	plainComment = regexp.MustCompile(`(?i)^([\s[:punct:]]|\b(logger|logging|recording|data|power|re(start|boot|set|sume)(e?d)?|(start|stopp?|paus|continu)(ed)?|` +
		`gap|no|missing|failure|maintenance|at|on)\b)*$`)
	aboutZone  = regexp.MustCompile(`time[ _]?zone|zeitzone|tijdzone|fuseau|zona horaria|^(tz|zone)$|(utc|gmt)[ _]?offset|offset from`)
	aboutTime  = regexp.MustCompile(`(?i)time|date|datum|zeit`)
	longNumber = regexp.MustCompile(`\d{8}`) // which may be a time
	digits     = regexp.MustCompile(`\d+`)
)

// gist returns what a row says, less what differs between two downloads from one device: its dates, and a logger's program.
func gist(r *reader.Row) string {
	cells := slices.Clone(r.Cells)
	if len(cells) > 0 {
		cells[0] = strings.Trim(cells[0], "\ufeff\"")
	}
	if len(cells) >= 8 && cells[0] == "TOA5" {
		clear(cells[4:7])
	}
	return strings.TrimRight(parse.DateOrClock.ReplaceAllString(strings.Join(cells, "\t"), ""), "\t")
}

// subject returns what a title or a setting is about: its words up to the value.
func subject(r *reader.Row) string {
	text := strings.TrimLeft(gist(r), "#\t ")
	if end := strings.IndexAny(text, ":=\t"); end >= 0 {
		text = text[:end]
	}
	return strings.ToLower(strings.TrimSpace(digits.ReplaceAllString(text, "")))
}

// strayValues counts the numbers and texts in a row that cannot be stored. One that holds none, such as a comment or a footer, is not data.
func (t *table) strayValues(r *timed) (n int) {
	mayBeData := len(r.Cells) > 1 && (r.err == nil || !r.IsComment())
	dated, kinds := r.err == nil || r.when == "" || parse.StartsWithDigit(r.when), t.kindsOf(r)
	for i, c := range t.values {
		cell := r.Cell(c)
		f, _ := parse.Classify(cell)
		// Under numbers, words that have words for their time are a setting or a footer.
		worded := mayBeData && isSomething(t.value(r.Row, c, kinds[i])) && (dated || kinds[i] != number)
		if worded || f.Numeric() || parse.HasDigit(r.when) && (f == parse.Dressed || parse.StartsWithDigit(cell)) {
			n++
		}
	}
	for _, c := range t.texts {
		if mayBeData && isSomething(t.text(r.Row, c)) {
			n++
		}
	}
	if n == 0 && ((len(r.Cells) != len(t.Columns) || r.Cut && t.lastCellCut) && (parse.StartsWithDigit(r.Cell(0)) || parse.StartsWithDigit(r.when)) ||
		t.isUnsplit(r.Row) || slices.ContainsFunc(r.Cells, isGibberish)) {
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
func (t *table) isUnsplit(r *reader.Row) bool {
	cells := slices.Clone(r.Cells)
	for c := range cells {
		if len(cells) == len(t.Columns) && t.Columns[c].Role == mapping.Skip && parse.IsNumeric(cells[c]) {
			cells[c] = ""
		}
	}
	line := strings.Join(cells, "\t")
	pieces, timed := parse.SplitAnyhow(line), parse.DateOrClock.MatchString(line)
	if len(pieces) < 2 {
		pieces = strings.Fields(line)
		if len(pieces) > len(t.Columns)+2 || !timed && !longNumber.MatchString(line) {
			return false
		}
	}
	numbers := len(slices.DeleteFunc(slices.Clone(pieces), func(piece string) bool { return !parse.IsNumeric(strings.TrimSpace(piece)) }))
	return !r.IsComment() && (numbers > 1 && len(pieces) >= len(t.Columns) ||
		numbers > 0 && (timed || len(pieces) > len(r.Filled()) && len(pieces) == len(t.Columns)))
}

// breakWatch accounts for the rows without a time that stand between rows of data. Unless one repeats the top of the file, is a
// plainComment, or is a row of data gone wrong, it may say that the rows after it are of another device, or in other columns.
type breakWatch struct {
	*table
	subjects map[string]bool // of the titles and settings; nil until there is data
	// commented says that the top has comments, and captioned that one stands below the headings.
	commented, captioned bool

	run   run           // the rows since the last data
	doubt parse.Example // the first row that data follows and that is not accounted for
	// retitled says that a title has come again with another value, as that of the next device does.
	retitled bool
}

type run struct {
	headedAgain, retitled      bool
	unknown, comment, headings parse.Example
}

func (w *breakWatch) readTitles() {
	w.subjects = map[string]bool{}
	for i := range w.above {
		if r := &w.above[i]; r.Line != w.HeadingLine && subject(r) != "" && !r.IsAnnotation() {
			w.subjects[subject(r)] = true
			w.commented = w.commented || r.IsComment()
			w.captioned = w.captioned || r.IsComment() && w.HeadingLine > 0 && r.Line > w.HeadingLine
		}
	}
}

func (w *breakWatch) observeUntimed(r *timed) error {
	filled, timeHeading := r.Filled(), w.Columns[w.Time.Parts[0].Column-1].Heading
	if w.subjects == nil || len(filled) == 0 {
		return nil
	}
	if w.gists[gist(r.Row)] {
		w.run.headedAgain = w.run.headedAgain || slices.ContainsFunc(w.above, func(top reader.Row) bool { return top.Line == w.HeadingLine && gist(&top) == gist(r.Row) })
		return nil
	}
	about, text, headings := subject(r.Row), strings.Join(filled, ", "), w.countHeadings(filled)
	switch known := w.subjects[about] || aboutZone.MatchString(about); {
	case !w.subjects[about] && headings < 2 && w.isBadData(r, filled):
	case timeHeading != "" && slices.Contains(r.Cells, timeHeading):
		return anotherTable(r.Line)
	case headings > 1 || !known && (headings > 0 && len(filled) > 1 || w.mayBeHeadings(r)):
		w.run.headings.KeepFirst(r.Line, text)
	case aboutZone.MatchString(about): // the mapping states the zone
	case !r.IsComment(), w.captioned, w.subjects[about], !plainComment.MatchString(parse.DateOrClock.ReplaceAllString(text, "")):
		w.run.unknown.KeepFirst(r.Line, text)
		w.run.retitled = w.run.retitled || w.subjects[about]
	case w.commented:
		w.run.comment.KeepFirst(r.Line, text)
	}
	return nil
}

// isBadData reports whether a row is a sum, or one of data whose time is lost. The last reading lists those that hold values.
func (w *breakWatch) isBadData(r *timed, filled []string) bool {
	when := r.Cell(w.Time.Parts[0].Column - 1)
	isBlank := func(cell string) bool { f, _ := parse.Classify(cell); return f == parse.Missing }
	switch {
	case !slices.ContainsFunc(filled, func(cell string) bool { return !isBlank(cell) }), sumWord.MatchString(filled[0]), w.isUnsplit(r.Row):
		return true
	case len(filled) == 1 && !parse.DateOrClock.MatchString(when):
		return false
	}
	return parse.StartsWithDigit(when) || r.NumbersBeside(-1) > 0 &&
		(parse.DateOrClock.MatchString(when) || longNumber.MatchString(when) || parse.AnyYear.MatchString(when) || isBlank(when) && len(r.Cells) >= len(w.Columns))
}

// countHeadings counts the headings of values and text among some cells. No setting has two.
func (w *breakWatch) countHeadings(filled []string) (n int) {
	for _, c := range slices.Concat(w.values, w.texts) {
		if slices.Contains(filled, w.Columns[c].Heading) {
			n++
		}
	}
	return n
}

// mayBeHeadings reports whether a row has another word over each column of values.
func (w *breakWatch) mayBeHeadings(r *timed) bool {
	names := map[string]bool{"": true}
	for _, c := range w.values {
		names[r.Cell(c)] = true
	}
	return !r.IsComment() && len(names) > len(w.values) && (len(w.values) > 1 || aboutTime.MatchString(r.when))
}

func anotherTable(line int) error {
	return fmt.Errorf("line %d starts another table, with other headings: import each table from a file of its own", line)
}

// observe sees a row of data.
func (w *breakWatch) observe(r *reader.Row) error {
	if w.subjects == nil {
		w.readTitles()
	}
	before := w.run
	w.run = run{}
	if before.headings.Line > 0 {
		return anotherTable(before.headings.Line)
	}
	if before.unknown.Line == 0 && before.headedAgain {
		before.unknown = before.comment
	}
	// A caption that only announces the next tag adds nothing.
	if before.unknown.Line > 0 && !slices.ContainsFunc(w.naming, func(c int) bool {
		return r.Cell(c) != "" && strings.HasSuffix(" "+before.unknown.Text, " "+r.Cell(c))
	}) {
		w.doubt.KeepFirst(before.unknown.Line, before.unknown.Text)
		w.retitled = w.retitled || before.retitled
	}
	return nil
}

func (w *breakWatch) check() error {
	if w.doubt.Line == 0 || w.SkipTagCheck {
		return nil
	}
	err := fmt.Errorf("%s %d has only %.60q, between rows of data, so the file may hold several devices or tables: give each a file of its own or "+
		"name them in a column, or pass --skip-tag-check if they are one", w.file.Unit, w.doubt.Line, w.doubt.Text)
	if w.retitled { // the flag would most likely merge devices, so it is no draft
		return err
	}
	return ask.For("--skip-tag-check", "", err)
}
