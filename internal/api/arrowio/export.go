package arrowio

import (
	"errors"

	"github.com/shardline/shardline/internal/model/series"
)

// exportRowPoints is the length of an export's rows, but for each series' last.
const exportRowPoints = 64 << 10

// ExportWriter is a Writer whose bytes depend only on the points, and not on the pieces in which they come. It cuts a series
// every exportRowPoints, and text also once a row has batchTextBytes.
type ExportWriter struct {
	to *Writer

	// The row that has not ended.
	series    series.Series
	as        series.Type
	t         []int64
	v         []float64
	text      []string
	textBytes int
}

// NewExportWriter takes over a Writer.
func NewExportWriter(to *Writer) *ExportWriter { return &ExportWriter{to: to} }

var errUnequalColumns = errors.New("times and values differ in number")

// WriteTyped takes the next numbers of a series.
func (e *ExportWriter) WriteTyped(s series.Series, as series.Type, t []int64, v []float64) error {
	if len(t) != len(v) {
		return errUnequalColumns
	}
	for len(t) > 0 {
		if err := e.makeRoom(s, as); err != nil {
			return err
		}
		n := min(len(t), exportRowPoints-len(e.t))
		e.t, e.v = append(e.t, t[:n]...), append(e.v, v[:n]...)
		t, v = t[n:], v[n:]
	}
	return nil
}

// WriteText takes the next strings of a series, and keeps them for a while.
func (e *ExportWriter) WriteText(s series.Series, t []int64, all []string) error {
	if len(t) != len(all) {
		return errUnequalColumns
	}
	s = s.Text()
	for i, one := range all {
		if err := e.makeRoom(s, series.Float); err != nil {
			return err
		}
		e.t, e.text, e.textBytes = append(e.t, t[i]), append(e.text, one), e.textBytes+len(one)
	}
	return nil
}

// makeRoom ends the row, unless it can take a point of a series.
func (e *ExportWriter) makeRoom(s series.Series, as series.Type) error {
	if s == e.series && as == e.as && len(e.t) < exportRowPoints && e.textBytes < batchTextBytes {
		return nil
	}
	err := e.endRow()
	e.series, e.as = s, as
	return err
}

func (e *ExportWriter) endRow() (err error) {
	switch {
	case len(e.text) > 0:
		err = e.to.WriteText(e.series, e.t, e.text)
	case len(e.t) > 0:
		err = e.to.WriteTyped(e.series, e.as, e.t, e.v)
	}
	clear(e.text)
	e.t, e.v, e.text, e.textBytes = e.t[:0], e.v[:0], e.text[:0], 0
	return err
}

// Close marks the stream as whole.
func (e *ExportWriter) Close() error {
	if err := e.endRow(); err != nil {
		return err
	}
	return e.to.Close()
}
