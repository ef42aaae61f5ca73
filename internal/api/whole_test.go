package api

import (
	"bytes"
	"errors"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// readsAsWhole reports whether Arrow's own reader, for which the end marker is optional, finds nothing wrong.
func readsAsWhole(stream []byte) bool {
	reader, err := ipc.NewReader(bytes.NewReader(stream))
	if err != nil {
		return false
	}
	defer reader.Release()
	for reader.Next() {
	}
	return reader.Err() == nil
}

func TestAnArrowChartThatStopsAfterAnyChunkDoesNotReadAsWhole(t *testing.T) {
	line := chart.Line{Series: series.Series{Name: "a"}, T: make([]int64, 20_000), V: make([]float64, 20_000)}
	chunks := newArrowSource(&chart.Answer{Lines: []chart.Line{line, line, line, line, line}}, false)
	var sent []byte
	for chunk := chunks.next(); chunk != nil; chunk = chunks.next() {
		if readsAsWhole(sent) {
			t.Errorf("its first %d bytes read as whole", len(sent))
		}
		sent = append(sent, chunk.Bytes()...)
	}
	if !readsAsWhole(sent) {
		t.Error("all of it does not read as whole")
	}
}

func TestABrokenExportDoesNotReadAsWhole(t *testing.T) {
	h := start(t, Config{})
	h.fill("a", 100_000)
	h.err = errors.New("lost")
	if r := h.do("POST /api/v1/export", `{"series":["a"]}`); len(r.body) == 0 || readsAsWhole([]byte(r.body)) {
		t.Errorf("%d bytes came, and read as whole", len(r.body))
	}
}

func TestABodyThatIsNotUTF8IsRefused(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("POST /api/v1/export", "{\"series\":[{\"name\":\"M\xfcnchen\"}]}"), 400, "UTF-8")
}
