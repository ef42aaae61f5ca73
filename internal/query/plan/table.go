package plan

import (
	"time"

	"github.com/shardline/shardline/internal/model/series"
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
	V    []float64
	Text []string
}
