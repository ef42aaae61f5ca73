// Package loader stores a file's points. It guesses nothing: a table must fit its mapping in every row, or nothing is sent.
package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/client"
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

	values, naming, texts, asides, typed []int           // the columns in those roles
	above                                []reader.Row    // the rows before the data
	gists                                map[string]bool // of those
	types                                []string        // that InfluxDB's CSV gives the columns of its current table
	lastCellCut                          bool            // the file ends inside a cell
}

// Table checks a whole table against a mapping that has passed its Check, and then stores it.
// The labels are those of every series.
func (j *Job) Table(ctx context.Context, file *reader.Table, m *mapping.Mapping, labels map[string]string) error {
	t := &table{
		Mapping: m, file: file, labels: labels, gists: map[string]bool{},
		values: m.With(mapping.Value), naming: m.With(mapping.Naming...), texts: m.With(mapping.Text), asides: m.With(mapping.Aside), typed: m.With(mapping.Type),
	}
	if err := t.check(j.Report); err != nil {
		return err
	}
	p := &pass{table: t, report: j.Report, sender: j.newSender(ctx), devices: map[string]*device{}}
	return p.sender.close(t.rows(reader.Loading, p.add))
}

// timed is a row with its time, or why that cannot be stored.
type timed struct {
	*reader.Row
	key  []byte // of the cells that name its series
	when string
	at   int64
	err  error
}

// rows calls visit with each row from the data's first, after it has filled in any label from the row above.
func (t *table) rows(phase string, visit func(*timed) error) error {
	clock, above := t.Time.NewClock(), make([]string, len(t.Columns))
	var row timed
	return t.file.Rows.Ahead()(phase, func(r *reader.Row) error {
		annotation := r.IsAnnotation()
		if annotation && r.Cells[0] == "#datatype" {
			t.types = slices.Clone(r.Cells)
		}
		if r.Line < t.DataLine && phase == reader.Checking {
			return t.takeTitle(r)
		} else if r.Line < t.DataLine || annotation {
			return nil
		}
		row.Row, row.when = r, t.Time.Parts.Text(r)
		for _, c := range t.naming {
			if t.Columns[c].Empty == mapping.TagAbove && parse.HasDigit(row.when) {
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
}

// device is the points of one key in the current batch.
type device struct {
	key    string
	name   string // if its rows give one
	labels map[string]string
	pieces []*piece
}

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
		d = &device{key: string(r.key), pieces: make([]*piece, len(p.values)+len(p.texts))}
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
	for i, c := range p.values {
		v, ok, err := p.value(r.Row, c)
		if ok && v != math.Floor(v) && (p.isInteger(r.Row, c) || d.pieces[i] != nil && d.pieces[i].Integer) {
			ok, err = false, errors.New("is not the integer that its column is stated to hold")
		}
		if ok {
			if d.pieces[i] == nil {
				d.pieces[i] = p.sender.newPiece(cmp.Or(d.name, p.NameOf(c)), d.labels, p.sender.usualPiece)
				d.pieces[i].Integer = p.isInteger(r.Row, c)
			}
			p.sender.add(d.pieces[i], r.at, v, r.Line)
		} else if err != nil {
			p.report.refuse(r.Line, 1, "%.60q in %q %v", r.Cell(c), p.NameOf(c), err)
		}
	}
	p.addTexts(d, r)
	if p.last = d; !p.sender.full() {
		return nil
	}
	clear(p.devices)
	p.last = nil
	return p.sender.flush()
}

func (t *table) isInteger(r *reader.Row, column int) bool {
	return t.typeOf(r) == "integer" || t.Columns[column].Integer || column < len(t.types) && strings.HasSuffix(strings.ToLower(t.types[column]), "long")
}

var (
	errNotPlain = errors.New("is not a plain number")
	errNoMark   = errors.New(`is ambiguous, and the mapping gives its column no "decimal"`)
)

// value reads a cell of values. One that has no value is no error.
func (t *table) value(r *reader.Row, column int) (v float64, ok bool, err error) {
	if v = r.Float(column); math.IsInf(v, 0) {
		return 0, false, parse.ErrNotFinite
	} else if !math.IsNaN(v) {
		return v, true, nil
	}
	cell, mark := r.Cell(column), byte('.')
	f, plain := parse.Classify(cell)
	if !f.Numeric() {
		// Among numbers, a word such as "error" stands for no value, but "12.5x" is a value gone wrong.
		if f == parse.Dressed || f == parse.Text && parse.HasDigit(cell) && !parse.IsSheetError(cell) {
			err = errNotPlain
		}
		return 0, false, err
	}
	if stated := t.Columns[column].Decimal; stated == mapping.Comma {
		mark = ','
	} else if stated == "" && f >= parse.DotEither {
		return 0, false, errNoMark
	}
	v, err = parse.Number(cell, f, plain, mark)
	return v, err == nil, err
}
