package arrowio

import (
	"bytes"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

func TestCountsOfAFieldsNumbersAndTextCanBeToldApart(t *testing.T) {
	power := series.Series{Name: "power"}
	answer := &chart.Aggregates{Functions: chart.SetOf(chart.Count)}
	answer.T, answer.Count = []int64{0, 0}, []int64{2, 1}
	answer.Rows = []chart.Row{{Series: power, To: 1}, {Series: power.Text(), From: 1, To: 2}}
	var stream bytes.Buffer
	if err := WriteAggregates(&stream, answer); err != nil {
		t.Fatal(err)
	}
	in, err := ipc.NewReader(&stream)
	if err != nil || !in.Next() {
		t.Fatalf("no batch came: %v", err)
	}
	defer in.Release()
	at := in.Schema().FieldIndices("type")
	if len(at) != 1 || in.RecordBatch().Column(at[0]).String() != `["number" "text"]` {
		t.Errorf("got %v", in.RecordBatch())
	}
}
