package arrowio

import (
	"fmt"
	"math"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/shardline/shardline/internal/model/series"
)

// This file takes the types that other programs choose for the stream's columns.

func isText(typ arrow.DataType) bool {
	return typ.ID() == arrow.STRING || typ.ID() == arrow.LARGE_STRING || typ.ID() == arrow.STRING_VIEW
}

// itemType returns the type of the items of a list or a map of any kind, or nil.
func itemType(typ arrow.DataType) arrow.DataType {
	if list, ok := typ.(arrow.ListLikeType); ok {
		return list.Elem()
	}
	return nil
}

// textFields returns the fields of a struct, if each is text or always null.
func textFields(typ arrow.DataType) ([]arrow.Field, bool) {
	record, ok := typ.(*arrow.StructType)
	if !ok {
		return nil, false
	}
	for _, field := range record.Fields() {
		if !isText(field.Type) && field.Type.ID() != arrow.NULL {
			return nil, false
		}
	}
	return record.Fields(), true
}

func holdsLabels(typ arrow.DataType) bool {
	item := itemType(typ)
	if item == nil {
		_, ok := textFields(typ)
		return ok || typ.ID() == arrow.NULL
	}
	// The names keep a pair the other way round from making the value a label's name.
	pair, _ := textFields(item)
	return item.ID() == arrow.NULL || len(pair) == 2 && (pair[0].Name == "key" || pair[0].Name == "name") && pair[1].Name == "value"
}

// compatible reports whether a type can stand for one of the stream's columns.
func compatible(got arrow.DataType, column int) bool {
	item := itemType(got)
	switch column {
	case colName, colType:
		return isText(got)
	case colLabels:
		return holdsLabels(got)
	case colT, colGapT:
		return item != nil && (item.ID() == arrow.TIMESTAMP || item.ID() == arrow.INT64)
	case colText:
		return item != nil && isText(item)
	case colV, colGapV:
		return item != nil && (column == colV && isText(item) || item.ID() == arrow.FLOAT64 || item.ID() == arrow.FLOAT32 || item.ID() == arrow.INT64 || item.ID() == arrow.INT32)
	}
	return got.ID() == fields[column].Type.ID()
}

// appendLabels appends a row's labels, which are a list of pairs or a struct. It stops once there are too many.
func appendLabels(dst []series.RawLabel, column arrow.Array, row int) []series.RawLabel {
	if column.IsNull(row) {
		return dst
	}
	switch column := column.(type) {
	case *array.Struct:
		for i, field := range column.DataType().(*arrow.StructType).Fields() {
			if value := bytesAt(column.Field(i), row); len(value) > 0 {
				dst = append(dst, series.RawLabel{Name: []byte(field.Name), Value: value})
			}
		}
	case array.ListLike:
		pairs, ok := column.ListValues().(*array.Struct)
		from, to := column.ValueOffsets(row)
		for i := int(from); ok && i < int(to) && len(dst) <= series.MaxLabels; i++ {
			dst = append(dst, series.RawLabel{Name: bytesAt(pairs.Field(0), i), Value: bytesAt(pairs.Field(1), i)})
		}
	}
	return dst
}

// raw returns an array's values in the batch's own memory.
func raw[T int32 | int64 | float32 | float64](items arrow.Array) []T {
	if items.Len() == 0 {
		return nil
	}
	all := arrow.GetValues[T](items.Data(), 1)
	return all[:len(all):len(all)]
}

// convert returns a copy of values in another type, in memory that is counted as the message's.
func convert[From int32 | int64 | float32, To int64 | float64](m *messages, from []From, to func(From) (To, error)) ([]To, error) {
	if !m.use(8 * int64(len(from))) {
		return nil, m.err
	}
	converted := make([]To, len(from))
	for i, v := range from {
		var err error
		converted[i], err = to(v)
		if err != nil {
			return nil, err
		}
	}
	return converted, nil
}

// nanoseconds returns all the items of a column of times.
func nanoseconds(m *messages, items arrow.Array) ([]int64, error) {
	stamp, ok := items.DataType().(*arrow.TimestampType)
	if !ok || stamp.Unit == arrow.Nanosecond {
		return raw[int64](items), nil
	}
	unit := int64(stamp.Unit.Multiplier())
	low, high := math.MinInt64/unit, math.MaxInt64/unit
	return convert(m, raw[int64](items), func(t int64) (int64, error) {
		if t < low || t > high {
			return 0, fmt.Errorf("the Arrow time %d %s is outside 1677 to 2262, which 64 bits of nanoseconds span", t, stamp.Unit)
		}
		return t * unit, nil
	})
}

// typeOf returns that of a row, given its cell in the column type. Where that is empty, the Arrow type of v says.
func typeOf(stated string, column arrow.DataType, v []float64) (series.Type, error) {
	switch {
	case stated == "" && arrow.IsInteger(itemType(column).ID()):
		return series.Integer, nil
	case stated == "" || stated == series.Float.String():
		return series.Float, nil
	case stated != series.Integer.String():
		return 0, fmt.Errorf("the type %.32q of an Arrow row is not one of integer, float and text", stated)
	}
	if i := slices.IndexFunc(v, func(x float64) bool { return math.Abs(x-math.Trunc(x)) > 0 }); i >= 0 {
		return 0, fmt.Errorf("an Arrow row of the type integer has the value %v", v[i])
	}
	return series.Integer, nil
}

// floats returns all the items of a column of values. An integer that would be rounded becomes NaN.
func floats(m *messages, items arrow.Array) ([]float64, error) {
	switch items.DataType().ID() {
	case arrow.FLOAT32:
		return convert(m, raw[float32](items), func(v float32) (float64, error) { return float64(v), nil })
	case arrow.INT32:
		return convert(m, raw[int32](items), func(v int32) (float64, error) { return float64(v), nil })
	case arrow.INT64:
		return convert(m, raw[int64](items), func(v int64) (float64, error) {
			if f := float64(v); f < 1<<63 && int64(f) == v {
				return f, nil
			}
			return math.NaN(), nil
		})
	default:
		return raw[float64](items), nil
	}
}

// checkExact fails if the current row has an integer that floats could not convert.
func (r *Reader) checkExact() error {
	if len(r.line.V) == 0 || itemType(r.column(colV).DataType()).ID() != arrow.INT64 {
		return nil
	}
	at := slices.IndexFunc(r.line.V, math.IsNaN)
	if at < 0 {
		return nil
	}
	lists := r.column(colV).(array.ListLike)
	from, _ := lists.ValueOffsets(r.row)
	return fmt.Errorf("the Arrow value %d is %w", raw[int64](lists.ListValues())[int(from)+at], ErrInexact)
}
