package flat

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const csvChunkBytes = 64 << 10

// csvWriter shows whether its table is whole: the times of the first and last rows are in quotes, unless they are one row.
// To a reader of CSV, quotes change nothing.
type csvWriter struct {
	to     io.Writer
	layout *Layout
	zone   *time.Location
	text   []byte // that has not been written
	naming []byte

	rows             int
	timeFrom, timeTo int // of the latest row, in text
}

func newCSVWriter(w io.Writer, l *Layout, zone *time.Location) *csvWriter {
	c := &csvWriter{to: w, layout: l, zone: cmp.Or(zone, time.UTC)}
	for _, heading := range l.Headings() {
		c.text = append(appendText(c.text, heading), ',')
	}
	c.text[len(c.text)-1] = '\n'
	return c
}

func (c *csvWriter) Write(b *Block) error {
	c.naming = c.naming[:0]
	for _, cell := range c.layout.naming(b.Series) {
		if cell != "" {
			c.naming = appendText(c.naming, cell)
		}
		c.naming = append(c.naming, ',')
	}
	for row := range b.Rows {
		if c.rows++; c.rows == 2 {
			c.markLatest()
		}
		if len(c.text) >= csvChunkBytes {
			if err := c.flush(); err != nil {
				return err
			}
		}
		c.text = append(c.text, c.naming...)
		c.timeFrom = len(c.text)
		for i := range b.Cells {
			if at, found := b.Cells[i].find(row); found {
				c.appendCell(&c.layout.Columns[i], &b.Cells[i], at)
			}
			if i == 0 {
				c.timeTo = len(c.text)
			}
			c.text = append(c.text, ',')
		}
		c.text[len(c.text)-1] = '\n'
	}
	return nil
}

// markLatest quotes that row's time, if it has one.
func (c *csvWriter) markLatest() {
	if c.layout.Columns[0].Kind == Time && c.timeTo > c.timeFrom {
		c.text = slices.Insert(slices.Insert(c.text, c.timeTo, '"'), c.timeFrom, '"')
	}
}

func (c *csvWriter) appendCell(column *Column, cells *Cells, row int) {
	switch column.Kind {
	case Float:
		from := len(c.text)
		// Readers guess a column's type from its first rows, and some then round the others.
		if c.text = AppendValue(c.text, cells.Floats[row]); !bytes.ContainsAny(c.text[from:], ".e") {
			c.text = append(c.text, ".0"...)
		}
	case Integer:
		c.text = strconv.AppendInt(c.text, cells.Integers[row], 10)
	case Text:
		c.text = appendText(c.text, cells.Texts[row])
	case Time:
		layout := "2006-01-02T15:04:05.000000000Z07:00"
		if column.Whole {
			layout = time.RFC3339
		}
		c.text = InZone(cells.Integers[row], c.zone).AppendFormat(c.text, layout)
	}
}

func (c *csvWriter) flush() error {
	_, err := c.to.Write(c.text)
	c.text = c.text[:0]
	return err
}

func (c *csvWriter) Close() error {
	if c.rows > 1 {
		c.markLatest()
	}
	return c.flush()
}

// AppendValue writes the shortest text that reads back as the same float64.
func AppendValue(b []byte, v float64) []byte {
	if size := math.Abs(v); v != 0 && (size < 1e-6 || size >= 1e15) {
		return strconv.AppendFloat(b, v, 'e', -1, 64)
	}
	if v == 0 && math.Signbit(v) {
		return append(b, "-0.0"...)
	}
	return strconv.AppendFloat(b, v, 'f', -1, 64)
}

// InZone returns a time in a zone, or in UTC if RFC 3339 cannot spell its offset, as with old local mean times.
func InZone(t int64, zone *time.Location) time.Time {
	local := time.Unix(0, t).In(zone)
	if _, offset := local.Zone(); offset%60 != 0 {
		return local.UTC()
	}
	return local
}

// appendText appends a cell, which has no line break.
func appendText(b []byte, s string) []byte {
	s = Changeable.Cell(s)
	if !strings.ContainsAny(s, `",;`) {
		return append(b, s...)
	}
	return append(append(append(b, '"'), strings.ReplaceAll(s, `"`, `""`)...), '"')
}
