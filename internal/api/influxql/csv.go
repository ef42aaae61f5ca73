package influxql

import (
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/munnerz/goautoneg"

	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/query/plan"
)

const csvType = "text/csv"

func wantsCSV(r *http.Request) bool {
	return strings.HasSuffix(goautoneg.Negotiate(r.Header.Get("Accept"), []string{"application/json", "application/csv", csvType}), "/csv")
}

// writeCSV sends InfluxDB's CSV. Each statement has headings of its own, after an empty line. A failed write means that the client has left.
func writeCSV(w io.Writer, results []result, unit time.Duration) {
	out, begun := csv.NewWriter(w), false
	defer out.Flush()
	for _, r := range results {
		for i := range r.tables {
			tb := &r.tables[i]
			if i == 0 || !slices.Equal(tb.Columns, r.tables[i-1].Columns) {
				if begun {
					_ = out.Write(nil)
				}
				headings := []string{"name", "tags"}
				for _, name := range tb.Columns {
					headings = append(headings, flat.Harmful.Cell(name))
				}
				_, begun = out.Write(headings), true
			}
			if writeTableCSV(out, tb, max(unit, time.Nanosecond)) != nil {
				return
			}
		}
	}
}

func writeTableCSV(out *csv.Writer, tb *plan.Table, unit time.Duration) (err error) {
	var tags []string
	for _, key := range slices.Sorted(maps.Keys(tb.Tags)) {
		if value := tb.Tags[key]; value != "" {
			tags = append(tags, escapeTag.Replace(key)+"="+escapeTag.Replace(value))
		}
	}
	record := []string{flat.Harmful.Cell(tb.Name), flat.Harmful.Cell(strings.Join(tags, ","))}
	for i := 0; i < len(tb.Rows) && err == nil; i++ {
		record = record[:2]
		for _, cell := range tb.Rows[i] {
			if text, ok := cell.(string); ok {
				cell = flat.Harmful.Cell(text)
			}
			record = append(record, fmt.Sprint(cell))
		}
		err = out.Write(record)
	}
	for i := 0; i < len(tb.T) && err == nil; i++ {
		record = append(record[:2], strconv.FormatInt(tb.T[i]/int64(unit), 10))
		for _, c := range tb.Cells {
			record = append(record, csvCell(c.At(i), i))
		}
		err = out.Write(record)
	}
	return err
}

func csvCell(c plan.Cells, row int) string {
	switch {
	case c.Strings != nil:
		s, _ := c.String(row)
		return flat.Harmful.Cell(s)
	case c.Text != nil:
		return flat.Harmful.Cell(c.Text[row])
	case math.IsNaN(c.V[row]) || math.IsInf(c.V[row], 0):
		return ""
	}
	return string(appendDecimal(nil, c.V[row]))
}
