package influxql

import (
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/query/plan"
)

const msgpackType = "application/x-msgpack"

// wantsMsgpack is for influxdb-python's DataFrameClient, which can read chunks only as one document of MessagePack.
// It always asks for that, and otherwise takes JSON as well.
func wantsMsgpack(r *http.Request) bool {
	return r.Header.Get("Accept") == msgpackType && r.FormValue("chunked") == "true"
}

// writeMsgpack sends what writeResults would, for results that have no error. A failed write means that the client has left.
func writeMsgpack(w io.Writer, results []result, unit time.Duration) {
	list := func(b []byte, name string, n int) []byte {
		return msgp.AppendArrayHeader(msgp.AppendString(b, name), uint32(n))
	}
	b := list(msgp.AppendMapHeader(nil, 1), "results", len(results))
	for id, r := range results {
		b = list(msgp.AppendInt(msgp.AppendString(msgp.AppendMapHeader(b, 2), "statement_id"), id), "series", len(r.tables))
		for i := range r.tables {
			tb := &r.tables[i]
			b = list(appendHeading(b, tb), "values", len(tb.Rows)+len(tb.T))
			for row := range len(tb.Rows) + len(tb.T) {
				if b = appendPackedRow(b, tb, row, unit); len(b) < 64<<10 {
					continue
				}
				if _, err := w.Write(b); err != nil {
					return
				}
				b = b[:0]
			}
		}
	}
	_, _ = w.Write(b)
}

// appendHeading begins a table's map, which then lacks one member.
func appendHeading(b []byte, tb *plan.Table) []byte {
	b = msgp.AppendMapHeader(b, uint32(2+min(len(tb.Name), 1)+min(len(tb.Tags), 1)))
	if tb.Name != "" {
		b = msgp.AppendString(msgp.AppendString(b, "name"), tb.Name)
	}
	if len(tb.Tags) > 0 {
		b = msgp.AppendMapHeader(msgp.AppendString(b, "tags"), uint32(len(tb.Tags)))
	}
	for _, key := range slices.Sorted(maps.Keys(tb.Tags)) {
		b = msgp.AppendString(msgp.AppendString(b, key), tb.Tags[key])
	}
	b, _ = msgp.AppendIntf(msgp.AppendString(b, "columns"), tb.Columns) // strings cannot fail
	return b
}

func appendPackedRow(b []byte, tb *plan.Table, row int, unit time.Duration) []byte {
	if len(tb.Rows) > 0 {
		b, _ = msgp.AppendIntf(b, tb.Rows[row]) // nor can numbers
		return b
	}
	if b = msgp.AppendArrayHeader(b, uint32(1+len(tb.Cells))); unit > 0 {
		b = msgp.AppendInt64(b, tb.T[row]/int64(unit))
	} else {
		b = msgp.AppendString(b, time.Unix(0, tb.T[row]).In(tb.Zone).Format(time.RFC3339Nano))
	}
	for _, c := range tb.Cells {
		b = appendPackedCell(b, c.At(row), row)
	}
	return b
}

func appendPackedCell(b []byte, c plan.Cells, row int) []byte {
	switch {
	case c.Strings != nil:
		if s, ok := c.String(row); ok {
			return msgp.AppendString(b, s)
		}
	case c.Text != nil:
		if c.Text[row] != "" || c.Grouped {
			return msgp.AppendString(b, c.Text[row])
		}
	case math.Abs(c.V[row]) <= 1<<53 && math.Float64bits(float64(int64(c.V[row]))) == math.Float64bits(c.V[row]):
		return msgp.AppendInt64(b, int64(c.V[row]))
	case math.Abs(c.V[row]) <= math.MaxFloat64:
		return msgp.AppendFloat64(b, c.V[row])
	}
	return msgp.AppendNil(b)
}
