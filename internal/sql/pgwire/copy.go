package pgwire

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/shardline/shardline/internal/sql/value"
)

const (
	binaryCopyHeader  = "PGCOPY\n\xff\r\n\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" // the signature, no flags and no extension
	binaryCopyTrailer = "\xff\xff"
)

// copyFormat is the options of a COPY TO.
type copyFormat struct {
	binary, csv, header bool
	delimiter           byte
	null                string
}

func parseCopyOptions(options map[string]string) (f copyFormat, _ error) {
	switch format := cmp.Or(strings.ToLower(options["format"]), "text"); format {
	case "text":
		f = copyFormat{delimiter: '\t', null: `\N`}
	case "csv":
		f = copyFormat{csv: true, delimiter: ','}
	case "binary":
		f = copyFormat{binary: true}
	default:
		return f, value.Errorf(value.InvalidParameterValue, "COPY format %q not recognized", format)
	}
	for name, text := range options {
		yes, err := value.ParseText(value.Bool, text, nil)
		switch {
		case name == "format":
		case name == "header" && err == nil && !f.binary:
			f.header = yes.Bool()
		case name == "null" && !strings.ContainsAny(text, "\t,;|\"\r\n") && !f.binary:
			f.null = text
		case name == "delimiter" && len(text) == 1 && strings.Contains("\t,;|", text) && !f.binary:
			f.delimiter = text[0]
		default:
			return f, value.Unsupported("the option %s %q of this COPY", name, text)
		}
	}
	return f, nil
}

// copyOut sends a message for each row, as PostgreSQL does and some clients expect.
func (c *conn) copyOut(r *result, options map[string]string) (rows int64, _ error) {
	f, err := parseCopyOptions(options)
	if err != nil {
		return 0, err
	}
	columns := r.query.Columns
	start := &pgproto3.CopyOutResponse{ColumnFormatCodes: make([]uint16, len(columns))}
	formats, pending := slices.Repeat([]int16{pgproto3.BinaryFormat}, len(columns)), binaryCopyHeader
	if f.binary {
		start.OverallFormat, start.ColumnFormatCodes = pgproto3.BinaryFormat, slices.Repeat([]uint16{pgproto3.BinaryFormat}, len(columns))
	}
	c.send(start)
	if f.header {
		var line []byte
		for i, column := range columns {
			line = f.appendCell(f.separated(line, i), column.Name, len(columns))
		}
		c.send(&pgproto3.CopyData{Data: append(line, '\n')})
	}
	rows, err = c.read(r, math.MaxInt64, func(row []value.Value) error {
		return c.sendBody('d', func(out []byte) ([]byte, error) {
			if !f.binary {
				return f.appendLine(out, columns, row, r.settings)
			}
			out, pending = append(out, pending...), ""
			return appendRow(out, columns, formats, row, r.settings)
		})
	})
	if err != nil {
		return 0, err
	}
	if f.binary {
		c.send(&pgproto3.CopyData{Data: []byte(pending + binaryCopyTrailer)})
	}
	c.send(&pgproto3.CopyDone{})
	return rows, nil
}

func (f copyFormat) separated(out []byte, column int) []byte {
	if column == 0 {
		return out
	}
	return append(out, f.delimiter)
}

func (f copyFormat) appendLine(out []byte, columns []value.Column, row []value.Value, settings *value.Settings) ([]byte, error) {
	for i, column := range columns {
		if out = f.separated(out, i); row[i].IsNull() {
			out = append(out, f.null...)
			continue
		}
		plain, err := appendText(out, column.Type, row[i], settings)
		if err != nil {
			return nil, err
		}
		out = f.appendCell(plain[:len(out)], string(plain[len(out):]), len(columns))
	}
	return append(out, '\n'), nil
}

func (f copyFormat) appendCell(out []byte, text string, columns int) []byte {
	if f.csv {
		endsCopy := columns == 1 && text == `\.`
		if text == f.null || endsCopy || strings.ContainsAny(text, "\"\r\n") || strings.IndexByte(text, f.delimiter) >= 0 {
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
		return append(out, text...)
	}
	for _, b := range []byte(text) {
		if i := strings.IndexByte("\\\b\f\n\r\t\v", b); i >= 0 {
			out = append(out, '\\', `\bfnrtv`[i])
		} else if b == f.delimiter {
			out = append(out, '\\', b)
		} else {
			out = append(out, b)
		}
	}
	return out
}
