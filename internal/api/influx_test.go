package api

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

func arrowOf(name string, times ...int64) string {
	var stream bytes.Buffer
	w := arrowio.NewWriter(&stream, arrowio.Header{})
	_ = w.WritePoints(series.Series{Name: name}, times, make([]float64, len(times)))
	_ = w.Close()
	return stream.String()
}

func TestRetentionPolicies(t *testing.T) {
	h := start(t, Config{})
	for i, query := range []string{"db=d", "bucket=d/", "bucket=d/autogen", "db=d&rp=autogen"} {
		h.want(h.do("POST /api/v2/write?"+query, fmt.Sprint("m,k=x plain=1 ", i)), 204)
	}
	h.want(h.chartOf("plain"), 200, `"labels":{"_db":"d","_measurement":"m","k":"x"},"raw_points":4`)
	// The parser has a quick way for sorted tags, and another for the rest.
	h.want(h.do("POST /write?db=d&rp=week", "m,j=x,k=y tags=1 1\nm,k=y,j=x tags=1 2\nm,_n=x early=1 1\nm bare=1 1"), 204)
	h.want(h.chartOf("tags"), 200, `{"_db":"d","_measurement":"m","_rp":"week","j":"x","k":"y"},"raw_points":2`)
	h.want(h.chartOf("early"), 200, `{"_db":"d","_measurement":"m","_n":"x","_rp":"week"}`)
	h.want(h.chartOf("bare"), 200, `{"_db":"d","_measurement":"m","_rp":"week"}`)
	h.want(h.do("POST /api/v1/bulk?bucket=d/week", arrowOf("bulk", 1)), 204)
	h.want(h.chartOf("bulk"), 200, `{"_db":"d","_rp":"week"}`)
	h.want(h.do("POST /write?db=d&rp=week", "m,_rp=x v=1 1"), 400, "bad_series")
	h.want(h.do("POST /api/v2/write?bucket=/week", "m v=1 1"), 400, "bad_request")
}

func TestVersion3Writes(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("POST /api/v3/write_lp?db=d&no_sync=true",
		"m v=1 1700000001\nm v=1 1700000002000\nm v=1 1700000003000000\nm v=1 1700000004000000000\nm v=1 4999999999\nm v=1 5000000000"), 204)
	h.want(h.do("POST /api/v3/write_lp?db=d&precision=microsecond", "m v=1 7"), 204)
	h.want(h.do("POST /api/v3/write_lp?db=d&accept_partial=false", "m v=1 8\nnonsense"), 400, "bad_request", "line 2")
	h.want(h.chartOf("v"), 200,
		`"t":[7000,5000000000000000,1700000001000000000,1700000002000000000,1700000003000000000,1700000004000000000,4999999999000000000]`)
}

func TestStringsAreSkippedOnRequest(t *testing.T) {
	h := start(t, Config{})
	const line = `system a=1,uptime_format="1 day",b=2 1`
	for _, r := range []reply{h.do("POST /write?strings=skip", line), h.do("POST /write", line, "X-Shardline-Strings", "skip")} {
		h.want(r, 204)
		if r.header.Get("X-Shardline-Skipped") != "1" {
			t.Errorf("headers: %v", r.header)
		}
	}
	h.want(h.chartOf(`{_measurement="system"}`), 200, `"name":"a"`, `"name":"b"`)
	h.want(h.do("POST /write?strings=skip", `m s="x",v=NaN,w=1 1`), 400, `"refused_count":1`, "non_finite")
	h.want(h.do("POST /write?strings=drop", line), 400, "strings")
	h.want(h.do("GET /metrics", ""), 200, `shardline_http_points_total{outcome="skipped"} 3`)
	h.want(h.do("POST /write", line), 400, "--strings skip")

	h = start(t, Config{Strings: "skip"})
	h.want(h.do("POST /write", line), 204)
	h.want(h.do("POST /write?strings=refuse", line), 400, `"reason":"string"`)
}

func TestFinalErrorsSayThePhraseThatStopsRetries(t *testing.T) {
	h := start(t, Config{})
	for request, body := range map[string]string{"POST /write": `database\ not\ found s="x" 1`, "POST /write?precision=days": ""} {
		r := h.do(request, body)
		h.want(r, 400, `"error":"unable to parse`)
		if text, _, _ := strings.Cut(r.body, `"refused":`); strings.Contains(text, "database not found") {
			t.Errorf("Telegraf would send the batch again on %s", text)
		}
	}
}

func TestTheLastNanosecondIsRefused(t *testing.T) {
	h := start(t, Config{})
	const last = math.MaxInt64
	for _, path := range []string{"/write", "/api/v2/write", "/api/v3/write_lp"} {
		h.want(h.do("POST "+path, fmt.Sprintf("m v=0 %d\nm v=0 %d", last-1, last)), 400, `"refused_count":1,"refused":[{"line":2`)
	}
	h.want(h.do("POST /api/v1/bulk", arrowOf("bulk", last-1, last)), 400, `"refused_count":1,"refused":[{"line":2`)
	for _, name := range []string{"v", "bulk"} {
		h.want(h.chartOf(name), 200, `"t":[9223372036854775806]`)
	}
}
