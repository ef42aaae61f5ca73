package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/series"
)

// row is one record of a table. Its slices are valid until the next.
type row struct {
	line   int
	cells  []string  // trimmed; there may be fewer or more than headings
	floats []float64 // if not nil, the value of each column that has no text, or NaN
	cut    bool      // no line break ends it

	headings     bool // it stands for a repeat of them, and has no cells
	secondQuoted bool // its second cell, of three, was in quotes
}

func (r *row) cell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

// table is a file of rows, with a time in each.
type table struct {
	headings []string
	time     timeParts

	sample      sample   // the first rows of data
	above       sample   // the rows before them
	headingLine int      // the rows above it are titles
	index       []string // the headings that the file itself calls its index
	// likelyDot says that 1.234 has a decimal point unless its own column shows otherwise.
	likelyDot bool
	// rows calls visit with each row below the headings.
	rows reading

	delimiter  rune         // of a text file
	typed      bool         // the file says which column each cell is in
	trueBlanks map[int]bool // the columns in which an empty cell cannot mean the one above

	tags, values []int // the other columns, by role
	twinTimes    []int // those of them that agree with the time in the sample
	zoneColumns  []int // those that hold zones

	lastNumberCut bool            // the file ends inside a number
	gists         map[string]bool // of the rows above
}

func (j *job) importTable(ctx context.Context, open func(*timeline) (*table, error)) error {
	labels, err := j.tableLabels()
	if err != nil {
		return err
	}
	times := j.newTimeline()
	t, err := open(times)
	if err != nil {
		return err
	}
	if err := t.assignRoles(&j.Options, labels); err != nil {
		return err
	}
	if j.EmptyTag == TagAbove {
		t.rows = t.fillTags(t.rows)
	}
	t.rows = t.rows.ahead()
	columns, err := j.survey(t, times)
	if err != nil {
		return err
	}
	return j.load(ctx, t, times, columns, labels)
}

// appendDevice appends a key for the row's tags.
func (t *table) appendDevice(key []byte, r *row) []byte {
	for _, c := range t.tags {
		key = append(append(key, r.cell(c)...), 0xff)
	}
	return key
}

// unnamed starts the name of a column without a heading.
const unnamed = "column_"

func (t *table) names(columns []int) []string {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = t.name(c)
	}
	return names
}

// name returns the heading of a column, or makes one up.
func (t *table) name(column int) string {
	if t.headings[column] == "" {
		return unnamed + strconv.Itoa(column+1)
	}
	return t.headings[column]
}

// isAmong reports whether one of the names is a column's heading or, like column_3, its number.
func (t *table) isAmong(column int, names []string) bool {
	number := unnamed + strconv.Itoa(column+1)
	return slices.Contains(names, t.name(column)) || slices.Contains(names, number) && !slices.Contains(t.headings, number)
}

// isFree reports whether neither a flag nor the time has taken a column.
func (t *table) isFree(column int, opts *Options) bool {
	return !t.isAmong(column, opts.TagColumns) && !t.isAmong(column, opts.SkipColumns) && !slices.Contains(t.time.columns(), column)
}

// find returns the columns that a flag names.
func (t *table) find(flag string, names []string) ([]int, error) {
	var columns []int
	for _, name := range names {
		var found []int
		for c := range t.headings {
			if t.isAmong(c, []string{name}) {
				found = append(found, c)
			}
		}
		if len(found) == 0 {
			return nil, fmt.Errorf("%s %q is not a heading; the headings are %.1000s", flag, name, quoteAll(t.headings))
		}
		columns = append(columns, found...)
	}
	return columns, nil
}

func quoteAll(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = strconv.Quote(name)
	}
	return strings.Join(quoted, ", ")
}

func (t *table) assignRoles(opts *Options, labels map[string]string) (err error) {
	t.tags, err = t.find("--tag-column", opts.TagColumns)
	if err != nil {
		return err
	}
	for i, c := range t.tags {
		repeated := slices.ContainsFunc(t.tags[:i], func(other int) bool { return t.name(other) == t.name(c) })
		if _, stated := opts.Labels[t.name(c)]; repeated || stated || slices.Contains(t.time.columns(), c) {
			return fmt.Errorf("--tag-column %q is already the time, a label or another tag", t.name(c))
		}
	}
	if err := checkLabels(labels); err != nil {
		return err
	}
	if _, err := t.find("--value-column", opts.ValueColumns); err != nil {
		return err
	}
	_, err = t.find("--skip-column", opts.SkipColumns)
	for c := range t.headings {
		if t.isFree(c, opts) {
			t.values = append(t.values, c)
		}
	}
	return err
}

func checkLabels(labels map[string]string) error {
	raw := make([]series.RawLabel, 0, len(labels))
	for name, value := range labels {
		if err := errors.Join(checkText(name), checkText(value)); err != nil {
			return err
		}
		raw = append(raw, series.RawLabel{Name: []byte(name), Value: []byte(value)})
	}
	_, err := series.AppendDevice(nil, raw)
	return err
}

// checkText keeps wrongly decoded text out of series' names, where it would stay for good.
func checkText(s string) error {
	if strings.ContainsRune(s, utf8.RuneError) {
		return fmt.Errorf("%.80q is not UTF-8: pass the file's encoding, such as --encoding windows-1252", s)
	}
	return nil
}
