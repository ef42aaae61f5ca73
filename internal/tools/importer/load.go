package importer

import (
	"cmp"
	"context"
	"maps"
	"math"
	"strings"
)

// loader is the second reading of a table, which sends its points.
type loader struct {
	table   *table
	times   *timeline
	columns []*column
	indexes []int // of the columns
	labels  map[string]string
	report  *Report
	sender  *sender

	devices map[string]*device // of the batch being filled
	key     []byte
}

// device is the points of one set of tags in the current batch.
type device struct {
	labels  map[string]string
	columns []*piece
}

func (j *job) load(ctx context.Context, t *table, times *timeline, columns []*column, labels map[string]string) error {
	l := &loader{
		table: t, times: times, columns: columns, labels: labels,
		report: j.report, sender: j.newSender(ctx), devices: map[string]*device{},
	}
	for _, c := range columns {
		l.indexes = append(l.indexes, c.index)
	}
	times.rewind()
	err := t.rows(loading, func(r *row) error {
		l.add(r)
		if !l.sender.full() {
			return nil
		}
		clear(l.devices)
		return l.sender.flush()
	})
	return l.sender.close(err)
}

func (l *loader) add(r *row) {
	if why := l.table.misshapen(r); why != "" {
		l.refuseRow(r, "%s", why)
		return
	}
	l.key = l.table.appendDevice(l.key[:0], r)
	when := l.table.time.text(r)
	t, err := l.times.instant(when, l.key)
	if err != nil {
		l.refuseRow(r, "the time %.60q %v", when, err)
		return
	}
	d, err := l.device(r)
	if err != nil {
		l.refuseRow(r, "%v", err)
		return
	}
	for i, c := range l.columns {
		if v, ok := l.value(r, c); ok {
			if d.columns[i] == nil {
				d.columns[i] = l.sender.newPiece(c.name, d.labels, l.sender.usualPiece)
			}
			l.sender.add(d.columns[i], t, v, r.line)
		}
	}
}

// refuseRow reports a row that holds values.
func (l *loader) refuseRow(r *row, format string, args ...any) {
	if n := l.table.strayValues(r, l.indexes); n > 0 && !l.table.repeatsTop(r) {
		l.report.refuse(r.line, n, format, args...)
	}
}

func (l *loader) device(r *row) (*device, error) {
	if d := l.devices[string(l.key)]; d != nil {
		return d, nil
	}
	d := &device{labels: maps.Clone(l.labels), columns: make([]*piece, len(l.columns))}
	for _, c := range l.table.tags {
		name := l.table.name(c)
		d.labels[name] = cmp.Or(strings.Clone(r.cell(c)), d.labels[name])
	}
	if err := checkLabels(d.labels); err != nil {
		return nil, err
	}
	l.devices[string(l.key)] = d
	return d, nil
}

func (l *loader) value(r *row, c *column) (float64, bool) {
	cell := r.cell(c.index)
	if cell == "" && r.floats != nil {
		v := r.floats[c.index]
		if math.IsInf(v, 0) {
			l.report.refuse(r.line, 1, "%v in %q %v", v, c.name, errNotFinite)
		}
		return v, v-v == 0
	}
	f, plain := classify(cell)
	if !f.numeric() {
		// Among numbers, a word such as "error" stands for no value, but "12.5x" is a value gone wrong.
		if f == dressed || f == text && hasDigit(cell) && !isSheetError(cell) {
			l.report.refuse(r.line, 1, "%.60q in %q is not a plain number", cell, c.name)
		}
		return 0, false
	}
	v, err := parseNumber(cell, f, plain, c.decimal)
	if err != nil {
		l.report.refuse(r.line, 1, "%.60s in %q %v", cell, c.name, err)
	}
	return v, err == nil
}
