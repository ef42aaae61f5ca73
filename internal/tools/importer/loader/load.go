// Package loader stores a file's points. It guesses nothing: a table must fit its mapping in every row, or nothing is sent.
package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Job is the loading of one file.
type Job struct {
	Client *client.Client // nil to check the file and store nothing
	Report *Report
	// RequestSize is the points of a request, or the bytes of one of line protocol. Tests lower it.
	RequestSize int

	spool *spool // if not nil, it takes the points in place of Client
}

// table is an open file under its mapping.
type table struct {
	*mapping.Mapping
	file   *reader.Table
	labels map[string]string // of every series

	values, naming, texts, asides, typed []int             // the columns in those roles
	above                                []reader.Row      // the rows before the data
	gists                                map[string]bool   // of those
	stored                               []int             // those of values, and then of text
	kinds                                map[string][]kind // of the series in the columns of values, by key
	lastCellCut                          bool              // the file ends inside a cell
	fromDatabase                         bool              // trimming may merge its series
	spaced                               bool              // a space follows each delimiter of its headings
	timeHeading                          string            // what those have in place of a time

	quoting    flat.Quoting // that a node gives a table of this form
	quotedText bool         // the text of an export has added quotes
}

// Table checks a whole table against a mapping that has passed its Check, and then stores it.
// The labels are those of every series.
func (j *Job) Table(ctx context.Context, file *reader.Table, m *mapping.Mapping, labels map[string]string) error {
	t := &table{
		Mapping: m, file: file, labels: labels, gists: map[string]bool{}, kinds: map[string][]kind{}, quoting: flat.Changeable,
		values: m.With(mapping.Value), naming: m.With(mapping.Naming...), texts: m.With(mapping.Text), asides: m.With(mapping.Aside), typed: m.With(mapping.Type),
	}
	t.stored, t.fromDatabase = slices.Concat(t.values, t.texts), isFromDatabase(m)
	if m.With(mapping.Labels) != nil {
		t.quoting = flat.Harmful
	}
	if len(t.texts) > 0 {
		stated := m.Columns[t.texts[0]].Quotes
		t.quotedText = stated == mapping.AddedQuotes || stated == "" && (file.Delimiter != 0 || m.With(mapping.Series) != nil)
	}
	if err := t.check(j.Report); err != nil {
		return err
	}
	p := &pass{table: t, report: j.Report, sender: j.newSender(ctx), devices: map[string]*device{}, worded: map[int]bool{}, marked: map[int]bool{}}
	return p.sender.close(t.rows(reader.Loading, p.add))
}

// timed is a row with its time, or why that cannot be stored.
type timed struct {
	*reader.Row
	key  []byte // of the cells that name its series
	when string
	at   int64
	err  error

	padded bool // the blanks around its bare cells are no part of them
}

// rows calls visit with each row from the data's first, after it has filled in any label from the row above.
func (t *table) rows(phase string, visit func(*timed) error) error {
	clock, above := t.Time.NewClock(), make([]string, len(t.Columns))
	var row timed
	return t.file.Rows.Ahead()(phase, func(r *reader.Row) error {
		if err := t.checkConstant(r); err != nil {
			return err
		}
		if r.Line < t.DataLine && phase == reader.Checking {
			return t.takeTitle(r)
		} else if r.Line < t.DataLine || r.IsAnnotation() {
			return nil
		}
		row.Row, row.when = r, t.Time.Parts.Text(r)
		mayBeData := parse.HasDigit(row.when) && row.when != t.timeHeading // headings that come again must stay as they were
		if mayBeData {
			t.RestoreBlanks(r, t.naming)
		}
		if row.padded = (t.typed != nil || r.IsDeclared()) && (t.spaced || t.IsPadded(r, t.Time.Parts)); row.padded {
			r.DropBlanks(t.stored) // checkBlanks must still see those of the tags
		}
		for _, c := range t.naming {
			if t.Columns[c].Empty == mapping.TagAbove && mayBeData {
				r.Cells = append(slices.Clone(r.Cells), make([]string, max(c+1-len(r.Cells), 0))...)
				above[c] = cmp.Or(r.Cell(c), above[c])
				r.Cells[c] = above[c]
			}
		}
		row.key = r.AppendKey(row.key[:0], t.naming)
		row.at, row.err = clock.Instant(row.when, row.key)
		return visit(&row)
	})
}

// pass is the last reading of a table, which sends its points and lists what it cannot.
type pass struct {
	*table
	report  *Report
	sender  *sender
	devices map[string]*device // of the batch being filled
	last    *device
	worded  map[int]bool // the columns of values that have had words
	marked  map[int]bool // and a series of only marks
}

// device is the points of one key in the current batch.
type device struct {
	key    string
	name   string // if its rows give one
	labels map[string]string
	kinds  []kind
	pieces []pieces // for each stored column
}

type pieces struct{ numbers, text *piece }

// add accounts for each cell of values and text in a row: it holds nothing, or is sent, or is refused.
func (p *pass) add(r *timed) (err error) {
	d := p.last
	if d == nil || d.key != string(r.key) {
		d = p.devices[string(r.key)]
	}
	switch why := p.misshapen(r.Row); {
	case why != "":
		err = errors.New(why)
	case r.err != nil:
		err = fmt.Errorf("the time %.60q %w", r.when, r.err)
	case d == nil:
		d = &device{key: string(r.key), kinds: p.kindsOf(r), pieces: make([]pieces, len(p.stored))}
		d.name, d.labels, err = p.identify(r.Row)
		if err == nil {
			p.devices[d.key] = d
		}
	}
	if err != nil {
		if n := p.strayValues(r); n > 0 && !p.gists[gist(r.Row)] {
			p.report.refuse(r.Line, n, "%v", err)
		}
		return nil
	}
	for i, c := range p.stored {
		var cell content
		if i < len(p.values) {
			cell, err = p.value(r.Row, c, d.kinds[i])
		} else {
			cell, err = p.text(r.Row, c)
		}
		if err == nil {
			err = p.store(d, r, i, c, cell)
		}
		if err != nil {
			p.report.refuse(r.Line, 1, "%.60q in %q %v", r.Cell(c), p.NameOf(c), err)
		}
	}
	if p.last = d; !p.sender.full() {
		return nil
	}
	clear(p.devices)
	p.last = nil
	return p.sender.flush()
}

// store sends a cell's point. The cell is in the column at some place among those of values and then of text.
func (p *pass) store(d *device, r *timed, place, column int, cell content) error {
	switch to := &d.pieces[place]; cell.kind {
	case number:
		if cell.v != math.Floor(cell.v) && (p.isInteger(r.Row, column) || to.numbers != nil && to.numbers.Integer) {
			return errors.New("is not the integer that its column is stated to hold")
		}
		if to.numbers == nil {
			to.numbers = p.sender.newPiece(cmp.Or(d.name, p.NameOf(column)), d.labels, p.sender.usualPiece)
			to.numbers.Integer = p.isInteger(r.Row, column)
		}
		p.sender.add(to.numbers, r.at, cell.v, r.Line)
	case words:
		if err := spell.Check(cell.text); err != nil {
			return fmt.Errorf("cannot be stored: %w", err)
		}
		if to.text == nil {
			to.text = p.sender.newPiece(p.textName(d, column), d.labels, 0)
		}
		if place < len(p.values) && !p.worded[column] {
			p.worded[column] = true
			p.report.note("%q has words, such as %.40q on %s %d, which are stored as text", p.NameOf(column), cell.text, p.file.Unit, r.Line)
		}
		p.sender.addText(to.text, r.at, cell.text, r.Line)
	case nothing, marks:
		if place < len(p.values) && d.kinds[place] == marks && p.Marks == "" && !p.marked[column] && mayBeText(r.Cell(column)) {
			p.marked[column] = true
			p.report.note("a series of %q has only marks for no value, such as %.40q (--marks text stores them)", p.NameOf(column), r.Cell(column))
		}
	}
	return nil
}

func (t *table) isInteger(r *reader.Row, column int) bool {
	return t.typeOf(r) == "integer" || t.Columns[column].Integer || r.Declared(column).IsInteger()
}
