package arrowio

import (
	"bytes"
	"errors"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// sharedViews returns a stream whose rows all show the same points.
func sharedViews(t *testing.T, rows, points int) *bytes.Buffer {
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "name", Type: arrow.BinaryTypes.String},
		{Name: "t", Type: arrow.ListViewOf(arrow.PrimitiveTypes.Int64)},
		{Name: "v", Type: arrow.ListViewOf(arrow.PrimitiveTypes.Float64)},
	}, nil)
	b := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	times, values := b.Field(1).(*array.ListViewBuilder), b.Field(2).(*array.ListViewBuilder)
	for range rows {
		b.Field(0).(*array.StringBuilder).Append("a")
		times.AppendDimensions(0, points)
		values.AppendDimensions(0, points)
	}
	times.ValueBuilder().AppendEmptyValues(points)
	values.ValueBuilder().AppendEmptyValues(points)
	var out bytes.Buffer
	w := ipc.NewWriter(&out, ipc.WithSchema(schema))
	if err := errors.Join(w.Write(b.NewRecordBatch()), w.Close()); err != nil {
		t.Fatal(err)
	}
	return &out
}

func TestRowsThatShareTheirPointsCountInFull(t *testing.T) {
	const points = 100_000
	r, err := NewReader(sharedViews(t, 1000, points))
	rows := -1
	for ; err == nil; rows++ {
		_, err = r.Next()
	}
	if want := MaxBatchBytes / 8 / points; !errors.Is(err, errLargeBatch) || rows != want {
		t.Errorf("got %v after %d rows, want a refusal after %d", err, rows, want)
	}
}
