// Package guess drafts the mapping of a table, from the user's flags, a sample of its first rows, and one survey of the rest.
// Where the file can be read in two ways it stops, and names the cause and what to state.
package guess

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Options are the user's statements about a file. Whatever is left zero is found from the file.
// Messages name them by the flags of `shardline import`.
type Options struct {
	Format reader.Format
	Labels map[string]string // for every series of a table

	Sheet       string // of a workbook
	Encoding    string
	Delimiter   rune
	Escape      reader.Escape
	HeadingLine int
	JoinedLine  int // a later one, whose headings are joined with those
	NoHeadings  bool
	RaggedRows  bool
	Decimal     mapping.Decimal

	TimeColumns  []string // one, or its parts from the largest on
	TagColumns   []string
	SkipColumns  []string
	ValueColumns []string // no part of the time and no names, whatever they look like
	NameColumn   string   // it names the series of each row's value
	SkipTagCheck bool
	EmptyTag     mapping.EmptyTag
	Marks        mapping.Marks

	Zone         *time.Location // of times that name none; UTC by default
	DateOrder    mapping.DateOrder
	RepeatedHour mapping.RepeatedHour
	SpanStart    bool
	DecimalHours bool // 13.50 is half past one
	Epoch        string
	TimeLayout   string // as in package time
}

// Draft is a mapping, and notes on each decision in it that the user did not make.
type Draft struct {
	Mapping *mapping.Mapping // nil until the columns are known
	Notes   []string
	// Rivals are the other readings of two rows of headings that were joined with no flag. The first two take each row alone.
	Rivals []Reading
}

// guesser is what is known of a table so far.
type guesser struct {
	*Options
	Draft
	file  *reader.Table
	times *mapping.Time
	time  mapping.Parts

	headings    []string // which may be joined from two rows
	headingLine int      // the rows above it are titles
	above       sample   // the rows before the data
	sample      sample   // the first rows of data
	columns     []mapping.Column

	twinTimes   []int // the other columns of numbers that are times
	zoneColumns []int
	dividers    []int // they hold no values, but change where another series starts
	saved       []*savedLabel
	savedText   *savedText

	declaresTags bool // so the other columns that it declares are fields
	verbatim     bool // it is an export that shows no padding, so the blanks around its labels are their own
}

// Table drafts a mapping. If it fails once it knows the columns, the draft has the doubt as Unsettled.
func Table(file *reader.Table, how reader.Settings, opts *Options) (Draft, error) {
	m := &mapping.Mapping{Settings: how, RaggedRows: opts.RaggedRows, SkipTagCheck: opts.SkipTagCheck, Marks: opts.Marks, Labels: opts.Labels, Time: opts.time()}
	g := &guesser{Options: new(*opts), file: file, times: &m.Time}
	if m.Sheet = file.Sheet; m.Sheet != "" {
		g.note("the sheet is %q", file.Sheet)
	}
	if len(file.SheetsLeftOut) > 0 {
		g.note("sheets with no numbers and no times are left out: %.1000s", parse.QuoteAll(file.SheetsLeftOut))
	}
	if err := g.findLayout(m); err != nil {
		return g.Draft, err
	}
	g.Mapping, m.Columns = m, g.columns
	err := g.assignRoles()
	if m.Time.Parts = g.time; err != nil {
		m.Unsettled = err.Error()
	}
	for c := range g.columns {
		g.completeColumn(c)
	}
	return g.Draft, cmp.Or(err, m.Check())
}

func (o *Options) time() mapping.Time {
	return mapping.Time{
		Format: o.TimeLayout, Epoch: o.Epoch, DateOrder: o.DateOrder, Zone: mapping.Zone{Location: o.Zone}, RepeatedHour: o.RepeatedHour, SpanStart: o.SpanStart,
	}
}

func (g *guesser) note(format string, args ...any) {
	g.Notes = append(g.Notes, fmt.Sprintf(format, args...))
}

func (g *guesser) assignRoles() error {
	for _, flag := range []struct {
		name    string
		columns []string
		role    mapping.Role
	}{
		{"--value-column", g.ValueColumns, ""}, {"--skip-column", g.SkipColumns, mapping.Skip},
		{"--tag-column", g.TagColumns, mapping.Label}, {"--name-column", slices.DeleteFunc([]string{g.NameColumn}, isEmpty), mapping.Name},
	} {
		columns, err := g.find(flag.name, flag.columns)
		if err != nil {
			return err
		}
		for _, c := range columns {
			g.columns[c].Role = flag.role
		}
	}
	g.obeyAnnotations()
	if settled, err := g.recognize(); settled || err != nil {
		return err
	}
	if err := g.findTime(); err != nil {
		return err
	}
	for _, c := range g.time.Columns() {
		if slices.Contains(mapping.Naming, g.columns[c].Role) {
			return fmt.Errorf("%q cannot be both the time and a tag", g.name(c))
		}
	}
	return g.survey()
}

// completeColumn fills in what follows from a column's role.
func (g *guesser) completeColumn(c int) {
	column := &g.columns[c]
	if slices.Contains(g.time.Columns(), c) {
		column.Role = mapping.When
	}
	if column.Role == "" && g.sample.count(c, parse.IsNumeric) == 0 && g.sample.count(c, isFilled) > 0 {
		column.Role = mapping.Text
	}
	column.Role = cmp.Or(column.Role, mapping.Value)
	if column.Name == "" && g.headings[c] != column.Heading {
		column.Name = g.name(c)
	}
	// Another program may have made integers of an export's whole floats.
	column.Integer = column.Role == mapping.Value && slices.Contains(g.file.Integers, c) && (g.NameColumn != "" || !g.Mapping.NamesSeries())
	if g.verbatim && g.file.Headings == nil && column.Role != mapping.Series && slices.Contains(mapping.Naming, column.Role) {
		column.Verbatim = new(true)
	}
	if column.Role == mapping.Label {
		if g.file.MergedDown[c] > g.Mapping.HeadingLine || g.file.Export { // the file fills its own cells
			column.Empty = mapping.NoTag
		}
		column.Empty = cmp.Or(g.EmptyTag, column.Empty)
	}
}

// name returns the heading of a column, or makes one up.
func (g *guesser) name(column int) string {
	return cmp.Or(g.headings[column], mapping.Unnamed+strconv.Itoa(column+1))
}

func (g *guesser) names(columns []int) []string {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = g.name(c)
	}
	return names
}

// isAmong reports whether one of the names is a column's heading or, like column_3, its number.
func (g *guesser) isAmong(column int, names []string) bool {
	number := mapping.Unnamed + strconv.Itoa(column+1)
	return slices.Contains(names, g.name(column)) || slices.Contains(names, number) && !slices.Contains(g.headings, number)
}

// where returns the columns that pass a test.
func (g *guesser) where(test func(column int) bool) (columns []int) {
	for c := range g.headings {
		if test(c) {
			columns = append(columns, c)
		}
	}
	return columns
}

// isFree reports whether a column has no role yet, and is no part of the time.
func (g *guesser) isFree(column int) bool {
	return column < len(g.columns) && g.columns[column].Role == "" && !slices.Contains(g.time.Columns(), column)
}

// free returns the free columns that pass a test, and that no flag calls values.
func (g *guesser) free(test func(column int) bool) []int {
	return g.where(func(c int) bool { return g.isFree(c) && !g.isAmong(c, g.ValueColumns) && test(c) })
}

// mostly reports whether at least half of a column's cells in the sample, and some, pass a test.
func (g *guesser) mostly(column int, test func(string) bool) bool {
	n := g.sample.count(column, test)
	return n > 0 && 2*n >= g.sample.count(column, isFilled)
}

// find returns the columns that a flag names.
func (g *guesser) find(flag string, names []string) (columns []int, err error) {
	for _, name := range names {
		found := g.where(func(c int) bool { return g.isAmong(c, []string{name}) })
		if found == nil {
			return nil, fmt.Errorf("%s %q is not a heading; the headings are %.1000s", flag, name, parse.QuoteAll(g.headings))
		}
		columns = append(columns, found...)
	}
	return columns, nil
}
