package chartjson

import (
	"io"

	"github.com/shardline/shardline/internal/model/chart"
)

// WriteStates writes an answer. It stops at the first error.
func WriteStates(w io.Writer, a *chart.States) error {
	from, to := "start", "end"
	if a.Windowed {
		from, to = "t", "duration"
	}
	out := &aggregateWriter{to: w, text: appendHeader(nil, a.Snapshot, a.Start, a.End, 0)}
	return out.writeRows(a.Rows, func(row *chart.Row) {
		writeColumn(out, from, "", a.From[row.From:row.To], appendTimes)
		writeColumn(out, to, "", a.To[row.From:row.To], appendTimes)
		writeColumn(out, "v", "", a.V[row.From:row.To], valuesOf(row, a.Strings))
	})
}
