package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// column is what the first reading learns about a column that may hold values.
type column struct {
	index    int
	name     string
	counts   [formCount]int
	examples [formCount]example
	last     form // of the latest cell
	decimal  byte

	inexact     int // integers that float64 cannot hold
	longExample example
}

func (c *column) numbers() (n int) {
	for _, count := range c.counts[boolean:] {
		n += count
	}
	return n
}

func (c *column) observe(r *row) {
	cell := r.cell(c.index)
	f, _ := classify(cell)
	if r.floats != nil && !math.IsNaN(r.floats[c.index]) {
		f = dotted
	}
	if f == whole && len(cell) > exactDigits {
		if _, err := parseNumber(cell, f, false, '.'); errors.Is(err, errInexact) {
			c.inexact++
			c.longExample.keepFirst(r.line, cell)
		}
	}
	c.last = f
	c.counts[f]++
	if c.counts[f] == 1 {
		c.examples[f].keepFirst(r.line, cell)
	}
}

// misshapen says why a row's cells cannot be matched to the headings, or returns "".
func (t *table) misshapen(r *row) string {
	if r.cut {
		return "the file ends in the middle of this row"
	}
	if len(r.cells) > len(t.headings) && slices.ContainsFunc(r.cells[len(t.headings):], func(cell string) bool { return cell != "" }) {
		return fmt.Sprintf("%d cells, but %d headings", len(r.cells), len(t.headings))
	}
	return ""
}

// survey reads the whole table, and returns the columns that hold numbers, or why it cannot be stored as it is.
func (j *job) survey(t *table, times *timeline) ([]*column, error) {
	columns := make([]*column, len(t.values))
	for i, c := range t.values {
		columns[i] = &column{index: c, name: t.name(c)}
	}
	repeats, names := newRepeats(t), newNameWatch(t, columns, times)
	var short, untagged, wide example
	err := t.rows(checking, func(r *row) error {
		when := t.time.text(r)
		if why := t.misshapen(r); why != "" {
			wide.keepFirst(r.line, why)
			return nil
		}
		if !times.observe(when, r.line) {
			names.observeUntimed(r)
			return nil
		}
		j.report.Rows++
		for _, c := range columns {
			c.observe(r)
		}
		if len(t.values) > 0 && len(r.cells) <= t.values[len(t.values)-1] && t.headings[len(r.cells)] != "" {
			short.keepFirst(r.line, "")
		}
		for _, c := range t.tags {
			if err := checkText(r.cell(c)); err != nil {
				return fmt.Errorf("%s %d: %w", times.place, r.line, err)
			} else if r.cell(c) == "" {
				untagged.keepFirst(r.line, t.name(c))
			}
		}
		repeats.observe(r, when)
		names.observe(r)
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case j.report.Rows == 0 && wide.line > 0:
		return nil, fmt.Errorf("line %d has %s, and no row fits them: see --delimiter and --heading-line", wide.line, wide.text)
	case j.report.Rows == 0:
		return nil, errors.New("no row has a time that import can read: see --time-column and --time-format")
	case short.line > 0:
		j.report.note("line %d is the first with too few cells; the last ones are taken to be empty", short.line)
	}
	if untagged.line > 0 {
		j.report.note("%s %d is the first with an empty %q; such rows go to series without that label", times.place, untagged.line, untagged.text)
	}
	if err := times.settle(t.names(t.time.columns()), j.report); err != nil {
		return nil, err
	}
	if err := times.settleZone(t.statedZones(), j.report); err != nil {
		return nil, err
	}
	if !j.SkipTagCheck {
		if err := cmp.Or(names.check(), repeats.check(columns, times)); err != nil {
			return nil, err
		}
	}
	columns = slices.DeleteFunc(columns, func(c *column) bool { return t.isBookkeeping(c.name) })
	columns, err = j.keepNumeric(columns)
	if err != nil {
		return nil, err
	}
	return columns, j.settleDecimals(columns, t.likelyDot)
}

// keepNumeric returns the columns that have any number, and notes the cells that are left out.
func (j *job) keepNumeric(all []*column) (kept []*column, err error) {
	var texts []string
	names := map[string]bool{}
	for _, c := range all {
		word := c.examples[text]
		if dress := c.examples[dressed]; c.counts[dressed] > c.numbers()+c.counts[text] {
			return nil, fmt.Errorf("%s %d: %.40q in %q is not a plain number, and neither are most of that column's cells: remove the "+
				"units or symbols, or pass --skip-column %q", j.report.Unit, dress.line, dress.text, c.name, c.name)
		}
		if long := c.longExample; 2*c.inexact > c.numbers() {
			return nil, fmt.Errorf("%s %d: %.40s in %q %v, as most of that column's are: pass --tag-column %[4]q if it names a device, "+
				"or --skip-column %[4]q", j.report.Unit, long.line, long.text, c.name, errInexact)
		}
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

// settleDecimals gives each column its decimal mark: the stated one, or the one that its own cells prove,
// or the one that the rest of the file proves.
func (j *job) settleDecimals(columns []*column, likelyDot bool) error {
	dots := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[dotted] > 0 })
	commas := slices.ContainsFunc(columns, func(c *column) bool { return c.counts[commaed] > 0 })
	unit, anyComma := j.report.Unit, false
	for _, c := range columns {
		dot, comma := c.examples[dotted], c.examples[commaed]
		c.decimal = '.'
		switch {
		case j.Decimal != 0:
			c.decimal = j.Decimal
		case dot.line > 0 && comma.line > 0:
			return fmt.Errorf("%q has a decimal point on %s %d (%s) and a decimal comma on %s %d (%s): correct the file, "+
				"or pass --decimal point or --decimal comma to store only those", c.name, unit, dot.line, dot.text, unit, comma.line, comma.text)
		case dot.line > 0, c.counts[dotEither]+c.counts[commaEither]+comma.line == 0:
		case comma.line > 0, commas && !dots && !likelyDot:
			c.decimal, anyComma = ',', true
		case c.counts[commaEither] == 0 && likelyDot, dots && !commas:
		default:
			either := c.examples[commaEither]
			if either.line == 0 {
				either = c.examples[dotEither]
			}
			return fmt.Errorf("%s %d: %s in %q is ambiguous, because its mark may separate decimals or thousands, and no other cell settles it: "+
				"pass --decimal point or --decimal comma", unit, either.line, either.text, c.name)
		}
	}
	if anyComma {
		j.report.note("numbers have decimal commas")
	}
	return nil
}
