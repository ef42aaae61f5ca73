package arrowio

import (
	"bytes"
	"maps"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

func FuzzDurationFields(f *testing.F) {
	var sound bytes.Buffer
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "n", Type: arrow.PrimitiveTypes.Int64},
		{Name: "stop", Type: arrow.FixedWidthTypes.Duration_ms},
		{Name: "trip", Type: arrow.StructOf(arrow.Field{Name: "length", Type: arrow.FixedWidthTypes.Duration_ns})},
	}, nil)
	if err := ipc.NewWriter(&sound, ipc.WithSchema(schema)).Close(); err != nil {
		f.Fatal(err)
	}
	if got := DurationFields(sound.Bytes()); !maps.Equal(got, map[string]int{"stop": 3, "trip.length": 9}) {
		f.Fatalf("got %v", got)
	}
	f.Add(sound.Bytes())
	f.Fuzz(func(t *testing.T, message []byte) {
		defer func() { _ = recover() }() // damage may panic, but must neither loop nor take much memory
		if got := DurationFields(message); len(got) > 16*len(message) {
			t.Errorf("%d bytes have %d fields", len(message), len(got))
		}
	})
}
