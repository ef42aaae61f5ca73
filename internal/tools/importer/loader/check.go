package loader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter/checksum"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// checker is the reading that holds every row against the mapping, before anything is sent.
type checker struct {
	*table
	report *Report
	shape  *shapeWatch
	breaks *breakWatch
	tags   *tagWatch
	blanks *blankWatch
	first  reader.Row // of data

	spellings map[string][]string // the naming cells of each key's first row, with their blanks

	sum    *checksum.Points // of an export that has one
	key    string
	series series.Series
}

func (t *table) check(report *Report) error {
	if err := t.checkColumns(); err != nil {
		return err
	}
	if t.file.Formulas > 0 {
		report.note("the sheet has formulas, which give their saved results")
	}
	for _, c := range t.file.Durations {
		if slices.Contains(t.values, c) {
			report.note("%q holds durations, which are stored in seconds", t.NameOf(c))
		}
	}
	c := &checker{table: t, report: report, shape: newShapeWatch(t), breaks: &breakWatch{table: t}, tags: newTagWatch(t), spellings: map[string][]string{}}
	c.blanks = &blankWatch{table: t, fromInflux: isFromInflux(t.Mapping)}
	if t.file.Checksum != "" {
		c.sum = checksum.New()
	}
	if err := t.rows(reader.Checking, c.observe); err != nil {
		return err
	}
	switch wide := c.shape.overfull; {
	case c.sum != nil && c.sum.String() != t.file.Checksum:
		return errors.New("the export is damaged, as its checksum shows: copy or export it again")
	case t.HeadingLine > 0 && !slices.ContainsFunc(t.above, func(r reader.Row) bool { return r.Line == t.HeadingLine }):
		return fmt.Errorf("%s %d, which should hold the headings, is blank", t.file.Unit, t.HeadingLine)
	case report.Rows == 0 && wide.Line > 0:
		return fmt.Errorf("line %d has %s, and no row fits them: see --delimiter and --heading-line", wide.Line, wide.Text)
	case report.Rows == 0 && !t.file.Export:
		return errors.New("no row has a time that import can read: see --time-column and --time-format")
	}
	return cmp.Or(c.shape.check(), c.tags.check(report), c.blanks.check(), c.breaks.check())
}

// NeverCalculated continues a sentence that starts with a row of a sheet.
const NeverCalculated = "has a formula that was never calculated, or not since its cells changed: recalculate the workbook in a spreadsheet program and save it"

// checkColumns holds the roles against what the file says of its columns.
func (t *table) checkColumns() error {
	for c, line := range t.file.Uncalculated {
		if c >= len(t.Columns) && line >= t.HeadingLine {
			return fmt.Errorf("row %d %s", line, NeverCalculated)
		}
	}
	for c, column := range t.Columns {
		switch name := t.NameOf(c); {
		case column.Role == mapping.Skip:
		case t.file.Unreadable[c] != "":
			return ask.For("--skip-column", column.Heading, fmt.Errorf("the column %q holds %s, which import cannot store: "+
				"pass --skip-column %[1]q, or convert it to numbers or strings", column.Heading, t.file.Unreadable[c]))
		case column.Integer && slices.Contains(t.file.Durations, c): // as in a mapping from when they were stored in the file's unit
			return fmt.Errorf(`the column %q holds durations, which are stored in seconds: remove its "integer" from the mapping, `+
				`and give it another "name" if its series has another unit`, column.Heading)
		case t.file.Uncalculated[c] >= max(t.HeadingLine, 1):
			return fmt.Errorf("row %d of %q %s, or pass --skip-column %[2]q", t.file.Uncalculated[c], name, NeverCalculated)
		case column.Role == mapping.Value && t.file.MergedNumbers[c] >= max(t.DataLine, 1):
			return fmt.Errorf("row %d of %q has a number that is merged over several rows, and so has no one time: "+
				"pass --tag-column %[2]q if it names a device, or --skip-column %[2]q, or unmerge the cells", t.file.MergedNumbers[c], name)
		}
	}
	if t.file.Headings != nil {
		return t.checkHeadings(&reader.Row{Cells: t.file.Headings})
	}
	return nil
}

func (t *table) checkHeadings(r *reader.Row) error {
	for c := range max(len(r.Cells), len(t.Columns)) {
		stated := ""
		if c < len(t.Columns) {
			stated = t.Columns[c].Heading
		}
		if strings.ToValidUTF8(r.Cell(c), "\ufffd") != stated {
			return fmt.Errorf("column %d is headed %.80q, and the mapping has %.80q there: print a mapping for this file, or correct that one", c+1, r.Cell(c), stated)
		}
	}
	return nil
}

// takeTitle sees a row above the data.
func (t *table) takeTitle(r *reader.Row) error {
	const mostTitles = 10_000
	t.above, t.gists[gist(r)] = append(t.above, r.Clone()), true
	_, timed := t.Time.Glance(t.Time.Parts.Text(r))
	switch {
	case len(t.above) > mostTitles:
		return fmt.Errorf(`over %d rows stand above the mapping's "data_line"`, mostTitles)
	case r.Line == t.HeadingLine:
		t.spaced, t.timeHeading = r.IsSpaced(), t.Time.Parts.Text(r)
		return t.checkHeadings(r)
	case r.Line > t.HeadingLine && timed && t.holdsPoint(r):
		return fmt.Errorf(`%s %d has a time and a value, but stands above the mapping's "data_line"`, t.file.Unit, r.Line)
	}
	return t.checkQuotes(r)
}

// holdsPoint reports whether a row would store something, if it had a time.
func (t *table) holdsPoint(r *reader.Row) bool {
	return slices.ContainsFunc(t.values, func(c int) bool { return isSomething(t.value(r, c, number)) }) ||
		slices.ContainsFunc(t.texts, func(c int) bool { return isSomething(t.text(r, c)) })
}

func (c *checker) observe(r *timed) error {
	if err := c.checkQuotes(r.Row); err != nil {
		return err
	}
	_, misfit := errors.AsType[mapping.Misfit](r.err)
	isData := r.err == nil || misfit
	if why := c.misshapen(r.Row); why != "" && (isData || r.Cut) {
		if !r.Cut {
			c.shape.overfull.KeepFirst(r.Line, why)
		}
		return nil
	}
	err := c.Time.CheckParts(r.Row, isData)
	if err == nil && !isData {
		return cmp.Or(c.checkNoFailure(r.Row), c.breaks.observeUntimed(r))
	} else if err == nil && r.err != nil {
		err = fmt.Errorf("%q %w", r.when, r.err)
	}
	if err == nil {
		err = c.observeData(r)
	}
	if err != nil {
		return fmt.Errorf("%s %d: %w", c.file.Unit, r.Line, err)
	}
	return c.breaks.observe(r.Row)
}

func (c *checker) observeData(r *timed) error {
	if c.file.Delimiter != 0 {
		if c.lastCellCut = c.shape.endsInsideCell(r.Row); c.lastCellCut {
			return nil
		}
		c.shape.observe(r.Row)
	}
	c.report.Rows++
	c.observeKinds(r)
	c.blanks.observe(r)
	if err := cmp.Or(c.checkDeclared(r.Row), c.checkBlanks(r), c.checkTexts(r.Row), c.checkAddedQuotes(r.Row)); err != nil {
		return err
	}
	if c.sum != nil {
		if string(r.key) != c.key {
			name, labels, _ := c.identify(r.Row) // a failure spoils the sum
			c.key, c.series = string(r.key), series.Series{Name: name, Device: series.NewDevice(labels)}
		}
		if len(c.typed) == 0 {
			c.sum.Add(c.series, []int64{r.at}, []float64{r.Float(c.values[0])})
		} else {
			c.sum.AddTyped(c.series, r.at, r.Float(c.values[0]), c.typeOf(r.Row), r.Cell(c.typed[0]+1))
		}
	}
	return c.tags.observe(r.Row)
}
