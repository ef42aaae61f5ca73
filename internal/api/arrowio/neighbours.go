package arrowio

import (
	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/shardline/shardline/internal/model/chart"
)

// neighbourFields end the rows of a chart with neighbours.
var neighbourFields = []arrow.Field{
	{Name: "before_t", Type: timeList.Elem(), Nullable: true},
	{Name: "before_v", Type: valueList.Elem(), Nullable: true},
	{Name: "after_t", Type: timeList.Elem(), Nullable: true},
	{Name: "after_v", Type: valueList.Elem(), Nullable: true},
}

// appendPointColumns appends the times and the values of points, some of which may be nil.
func appendPointColumns(dst []arrow.Array, points []*chart.Point) []arrow.Array {
	t, v := make([]int64, len(points)), make([]float64, len(points))
	for i, p := range points {
		if p != nil {
			t[i], v[i] = p.T, p.V
		}
	}
	valid := func(i int) bool { return points[i] != nil }
	return append(dst, array.MakeFromData(withNulls(timeList.Elem(), t, valid)), array.MakeFromData(withNulls(valueList.Elem(), v, valid)))
}

// pointAt reads a row of the two columns that appendPointColumns made.
func pointAt(columns []arrow.Array, row int) *chart.Point {
	if columns[0].IsNull(row) {
		return nil
	}
	return &chart.Point{T: int64(columns[0].(*array.Timestamp).Value(row)), V: columns[1].(*array.Float64).Value(row)}
}
