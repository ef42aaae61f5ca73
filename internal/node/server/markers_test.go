package server_test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

func TestAFullIndexStoresAStaleMarkerOrSaysSo(t *testing.T) {
	url := start(t, 1, "--memory", "256MiB").URLs()[0]
	scrape := func(want int, name string, ms int64, v float64) string {
		t.Helper()
		request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels: []prompb.Label{{Name: "__name__", Value: name}}, Samples: []prompb.Sample{{Timestamp: ms, Value: v}},
		}}}
		message, err := request.Marshal()
		check(t, err)
		resp, err := http.Post(url+"/api/v1/write", "application/x-protobuf", strings.NewReader(string(snappy.Encode(nil, message))))
		check(t, err)
		defer resp.Body.Close()
		answer, err := io.ReadAll(resp.Body)
		check(t, err)
		if resp.StatusCode != want {
			t.Fatalf("%s at %d got %s: %s", name, ms, resp.Status, answer)
		}
		return string(answer)
	}
	marker := math.Float64frombits(value.StaleNaN)
	scrape(http.StatusNoContent, "ended", 1, marker)
	scrape(http.StatusNoContent, "steady", 1, 1)

	const request, limit = 10_000, 1_000_000
	for sent := 0; ; sent += request {
		var lines strings.Builder
		for i := range request {
			fmt.Fprintf(&lines, "flood,id=%d v=1\n", sent+i)
		}
		answer, _ := post(url+"/write", lines.String(), http.StatusBadRequest)
		if strings.Contains(string(answer), fmt.Sprintf(`"refused_count":%d,`, request)) {
			break
		} else if sent > limit {
			t.Fatalf("%d new series were not refused: %.300s", limit, answer)
		}
	}
	scrape(http.StatusNoContent, "ended", 2, marker)
	if answer := scrape(http.StatusBadRequest, "steady", 2, marker); !strings.Contains(answer, "no room for the stale marker of steady") {
		t.Errorf("got %s", answer)
	}
}
