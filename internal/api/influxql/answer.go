package influxql

import (
	"bufio"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// result is the outcome of one statement.
type result struct {
	tables []table
	err    error
}

// table is what InfluxDB calls a series. It holds rows, or else points.
type table struct {
	Name    string            `json:"name,omitempty"`
	Tags    map[string]string `json:"tags,omitempty"`
	Columns []string          `json:"columns"`
	Rows    [][]any           `json:"values,omitempty"`

	t     []int64
	cells []cells // of the other columns
	zone  *time.Location
	// These are as in frame, for a subquery.
	devices []int
	origins []series.Device
}

// cells is a column of numbers or of tags. NaN and "" stand for null.
type cells struct {
	v    []float64
	text []string
}

func writeError(w http.ResponseWriter, status int, message string) {
	writeJSON(w, status, map[string]string{"error": message})
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(marshal(body), '\n'))
}

// marshal encodes strings, numbers and collections of them, which cannot fail.
func marshal(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

// writeResults sends InfluxDB's JSON, a row at a time. A failed write means that the client has left.
func writeResults(w io.Writer, results []result, unit time.Duration) {
	out := bufio.NewWriterSize(w, 64<<10)
	b := []byte(`{"results":[`)
	for i, r := range results {
		b = appendComma(b, i)
		b = strconv.AppendInt(append(b, `{"statement_id":`...), int64(i), 10)
		if r.err != nil {
			b = append(append(b, `,"error":`...), marshal(r.err.Error())...)
		} else if len(r.tables) > 0 {
			b = append(b, `,"series":[`...)
			for j := range r.tables {
				var err error
				b, err = r.tables[j].writeJSON(out, appendComma(b, j), unit)
				if err != nil {
					return
				}
			}
			b = append(b, ']')
		}
		b = append(b, '}')
	}
	_, _ = out.Write(append(b, "]}\n"...))
	_ = out.Flush()
}

func appendComma(b []byte, index int) []byte {
	if index > 0 {
		return append(b, ',')
	}
	return b
}

// writeJSON writes b and then the table, but for its end, which it returns in b's memory.
func (tb *table) writeJSON(out io.Writer, b []byte, unit time.Duration) ([]byte, error) {
	b = append(b, marshal(tb)...)
	if len(tb.t) == 0 {
		_, err := out.Write(b)
		return b[:0], err
	}
	b = append(b[:len(b)-1], `,"values":[`...)
	for i, t := range tb.t {
		b = append(appendComma(b, i), '[')
		if unit > 0 {
			b = strconv.AppendInt(b, t/int64(unit), 10)
		} else {
			b = append(time.Unix(0, t).In(tb.zone).AppendFormat(append(b, '"'), time.RFC3339Nano), '"')
		}
		for _, c := range tb.cells {
			b = c.appendCell(append(b, ','), i)
		}
		b = append(b, ']')
		if _, err := out.Write(b); err != nil {
			return nil, err
		}
		b = b[:0]
	}
	return append(b, "]}"...), nil
}

func (c cells) appendCell(b []byte, row int) []byte {
	switch {
	case c.text == nil:
		return appendValue(b, c.v[row])
	case c.text[row] == "":
		return append(b, "null"...)
	}
	return append(b, marshal(c.text[row])...)
}

func appendValue(b []byte, v float64) []byte {
	switch size := math.Abs(v); {
	case math.IsNaN(v) || math.IsInf(v, 0):
		return append(b, "null"...)
	case v == 0 && math.Signbit(v):
		return append(b, "-0.0"...)
	case v != 0 && (size < 1e-6 || size >= 1e21):
		return strconv.AppendFloat(b, v, 'e', -1, 64)
	}
	return strconv.AppendFloat(b, v, 'f', -1, 64)
}
