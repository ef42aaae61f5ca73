package flat

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"strconv"
	"strings"
	"time"
)

const csvChunkBytes = 64 << 10

type csvWriter struct {
	out      EndMarker
	layout   *Layout
	zone     *time.Location
	headings []byte // until they are written
	text     []byte // the rows that have not been
	naming   []byte
}

func newCSVWriter(w io.Writer, l *Layout, zone *time.Location) *csvWriter {
	c, headings := &csvWriter{out: EndMarker{To: w, Column: -1}, layout: l, zone: cmp.Or(zone, time.UTC)}, l.Headings()
	for _, heading := range headings {
		c.headings = append(appendText(c.headings, heading), ',')
	}
	c.headings[len(c.headings)-1] = '\n'
	if l.Columns[0].Kind == Time {
		c.out.Column = len(headings) - len(l.Columns)
	}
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
		c.text = append(c.text, c.naming...)
		for i := range b.Cells {
			if at, found := b.Cells[i].find(row); found {
				c.appendCell(&c.layout.Columns[i], &b.Cells[i], at)
			}
			c.text = append(c.text, ',')
		}
		if c.text[len(c.text)-1] = '\n'; len(c.text) >= csvChunkBytes {
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	return nil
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
	if c.headings != nil {
		if _, err := c.out.To.Write(c.headings); err != nil {
			return err
		}
		c.headings = nil
	}
	err := c.out.Write(c.text)
	c.text = c.text[:0]
	return err
}

func (c *csvWriter) Close() error {
	if err := c.flush(); err != nil {
		return err
	}
	return c.out.Close()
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
