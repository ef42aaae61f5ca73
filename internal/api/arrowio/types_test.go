package arrowio

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

func TestARowHasTheTypeThatItStatesOrElseThatOfItsValues(t *testing.T) {
	floats, integers := arrow.PrimitiveTypes.Float64, arrow.PrimitiveTypes.Int64
	for _, c := range []struct {
		values    arrow.DataType
		row, want string
	}{
		{floats, `"v":[8],"type":null`, "float <nil>"},
		{integers, `"v":[8],"type":null`, "integer <nil>"},
		{arrow.PrimitiveTypes.Int32, `"v":[8],"type":null`, "integer <nil>"},
		{integers, `"v":[8],"type":"float"`, "float <nil>"},
		{floats, `"v":[8],"type":"integer"`, "integer <nil>"},
		{floats, `"v":[8.5],"type":"integer"`, "has the value 8.5"},
		{floats, `"v":[8],"type":"int"`, "not one of integer, float and text"},
	} {
		schema := arrow.NewSchema([]arrow.Field{fields[colName], fields[colT], {Name: "v", Type: arrow.ListOf(c.values)}, fields[colType]}, nil)
		record, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"name":"a","t":[1],`+c.row+`}]`))
		if err != nil {
			t.Fatal(err)
		}
		var out bytes.Buffer
		w := ipc.NewWriter(&out, ipc.WithSchema(schema))
		written := errors.Join(w.Write(record), w.Close())
		r, err := NewReader(&out)
		if err := errors.Join(written, err); err != nil {
			t.Fatal(err)
		}
		if _, err = r.Next(); !strings.Contains(fmt.Sprint(r.Type, err), c.want) {
			t.Errorf("%v, %s: got %v, %v, want %s", c.values, c.row, r.Type, err, c.want)
		}
	}
}
