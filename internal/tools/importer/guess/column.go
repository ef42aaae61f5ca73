package guess

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// column is what the survey learns about a column that may hold values.
type column struct {
	index    int
	name     string
	counts   [parse.FormCount]int
	examples [parse.FormCount]parse.Example
	remarks  bool       // its heading says so
	last     parse.Form // of the latest cell
	rival

	changes    []change // the first few within a device
	words      bool     // it has text that is no state and no time
	readings   []name   // the first device's first few different numbers
	fractional bool     // some number is not whole

	spelled   bool          // the file holds it as strings, and no flag says that those are numbers
	respelled parse.Example // one of them that a number would not give back

	inexact     int // integers that float64 cannot hold
	longExample parse.Example

	times, garbled int // cells of text that are dates or times of day, and others that start as numbers do
	garbledExample parse.Example
	undecoded      parse.Example // one of those that is not UTF-8
}

func (c *column) numbers() (n int) {
	for _, count := range c.counts[parse.Boolean:] {
		n += count
	}
	return n
}

// manyValues is more than a version, a model or a setting has for one device.
const manyValues = 8

// codeHeading matches the headings of numbers that are spelled alike in every locale, however they vary.
var codeHeading = regexp.MustCompile(`(?i)(^|[^a-z])(status|state|alarm|fault|error|event|code|version|revision|release|firmware|id)s?$`)

// holdsReadings reports whether the first device, in so many rows, has many different numbers that are no codes, or hardly any twice.
func (c *column) holdsReadings(rows int) bool {
	return !codeHeading.MatchString(c.name) && len(c.readings) >= max(2, min(manyValues, rows/2+1))
}

func (c *column) filled() int { return c.numbers() + c.counts[parse.Text] + c.counts[parse.Dressed] }

func (c *column) holdsTimes() bool { return c.times > 0 && 2*c.times >= c.filled() }

// numberLike matches text that starts as a number does, or that is one after a currency's letters.
var numberLike = regexp.MustCompile(`^\PL{0,3}\pN|^\pL{1,3}\PL?[-+]?[\d ]+[.,]\d+$`)

// observe sees a row, which may be of the file's first device.
func (c *column) observe(r *reader.Row, times *mapping.Time, first bool) {
	f, cell := parse.Whole, ""
	declared := r.Declared(c.index)
	if v := r.Float(c.index); declared.IsString() && r.Cell(c.index) != "" {
		f, cell = parse.Text, r.Cell(c.index)
	} else if !math.IsNaN(v) { // it has no decimal mark
		c.fractional = c.fractional || v != math.Floor(v)
	} else {
		cell = r.Cell(c.index)
		f, _ = parse.Classify(cell)
	}
	switch {
	case declared.IsString():
	case f == parse.Text && parse.HasDigit(cell):
		c.observeText(cell, r.Line, times)
	case f == parse.Whole && len(cell) > parse.ExactDigits:
		if _, err := parse.Number(cell, f, false, '.'); errors.Is(err, parse.ErrInexact) {
			c.inexact++
			c.longExample.KeepFirst(r.Line, cell)
		}
	}
	if c.spelled && c.respelled.Line == 0 && losesSpelling(cell) {
		c.respelled.KeepFirst(r.Line, cell)
	}
	if !c.fractional && f > parse.Boolean && strings.ContainsAny(cell, ".,e") {
		v := parse.Float(cell)
		c.fractional = v != math.Floor(v) || !parse.IsPlain(cell)
	}
	if first && len(c.readings) < manyValues && f.Numeric() && !slices.Contains(c.readings, nameIn(r, c.index)) {
		c.readings = append(c.readings, nameIn(r, c.index))
	}
	c.last = f
	if c.counts[f]++; c.counts[f] == 1 {
		c.examples[f].KeepFirst(r.Line, cell)
	}
}

// losesSpelling reports whether a string such as 007 or 2.10 says more than its number.
func losesSpelling(cell string) bool {
	v, err := strconv.ParseFloat(cell, 64)
	return err == nil && parse.IsPlain(cell) && strings.TrimSuffix(cell, ".0") != strconv.FormatFloat(v, 'f', -1, 64) && cell != strconv.FormatFloat(v, 'e', -1, 64)
}

func (c *column) observeText(cell string, line int, times *mapping.Time) {
	if _, dated := parse.Date(cell); dated || parse.IsClock(cell) || times.IsDate(cell) {
		c.times++
	} else if numberLike.MatchString(cell) && (!c.remarks || parse.IsReadingLike(cell)) {
		c.garbled++
		c.garbledExample.KeepFirst(line, cell)
		if parse.CheckText(cell) != nil {
			c.undecoded.KeepFirst(line, cell)
		}
	}
}

// checkReadable fails if a column seems to hold numbers of which most cannot be stored.
func (c *column) checkReadable(place string) error {
	if bad := c.undecoded; bad.Line > 0 && !noteHeading.MatchString(c.name) {
		return fmt.Errorf("%s %d of %q: %w", place, bad.Line, c.name, parse.CheckText(bad.Text))
	}
	dress := c.examples[parse.Dressed]
	if 2*c.counts[parse.Dressed] > c.filled() || dress.Line > 0 && c.numbers() == 0 && !remarkHeading.MatchString(c.name) {
		return ask.For("--skip-column", c.name, fmt.Errorf("%s %d: %.40q in %q is not a plain number, and neither are most of that column's cells: remove the "+
			"units or symbols, or pass --skip-column %[4]q", place, dress.Line, dress.Text, c.name))
	}
	if long := c.longExample; 2*c.inexact > c.numbers() {
		return ask.For("--tag-column", c.name, fmt.Errorf("%s %d: %.40s in %q %v, as most of that column's are: pass --tag-column %[4]q if it names a device, "+
			"or --skip-column %[4]q", place, long.Line, long.Text, c.name, parse.ErrInexact))
	}
	if odd := c.respelled; odd.Line > 0 {
		return ask.For("--tag-column", c.name, fmt.Errorf(`%s %d: the string %.40q in %q would lose its spelling as a number: pass --value-column %[4]q if it is one, or --tag-column %[4]q if it `+
			`names a device, or else pass --print-mapping, give the column the role "text" in that, and pass it to --mapping`, place, odd.Line, odd.Text, c.name))
	}
	// Cells that start as numbers count only if they vary as readings do.
	if bad := c.garbledExample; bad.Line > 0 && 2*(c.garbled+c.counts[parse.Dressed]) > c.filled() && !noteHeading.MatchString(c.name) &&
		len(c.changes)+c.numbers() > 0 {
		return fmt.Errorf("%s %d: %.40q in %q is not a number that import can read, and neither are most of that column's cells: "+
			"correct them, or pass --tag-column %[4]q if it names a device, or --skip-column %[4]q", place, bad.Line, bad.Text, c.name)
	}
	return nil
}
