package arrowio

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// WriteEmpty writes a row that only names a series. One of text needs Header.Text.
func (w *Writer) WriteEmpty(s series.Series) error {
	line := &chart.Line{Series: s}
	if series.IsText(s.Name) {
		line.Text = []string{}
	}
	return w.WriteLine(line)
}

// IsText reports whether the row that Next has returned is of text, even if it has no points.
func (r *Reader) IsText() bool {
	return r.line.Text != nil || r.index[colV] < 0 || r.index[colType] >= 0 && textAt(r.column(colType), r.row-1) == textType
}
