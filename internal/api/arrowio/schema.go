// Package arrowio reads and writes the one Arrow stream that charts, exports and bulk writes share.
//
// A row is a series, or a piece of one:
//
//	name        utf8
//	labels      map<utf8, utf8>
//	t           list<timestamp[ns, UTC]>
//	v           list<float64>
//	type        utf8                       optional, and not in charts: "integer", "text", or "float" or null
//	text        list<utf8>                 optional: the values of a row of text, whose v is empty
//	raw_points  int64                      charts only
//	gap_t       list<timestamp[ns, UTC]>   charts with gaps only: before, after, before, after...
//	gap_v       list<float64>              likewise
//	before_t    timestamp[ns, UTC]         charts with neighbours only, like before_v, after_t and after_v
package arrowio

import (
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
)

// ContentType is the media type of the stream.
const ContentType = "application/vnd.apache.arrow.stream"

// Header is what a stream says before its rows. A bulk write leaves it zero.
type Header struct {
	Snapshot   string
	Start, End int64
	Step       uint64 // of a chart on the grid
	Types      bool   // rows of a bulk write or an export have type
	Text       bool   // they have type and text
	Integers   bool   // some rows of an export are sure to be such
	Chart      bool   // rows have raw_points
	Gaps       bool   // rows of a chart have gap_t and gap_v
	Neighbours bool   // they have before_t, before_v, after_t and after_v
}

// The columns, in the order written.
const (
	colName = iota
	colLabels
	colT
	colV
	colRawPoints
	colGapT
	colGapV
	colType
	colText
	columnCount
)

var (
	timeList  = arrow.ListOf(arrow.FixedWidthTypes.Timestamp_ns)
	valueList = arrow.ListOf(arrow.PrimitiveTypes.Float64)
	textList  = arrow.ListOf(arrow.BinaryTypes.String)

	fields = [columnCount]arrow.Field{
		colName:      {Name: "name", Type: arrow.BinaryTypes.String},
		colLabels:    {Name: "labels", Type: arrow.MapOf(arrow.BinaryTypes.String, arrow.BinaryTypes.String)},
		colT:         {Name: "t", Type: timeList},
		colV:         {Name: "v", Type: valueList},
		colRawPoints: {Name: "raw_points", Type: arrow.PrimitiveTypes.Int64},
		colGapT:      {Name: "gap_t", Type: timeList},
		colGapV:      {Name: "gap_v", Type: valueList},
		colType:      {Name: "type", Type: arrow.BinaryTypes.String, Nullable: true},
		colText:      {Name: "text", Type: textList},
	}
)

// columnsOf returns those of all columns that a stream has.
func columnsOf[T any](h Header, all *[columnCount]T) []T {
	switch {
	case h.Chart && h.Gaps:
		return all[:colGapV+1]
	case h.Chart:
		return all[:colRawPoints+1]
	case h.Text:
		return slices.Concat(all[:colV+1], all[colType:])
	case h.Types:
		return slices.Concat(all[:colV+1], all[colType:colText])
	default:
		return all[:colV+1]
	}
}

func (h Header) schema() *arrow.Schema {
	keys, values := []string{"snapshot", "start", "end"}, []string{h.Snapshot, strconv.FormatInt(h.Start, 10), strconv.FormatInt(h.End, 10)}
	if h.Step != 0 {
		keys, values = append(keys, "step"), append(values, strconv.FormatUint(h.Step, 10))
	}
	if h.Integers {
		keys, values = append(keys, "integers"), append(values, "1")
	}
	metadata := arrow.NewMetadata(keys, values)
	if h.Neighbours {
		return arrow.NewSchema(slices.Concat(columnsOf(h, &fields), neighbourFields), &metadata)
	}
	return arrow.NewSchema(columnsOf(h, &fields), &metadata)
}
