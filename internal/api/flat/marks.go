package flat

import (
	"bytes"
	"encoding/csv"
	"io"
	"slices"
)

// EndMarker writes the rows of a CSV table so that they show whether it is whole: the times of the first and last are in quotes,
// unless they are one row. To a reader of CSV, quotes change nothing.
type EndMarker struct {
	To     io.Writer
	Column int // of the times, which is not the last; negative if there are none

	latest []byte // the row that may be the last
	begun  bool   // an earlier one has been written
}

// Write takes whole rows. If they are another table's, it removes their marks.
func (m *EndMarker) Write(rows []byte) error {
	if len(rows) == 0 {
		return nil
	}
	second := bytes.IndexByte(rows, '\n') + 1
	last := bytes.LastIndexByte(rows[:len(rows)-1], '\n') + 1
	if err := m.follow(rows[:second]); err != nil || last == 0 {
		return err
	}
	if err := m.follow(rows[last:]); err != nil {
		return err
	}
	_, err := m.To.Write(rows[second:last])
	return err
}

// follow writes the latest row, and keeps another in its place.
func (m *EndMarker) follow(row []byte) (err error) {
	if len(m.latest) > 0 {
		err = m.writeLatest(!m.begun)
		m.begun = true
	}
	m.latest = append(m.latest[:0], row...)
	return err
}

// Close writes the last row.
func (m *EndMarker) Close() error {
	if len(m.latest) == 0 {
		return nil
	}
	return m.writeLatest(m.begun)
}

func (m *EndMarker) writeLatest(marked bool) error {
	row := m.latest
	in := csv.NewReader(bytes.NewReader(row))
	cells, err := in.Read()
	if err == nil && m.Column >= 0 && m.Column+1 < len(cells) && cells[m.Column] != "" {
		_, from := in.FieldPos(m.Column) // which counts from 1
		_, next := in.FieldPos(m.Column + 1)
		cell := cells[m.Column]
		if marked {
			cell = `"` + cell + `"`
		}
		row = slices.Concat(row[:from-1], []byte(cell), row[next-2:])
	}
	_, err = m.To.Write(row)
	return err
}
