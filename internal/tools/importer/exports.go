package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/exporter/checksum"
	"github.com/shardline/shardline/internal/tools/render"
)

// export is a pass over a file that `shardline export` wrote, which names its own series.
type export func(phase string, visit func(s series.Series, t []int64, v []float64) error) error

// importExport restores the series of an export, once it has been read whole.
func (j *job) importExport(ctx context.Context, read export) error {
	if err := j.refuseTableOptions(); err != nil {
		return err
	}
	if j.Database != "" {
		return errors.New("an export carries its own labels, so --db does not apply")
	}
	if err := read(checking, func(series.Series, []int64, []float64) error { return nil }); err != nil {
		return err
	}
	j.report.Unit = "point"
	s, place := j.newSender(ctx), 0
	var last series.Series
	var p *piece
	return s.close(read(loading, func(of series.Series, t []int64, v []float64) error {
		for i := range t {
			if p == nil || i == 0 && of != last {
				p, last = s.newPiece(of.Name, maps.Collect(series.Labels(of.Device)), len(t)), of
			}
			place++
			s.add(p, t[i], v[i], place)
		}
		if !s.full() {
			return nil
		}
		p = nil
		return s.flush()
	}))
}

// exportRows reads rows that spell a series, and then a time and a value.
func exportRows(rows reading, identify func(cells []string) (series.Series, error)) export {
	return func(phase string, visit func(series.Series, []int64, []float64) error) error {
		var spelling []string
		var s series.Series
		t, v := make([]int64, 1), make([]float64, 1)
		return rows.ahead()(phase, func(r *row) (err error) {
			n := max(len(r.cells)-2, 0)
			if spelling == nil || !slices.Equal(spelling, r.cells[:n]) {
				spelling = slices.Clone(r.cells[:n])
				s, err = identify(spelling)
			}
			at, badTime := time.Parse(time.RFC3339, r.cell(n))
			var badValue error
			if r.floats != nil {
				v[0] = r.floats[n+1]
			} else {
				v[0], badValue = strconv.ParseFloat(r.cell(n+1), 64)
			}
			t[0] = at.UnixNano()
			if err != nil {
				return fmt.Errorf("row %d of the export names no series (%w): export again, or pass --tag-column to read it as any table", r.line, err)
			}
			if badTime != nil || badValue != nil || v[0]-v[0] != 0 || r.cut || !at.Equal(time.Unix(0, t[0])) {
				return fmt.Errorf("row %d of the export is cut short or changed: export again, or pass --tag-column to read it as any table", r.line)
			}
			return visit(s, t, v)
		})
	}
}

// exportStart matches an export's headings, and then a series in quotes. Other programs quote all the text, or none that is so plain.
var exportStart = regexp.MustCompile(`^series,time,value\r?\n"([\w:]+|[\w:]*\{.*""\})",`)

// exportEnds follows the marks of a CSV export, which has the times of its first and last rows in quotes. See render.NewExportCSV.
type exportEnds struct {
	rows, line     int
	opened, closed bool
}

func (e *exportEnds) observe(r *row) {
	if e.rows == 0 {
		e.opened = r.secondQuoted
	}
	e.rows, e.line, e.closed = e.rows+1, r.line, e.rows > 0 && r.secondQuoted
}

// check ends one export. Another may follow it in the file.
func (e *exportEnds) check() error {
	last := *e
	*e = exportEnds{}
	if last.opened && !last.closed {
		return fmt.Errorf("the export is cut short after line %d: copy or export it again, or, if rows were left out on purpose, "+
			"remove the quotes around its first time", last.line)
	}
	return nil
}

// csvExport returns nil unless the file is an export.
func (j *job) csvExport() export {
	head, _ := j.source.head(j.Encoding) // a failure recurs when the file is read
	if !exportStart.Match(head) && string(head) != render.EmptyExport || len(j.TagColumns) > 0 {
		return nil
	}
	rows := func(phase string, visit func(*row) error) error {
		return j.source.readText(phase, j.Encoding, func(text io.Reader) error {
			var ends exportEnds
			err := readRecords(text, ',', func(r *row) error {
				if r.cell(1) == "time" {
					return ends.check()
				}
				ends.observe(r)
				return visit(r)
			})
			return cmp.Or(err, ends.check())
		})
	}
	return exportRows(rows, func(cells []string) (series.Series, error) {
		selector, err := selector.Parse(strings.Join(cells, ","))
		labels := map[string]string{}
		for _, m := range selector {
			if len(m.OneOf) != 1 {
				return series.Series{}, errors.New("not one series")
			}
			labels[m.Label] = m.OneOf[0]
		}
		name := labels[series.NameLabel]
		delete(labels, series.NameLabel)
		s, bad := series.New(name, labels)
		return s, errors.Join(err, bad)
	})
}

// export returns nil unless the file has an export's metadata, and its columns: the name, the labels, the time and the value.
func (p *parquetReader) export() (export, error) {
	fields := p.file.Schema().Fields()
	n := len(fields) - 2
	sum, summed := p.checksum()
	if !p.isOurs() || n < 1 || fields[0].Name() != "name" || fields[n].Name() != "time" || fields[n+1].Name() != "value" ||
		slices.ContainsFunc(fields, func(f parquet.Field) bool { return !f.Leaf() || f.Repeated() }) {
		if summed {
			return nil, errExportDamaged
		}
		return nil, nil
	}
	var renamed map[string]string // labels, by their columns
	text, stated := p.file.Lookup("renamed_labels")
	if err := json.Unmarshal([]byte(text), &renamed); stated && err != nil {
		return nil, fmt.Errorf("the export's metadata is damaged: %w", err)
	}
	for c, f := range fields {
		column := newParquetColumn(f.Type())
		column.direct = c > n && column.isFloat
		if c < n {
			column.spell = parquet.Value.String // spaces and all
		}
		p.columns = append(p.columns, column)
		bare, prefixed := strings.CutPrefix(f.Name(), "label_")
		if prefixed && !stated && slices.ContainsFunc(fields, func(f parquet.Field) bool { return strings.EqualFold(f.Name(), bare) }) {
			return nil, fmt.Errorf("the export's column %q may be that label, or %q: export again with this release, "+
				"or pass --tag-column to read it as any table", f.Name(), bare)
		}
	}
	read := exportRows(p.read, func(cells []string) (series.Series, error) {
		labels := map[string]string{}
		for c, value := range cells[1:] {
			if value != "" {
				labels[cmp.Or(renamed[fields[1+c].Name()], fields[1+c].Name())] = value
			}
		}
		return series.New(cells[0], labels)
	})
	if !summed {
		return read, nil
	}
	return func(phase string, visit func(series.Series, []int64, []float64) error) error {
		points := checksum.New()
		err := read(phase, func(s series.Series, t []int64, v []float64) error {
			points.Add(s, t, v)
			return visit(s, t, v)
		})
		if err == nil && points.String() != sum {
			return errExportDamaged
		}
		return err
	}, nil
}

var errExportDamaged = errors.New("the export is damaged, as its checksum shows: copy or export it again")

func (p *parquetReader) isOurs() bool {
	_, ours := p.file.Lookup("snapshot")
	_, summed := p.file.Lookup(checksum.Key)
	return ours || summed
}

// checksum returns that of an export's points. A program that picks some of them may copy it, so it counts only beside export's own name.
func (p *parquetReader) checksum() (string, bool) {
	sum, stated := p.file.Lookup(checksum.Key)
	return sum, stated && strings.HasPrefix(p.file.Metadata().CreatedBy, checksum.Writer)
}
