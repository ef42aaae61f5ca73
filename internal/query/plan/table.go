package plan

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// Table is what InfluxDB calls a series. It holds rows, or else points.
type Table struct {
	Name    string
	Tags    map[string]string
	Columns []string
	Rows    [][]any

	T     []int64
	Cells []Cells // of the other columns
	Zone  *time.Location
	// These are as in frame, for a subquery.
	devices []int
	origins []series.Device
}

// Cells is a column of numbers or of tags. NaN and "" stand for null.
type Cells struct {
	V       []float64
	Text    []string
	Grouped bool        // Text is a tag that a subquery was grouped by, so "" is a value
	Strings *spell.Book // if not nil, V has the codes of a field's text
	text    *Cells      // if not nil, the column has both kinds of a field: see At
}

// String returns a cell of a column that has Strings, unless it is null.
func (c *Cells) String(row int) (s string, ok bool) {
	if code := c.V[row]; !math.IsNaN(code - code) {
		s, err := c.Strings.String(code)
		return s, err == nil
	}
	return "", false
}
