package api

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

func TestABulkWriteRefusesOnlyItsInexactInteger(t *testing.T) {
	whole := arrow.ListOf(arrow.PrimitiveTypes.Int64)
	schema := arrow.NewSchema([]arrow.Field{{Name: "name", Type: arrow.BinaryTypes.String}, {Name: "t", Type: whole}, {Name: "v", Type: whole}}, nil)
	record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"name":"a","t":[1,2,3],"v":[5,"9007199254740993",7]}]`))
	if err != nil {
		t.Fatal(err)
	}
	var stream bytes.Buffer
	w := ipc.NewWriter(&stream, ipc.WithSchema(schema))
	if err := errors.Join(w.Write(record), w.Close()); err != nil {
		t.Fatal(err)
	}
	h := start(t, Config{})
	h.want(h.do("POST /api/v1/bulk", stream.String()), 400, `"refused_count":1,"refused":[{"line":2,"reason":"inexact_integer"`)
	h.want(h.chartOf("a"), 200, `"t":[1,3]`)
}
