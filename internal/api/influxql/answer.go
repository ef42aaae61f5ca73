package influxql

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/plan"
)

// result is the outcome of one statement.
type result struct {
	tables []plan.Table
	err    error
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
				b, err = writeTable(out, &r.tables[j], appendComma(b, j), unit)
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

// writeTable writes b and then the table, but for its end, which it returns in b's memory.
func writeTable(out io.Writer, tb *plan.Table, b []byte, unit time.Duration) ([]byte, error) {
	b = append(b, marshal(struct {
		Name    string            `json:"name,omitempty"`
		Tags    map[string]string `json:"tags,omitempty"`
		Columns []string          `json:"columns"`
		Rows    [][]any           `json:"values,omitempty"`
	}{tb.Name, tb.Tags, tb.Columns, tb.Rows})...)
	if len(tb.T) == 0 {
		_, err := out.Write(b)
		return b[:0], err
	}
	b = append(b[:len(b)-1], `,"values":[`...)
	for i, t := range tb.T {
		b = append(appendComma(b, i), '[')
		if unit > 0 {
			b = strconv.AppendInt(b, t/int64(unit), 10)
		} else {
			b = append(time.Unix(0, t).In(tb.Zone).AppendFormat(append(b, '"'), time.RFC3339Nano), '"')
		}
		for _, c := range tb.Cells {
			b = appendCell(append(b, ','), c.At(i), i)
		}
		b = append(b, ']')
		if _, err := out.Write(b); err != nil {
			return nil, err
		}
		b = b[:0]
	}
	return append(b, "]}"...), nil
}

func appendCell(b []byte, c plan.Cells, row int) []byte {
	switch {
	case c.Strings != nil:
		if s, ok := c.String(row); ok {
			return append(b, marshal(s)...)
		}
		return append(b, "null"...)
	case c.Text == nil:
		return appendValue(b, c.V[row])
	case c.Text[row] == "" && !c.Grouped:
		return append(b, "null"...)
	}
	return append(b, marshal(c.Text[row])...)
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
	return appendDecimal(b, v)
}

// appendDecimal gives every digit of what may be an integer. The shortest digits that tell floats apart would name another.
func appendDecimal(b []byte, v float64) []byte {
	if size := math.Abs(v); size > 1<<53 && size < 1<<64 {
		return strconv.AppendFloat(b, v, 'f', 0, 64)
	}
	return strconv.AppendFloat(b, v, 'f', -1, 64)
}

// writeRetry answers 503. The first unreachable ranges go into the message too, since InfluxDB's clients show nothing else.
func writeRetry(w http.ResponseWriter, e *cluster.Error) {
	type unreachable struct {
		Series string `json:"series"`
		Start  int64  `json:"start"`
		End    int64  `json:"end"`
	}
	const shown = 5
	gaps := slices.Compact(slices.SortedFunc(slices.Values(e.Unreachable), func(a, b cluster.Gap) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	}))
	body := struct {
		Error       string        `json:"error"`
		Unreachable []unreachable `json:"unreachable,omitempty"`
		Unchecked   []unreachable `json:"unchecked,omitempty"`
	}{Error: string(e.Code) + ": " + e.Message}
	for _, gap := range chart.JoinGaps(e.Unchecked) {
		body.Unchecked = append(body.Unchecked, unreachable(gap))
	}
	for i, gap := range gaps {
		if body.Unreachable = append(body.Unreachable, unreachable(gap)); i < shown {
			body.Error += fmt.Sprintf("; %s from %s to %s", gap.Series,
				time.Unix(0, gap.Start).UTC().Format(time.RFC3339), time.Unix(0, gap.End).UTC().Format(time.RFC3339))
		}
	}
	if len(gaps) > shown {
		body.Error += fmt.Sprintf("; and %d more ranges", len(gaps)-shown)
	}
	w.Header().Set("Retry-After", "1")
	writeJSON(w, http.StatusServiceUnavailable, body)
}
