package pgwire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/value"
)

func rowDescription(columns []value.Column, formats []int16) *pgproto3.RowDescription {
	fields := make([]pgproto3.FieldDescription, len(columns))
	for i, c := range columns {
		fields[i] = pgproto3.FieldDescription{Name: []byte(c.Name), DataTypeOID: uint32(c.Type), DataTypeSize: c.Type.Size(), TypeModifier: -1}
		if formats != nil {
			fields[i].Format = formats[i]
		}
	}
	return &pgproto3.RowDescription{Fields: fields}
}

// sendBody sends a message that body appends, which spares a row's values a copy. After an error it sends nothing.
func (c *conn) sendBody(kind byte, body func([]byte) ([]byte, error)) error {
	out, err := body(append(c.out, kind, 0, 0, 0, 0))
	if err != nil {
		return err
	}
	length := out[len(c.out)+1:]
	binary.BigEndian.PutUint32(length, uint32(len(length)))
	c.out = out
	return nil
}

// rowSender returns a function that sends a row in a portal's formats.
func (c *conn) rowSender(p *portal, settings *value.Settings) func([]value.Value) error {
	return func(row []value.Value) error {
		return c.sendBody('D', func(out []byte) ([]byte, error) { return appendRow(out, p.columns, p.formats, row, settings) })
	}
}

func (c *conn) sendTexts(p *portal, rows [][]string) error {
	send := c.rowSender(p, nil)
	for _, texts := range rows {
		var row []value.Value
		for _, text := range texts {
			row = append(row, value.NewText(text))
		}
		if err := cmp.Or(send(row), c.flushIfFull()); err != nil {
			return err
		}
	}
	return nil
}

// appendRow appends the count of the values, and each with its length. A binary COPY has the same form.
func appendRow(out []byte, columns []value.Column, formats []int16, row []value.Value, settings *value.Settings) (_ []byte, err error) {
	out = binary.BigEndian.AppendUint16(out, uint16(len(columns)))
	for i, c := range columns {
		out = binary.BigEndian.AppendUint32(out, math.MaxUint32)
		if row[i].IsNull() {
			continue
		}
		start := len(out)
		if formats != nil && formats[i] == pgproto3.BinaryFormat && c.Type != value.Text {
			out, err = value.AppendBinary(out, c.Type, row[i])
		} else {
			out, err = appendText(out, c.Type, row[i], settings)
		}
		if err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint32(out[start-4:], uint32(len(out)-start))
	}
	return out, nil
}

// appendText refuses a stored string that PostgreSQL could not hold, and that clients would take for a shorter one.
func appendText(out []byte, t value.Type, v value.Value, settings *value.Settings) ([]byte, error) {
	start := len(out)
	if out = value.AppendText(out, t, v, settings); bytes.IndexByte(out[start:], 0) >= 0 {
		return nil, value.Unsupported("text with a zero byte")
	}
	return out, nil
}
