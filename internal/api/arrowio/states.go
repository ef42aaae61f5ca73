package arrowio

import (
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/shardline/shardline/internal/model/chart"
)

// WriteStates writes a row for each series: its name, its labels, and a list for each member of the JSON answer.
func WriteStates(w io.Writer, a *chart.States) error {
	hasText := a.WithText || slices.ContainsFunc(a.Rows, isTextRow)
	return writeRows(w, Header{Snapshot: a.Snapshot, Start: a.Start, End: a.End}, a.Rows, func(rows []chart.Row, add func(string, arrow.ArrayData)) {
		if a.Windowed {
			add("t", list(timeList, gather(a.From, rows)))
			add("duration", list(arrow.ListOf(arrow.FixedWidthTypes.Duration_ns), gather(a.To, rows)))
		} else {
			add("start", list(timeList, gather(a.From, rows)))
			add("end", list(timeList, gather(a.To, rows)))
		}
		add("v", list(valueList, gather(a.V, numberRows(rows))))
		if hasText {
			add("text", spelt(a.V, rows, a.Strings))
		}
	})
}
