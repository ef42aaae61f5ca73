package importer

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/series"
)

// column is what the first reading learns about a column that may hold values.
type column struct {
	index    int
	name     string
	counts   [formCount]int
	examples [formCount]example
	remarks  bool // its heading says so
	last     form // of the latest cell
	decimal  byte

	values     variety  // of the cells that have one
	cells      variety  // also with the words for no value, as NA may be a name
	readings   []uint64 // the hashes of the first device's first few different numbers
	fractional bool     // some number is not whole

	inexact     int // integers that float64 cannot hold
	longExample example

	times, garbled int // cells of text that are dates or times of day, and others that start as numbers do
	garbledExample example
	undecoded      example // one of those that is not UTF-8
}

// variety says whether some cells differ, by their hashes.
type variety struct {
	last   uint64
	varies bool
}

func (v *variety) add(hash uint64) {
	v.last, v.varies = hash, v.varies || v.last != 0 && hash != v.last
}

func (c *column) numbers() (n int) {
	for _, count := range c.counts[boolean:] {
		n += count
	}
	return n
}

// manyValues is more than a version, a model or a setting has for one device.
const manyValues = 8

// observeReading sees a row of the file's first device, after observe has.
func (c *column) observeReading(r *row) {
	if len(c.readings) < manyValues && c.last.numeric() {
		if hash := c.hashIn(r); !slices.Contains(c.readings, hash) {
			c.readings = append(c.readings, hash)
		}
	}
}

// codeHeading matches the headings of numbers that are spelled alike in every locale, however they vary.
var codeHeading = regexp.MustCompile(`(?i)(^|[^a-z])(status|state|alarm|fault|error|event|code|version|revision|release|firmware|id)s?$`)

// holdsReadings reports whether the first device, in so many rows, has many different numbers that are no codes, or hardly any twice.
func (c *column) holdsReadings(rows int) bool {
	return !codeHeading.MatchString(c.name) && len(c.readings) >= max(2, min(manyValues, rows/2+1))
}

func (c *column) filled() int { return c.numbers() + c.counts[text] + c.counts[dressed] }

// couldBeName reports whether the column holds only text and whole numbers.
func (c *column) couldBeName() bool { return !c.fractional }

func (c *column) holdsTimes() bool { return c.times > 0 && 2*c.times >= c.filled() }

// typedIn returns the column's number in a row if the file holds it as one, and otherwise NaN.
func (c *column) typedIn(r *row) float64 {
	if r.floats == nil {
		return math.NaN()
	}
	return r.floats[c.index]
}

// valueIn returns the column's number in a row, or NaN.
func (c *column) valueIn(r *row) float64 {
	if f, plain := classify(r.cell(c.index)); f.numeric() {
		if v, err := parseNumber(r.cell(c.index), f, plain, c.decimal); err == nil {
			return v
		}
	}
	return c.typedIn(r)
}

// hashIn returns a hash of the column's cell in a row, or 0 if that is empty.
func (c *column) hashIn(r *row) uint64 {
	if cell := r.cell(c.index); cell != "" {
		return xxhash.Sum64String(cell)
	}
	if v := c.typedIn(r); !math.IsNaN(v) {
		return ^math.Float64bits(v)
	}
	return 0
}

// numberLike matches text that starts as a number does, or that is one after a currency's letters.
var numberLike = regexp.MustCompile(`^\PL{0,3}\pN|^\pL{1,3}\PL?[-+]?[\d ]+[.,]\d+$`)

var fractionOrHex = regexp.MustCompile(`^\PL*\d[.,]\d|^0[xX][[:xdigit:]]+$`)

// isReadingLike tells those from a code with its meaning, such as "2 - stopped".
func isReadingLike(cell string) bool {
	unit := strings.TrimLeft(cell, "+-0123456789 ") // one letter may be a shift's
	return fractionOrHex.MatchString(cell) || len(unit) > 1 && unitOfValue.MatchString(unit)
}

func (c *column) observe(r *row, times *timeline) {
	cell := r.cell(c.index)
	f, _ := classify(cell)
	switch v := c.typedIn(r); {
	case !math.IsNaN(v):
		f, c.fractional = whole, c.fractional || v != math.Floor(v) // it has no decimal mark
	case f == text && hasDigit(cell):
		c.observeText(cell, r.line, times)
	case f == whole && len(cell) > exactDigits:
		if _, err := parseNumber(cell, f, false, '.'); errors.Is(err, errInexact) {
			c.inexact++
			c.longExample.keepFirst(r.line, cell)
		}
	}
	if !c.fractional && f > boolean && strings.ContainsAny(cell, ".,e") {
		v := plainFloat(cell)
		c.fractional = v != math.Floor(v) || !isPlainNumber(cell)
	}
	if !c.values.varies && (f != missing || cell != "") {
		hash := c.hashIn(r)
		if c.cells.add(hash); f != missing {
			c.values.add(hash)
		}
	}
	c.last = f
	c.counts[f]++
	if c.counts[f] == 1 {
		c.examples[f].keepFirst(r.line, cell)
	}
}

func (c *column) observeText(cell string, line int, times *timeline) {
	if _, dated := parseStamp(cell); dated || isClock(cell) || times.isDate(cell) {
		c.times++
	} else if numberLike.MatchString(cell) && (!c.remarks || isReadingLike(cell)) {
		c.garbled++
		c.garbledExample.keepFirst(line, cell)
		if checkText(cell) != nil {
			c.undecoded.keepFirst(line, cell)
		}
	}
}

func hasDigit(s string) bool { return strings.ContainsFunc(s, unicode.IsDigit) }

// isSheetError reports whether a cell is a spreadsheet's mark for no result, such as #DIV/0!.
func isSheetError(cell string) bool {
	return cell == "#N/A" || strings.HasPrefix(cell, "#") && strings.ContainsAny(cell[len(cell)-1:], "!?")
}

// checkReadable fails if a column seems to hold numbers of which most cannot be stored.
func (c *column) checkReadable(place string) error {
	if bad := c.undecoded; bad.line > 0 && !noteHeading.MatchString(c.name) {
		return fmt.Errorf("%s %d of %q: %w", place, bad.line, c.name, checkText(bad.text))
	}
	dress := c.examples[dressed]
	if 2*c.counts[dressed] > c.filled() || dress.line > 0 && c.numbers() == 0 && !remarkHeading.MatchString(c.name) {
		return fmt.Errorf("%s %d: %.40q in %q is not a plain number, and neither are most of that column's cells: remove the "+
			"units or symbols, or pass --skip-column %[4]q", place, dress.line, dress.text, c.name)
	}
	if long := c.longExample; 2*c.inexact > c.numbers() {
		return fmt.Errorf("%s %d: %.40s in %q %v, as most of that column's are: pass --tag-column %[4]q if it names a device, "+
			"or --skip-column %[4]q", place, long.line, long.text, c.name, errInexact)
	}
	return nil
}

// checkGarbled fails if most of a column's cells start as numbers and are none, and they vary as readings do.
func (c *column) checkGarbled(place string) error {
	if bad := c.garbledExample; bad.line > 0 && 2*(c.garbled+c.counts[dressed]) > c.filled() && !noteHeading.MatchString(c.name) {
		return fmt.Errorf("%s %d: %.40q in %q is not a number that import can read, and neither are most of that column's cells: "+
			"correct them, or pass --tag-column %[4]q if it names a device, or --skip-column %[4]q", place, bad.line, bad.text, c.name)
	}
	return nil
}

// keepNumeric returns the columns that have any number, and notes the cells that are left out.
func (j *job) keepNumeric(all []*column) (kept []*column, err error) {
	var texts []string
	names := map[string]bool{}
	for _, c := range all {
		word := c.examples[text]
		if c.numbers() == 0 && word.line > 0 {
			texts = append(texts, fmt.Sprintf("%q (%.20q)", c.name, word.text))
			continue
		}
		// An empty column keeps its name too, or its twin would join its series in a month without readings.
		heading := c.name
		for names[c.name] {
			c.name = fmt.Sprintf("%s (column %d)", c.name, c.index+1)
		}
		names[c.name] = true
		if c.numbers() == 0 {
			continue
		} else if c.name != heading {
			j.report.note("the heading %q comes again, and is stored as %q (--skip-column %s%d leaves it out)", heading, c.name, unnamed, c.index+1)
		}
		if err := errors.Join(checkText(c.name), series.CheckName([]byte(c.name))); err != nil {
			return nil, fmt.Errorf("the heading of column %d: %w", c.index+1, err)
		}
		kept = append(kept, c)
		if word.line > 0 {
			j.report.note("%q has %d numbers and %d cells of text, such as %.40q on %s %d; the text is left out",
				c.name, c.numbers(), c.counts[text], word.text, j.report.Unit, word.line)
		}
	}
	if len(kept) == 0 {
		return nil, fmt.Errorf("no column holds numbers; the columns of text are: %s", strings.Join(texts, ", "))
	}
	if len(texts) > 0 {
		j.report.note("columns of text are left out: %s", strings.Join(texts, ", "))
	}
	return kept, nil
}
