package api

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	influx "github.com/influxdata/influxdb-client-go/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

func zipped(text string) string {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return out.String()
}

func TestLineProtocol(t *testing.T) {
	h := start(t, Config{})
	h.want(h.do("POST /write?db=wind&precision=u", "scada,turbine=T7 power=1.5 1\n"), 204)
	replay := h.do("POST /api/v2/write?bucket=wind&org=x&precision=ns", zipped("scada,turbine=T7 power=1.5 1000"), "Content-Encoding", "gzip")
	h.want(replay, 204)
	if replay.header.Get("X-Shardline-Replays") != "1" {
		t.Errorf("replays: %v", replay.header)
	}
	h.want(h.do("POST /write?db=wind", "scada,turbine=T7 a=\"x\",power=2,b=NaN,c=-0 1000\n#\nnonsense\nscada power=1 -5000"), 400,
		`"code":"refused_points"`, `"refused_count":5,"refused":[{"line":1,"reason":"string"`,
		`{"line":1,"reason":"conflict","series":"power{_db=\"wind\",_measurement=\"scada\",turbine=\"T7\"}","t":1000},{"line":1,"reason":"non_finite"`,
		`{"line":3,"reason":"syntax"`, `{"line":4,"reason":"too_old"`)
	h.want(h.chartOf(`{turbine="T7"}`), 200, `"t":[1000],"v":[-0.0]},{"name":"power"`, `"t":[1000],"v":[1.5]`)
	h.want(h.do("POST /write", ""), 204)
}

func TestUnusableWritesStoreNothing(t *testing.T) {
	h := start(t, Config{MemoryBytes: 4 << 20})
	good := zipped("m v=1 1\n")
	h.want(h.do("POST /write?precision=days", "m v=1 1"), 400, "precision")
	h.want(h.do("POST /write?db=a;b", "m v=1 1"), 400, "query string")
	h.want(h.do("POST /write", "m v=1 1", "Content-Encoding", "br"), 415)
	h.want(h.do("POST /write", "m v=1 1", "Content-Encoding", "gzip"), 400, "gzip")
	h.want(h.do("POST /write", good[:len(good)-3], "Content-Encoding", "gzip"), 400, "bad_request")
	h.want(h.do("POST /write", strings.Repeat(zipped(strings.Repeat("#", 1<<20)), 129), "Content-Encoding", "gzip"), 413, "134217728")
	h.want(h.do("POST /write", strings.Repeat("m v=1 1\n", 2<<20)), 413, "memory")
	h.want(h.do("GET /write", ""), 405)
	if h.writes > 0 {
		t.Errorf("%d writes", h.writes)
	}
}

func TestFailureOutranksRefusals(t *testing.T) {
	h := start(t, Config{})
	for _, err := range []error{errors.New("partial write: unable to parse"), cluster.Errorf(cluster.BadRequest, "no")} {
		h.err = err
		r := h.do("POST /write", "bad\nm v=1 1")
		h.want(r, 503, "unavailable")
		if strings.Contains(r.body, "partial write") || strings.Contains(r.body, "unable to parse") {
			t.Errorf("Telegraf would drop the batch on %s", r.body)
		}
	}
}

func TestInfluxClient(t *testing.T) {
	h := start(t, Config{Guard: NewGuard(Tokens{Write: []string{"w"}}, nil)})
	client := influx.NewClientWithOptions(h.url, "w", influx.DefaultOptions().SetUseGZip(true).SetPrecision(time.Microsecond))
	defer client.Close()
	_, pingErr := client.Ping(t.Context())
	_, healthErr := client.Health(t.Context())
	_, readyErr := client.Ready(t.Context())
	writer := client.WriteAPIBlocking("org", "b")
	point := influx.NewPoint("a b,c", map[string]string{"k =,": `v\x`}, map[string]any{"i": -1, "u": uint(2), "on": true}, time.Unix(0, 7000))
	if err := errors.Join(pingErr, healthErr, readyErr, writer.WritePoint(t.Context(), point)); err != nil {
		t.Fatal(err)
	}
	h.want(h.chartOf("on", "Authorization", "Bearer w"), 400) // a keyword
	h.want(h.chartOf(`{"on"}`, "Authorization", "Bearer w"), 200, `{"_db":"b","_measurement":"a b,c","k =,":"v\\x"},"raw_points":1,"t":[7000],"v":[1]`)
	if err := writer.WriteRecord(t.Context(), `m s="text"`); err == nil || !strings.Contains(err.Error(), "line 1: string") {
		t.Errorf("got %v", err)
	}
}

func TestStalledSendersGiveWay(t *testing.T) {
	h := start(t, Config{MemoryBytes: 2 << 20})
	for i := range 20 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: localhost\r\nX-Shardline-Client: %d\r\nContent-Length: 1000000\r\n\r\nstalled v=1 1\n", i)
	}
	eventually(t, "memory fills", func() bool {
		return strings.Contains(h.do("GET /metrics", "").body, "shardline_http_request_memory_bytes 2.0")
	})
	h.want(h.chartOf("v"), 200)
	eventually(t, "a write succeeds", func() bool { return h.do("POST /write", "m v=1 1").status == 204 })
	h.want(h.chartOf(`{_measurement="stalled"}`), 200, `"series":[]`)
}

func TestRemoteWriteHeaders(t *testing.T) {
	h := start(t, Config{})
	const v2 = "application/x-protobuf;proto=io.prometheus.write.v2.Request"
	message := "\x22\x00\x22\x08__name__\x22\x02up" + "\x2a\x08\x0a\x02\x01\x02\x12\x02\x10\x05" // up=0 at 5 ms
	body := string(snappy.Encode(nil, []byte(message)))
	r := h.do("POST /api/v1/write?db=p", body, "Content-Type", v2, "Content-Encoding", "snappy")
	h.want(r, 204)
	if r.header.Get("X-Prometheus-Remote-Write-Samples-Written") != "1" {
		t.Errorf("headers: %v", r.header)
	}
	h.want(h.chartOf("up"), 200, `{"_db":"p"},"raw_points":1,"t":[5000000],"v":[0]`)
	h.want(h.do("POST /api/v1/write", body, "Content-Type", "application/x-protobuf;proto=v3"), 415)
	h.want(h.do("POST /api/v1/write", body, "Content-Encoding", "gzip"), 415)
	h.want(h.do("POST /api/v1/write", "\x05junk"), 400, "snappy")
	h.want(h.do("POST /api/v1/write", "\xff\xff\xff\x7f"), 413)
}

// Prometheus reports as lost whatever these counts leave out, even after a 204.
func TestRemoteWriteCounts(t *testing.T) {
	h := start(t, Config{})
	up := func(ts writev2.TimeSeries) writev2.Request {
		ts.LabelsRefs, ts.Metadata = []uint32{1, 2}, writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_GAUGE}
		return writev2.Request{Symbols: []string{"", "__name__", "up"}, Timeseries: []writev2.TimeSeries{ts}}
	}
	type samples = []writev2.Sample
	for _, c := range []struct {
		name    string
		request writev2.Request
		status  int
		written string
	}{
		{"empty", writev2.Request{}, 204, "0"},
		{"only metadata", up(writev2.TimeSeries{}), 204, "0"},
		{"new", up(writev2.TimeSeries{Samples: samples{{Timestamp: 1}, {Timestamp: 2}}}), 204, "2"},
		{"replay and conflict", up(writev2.TimeSeries{Samples: samples{{Timestamp: 1}, {Timestamp: 2, Value: 1}}}), 400, "1"},
		{"stale", up(writev2.TimeSeries{Samples: samples{{Timestamp: 3, Value: math.Float64frombits(value.StaleNaN)}}}), 204, "1"},
		{"histogram", up(writev2.TimeSeries{Histograms: make([]writev2.Histogram, 1)}), 400, "0"},
		{"exemplar", up(writev2.TimeSeries{Samples: samples{{Timestamp: 4}}, Exemplars: make([]writev2.Exemplar, 1)}), 400, "1"},
	} {
		message, err := c.request.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		r := h.do("POST /api/v1/write", string(snappy.Encode(nil, message)),
			"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
		h.want(r, c.status)
		for kind, want := range map[string]string{"Samples": c.written, "Histograms": "0", "Exemplars": "0"} {
			if got := r.header.Get("X-Prometheus-Remote-Write-" + kind + "-Written"); got != want {
				t.Errorf("%s: %s written is %q, want %s", c.name, kind, got, want)
			}
		}
	}
}

func TestBulkIsLongerThanMemory(t *testing.T) {
	h := start(t, Config{MemoryBytes: 8 << 20})
	const rows, n = 40, 10_000
	var stream bytes.Buffer
	w := arrowio.NewWriter(&stream, arrowio.Header{})
	for row := range rows + 1 { // the last row meets the first
		ts, vs := make([]int64, n), make([]float64, n)
		for i := range ts {
			ts[i] = int64(row%rows*n + i)
		}
		if row == rows {
			vs[1], vs[2] = 1, math.Inf(1)
		}
		_ = w.WritePoints(series.Series{Name: "v", Device: fmt.Sprintf("d\xff%d\xff", row%5)}, ts, vs)
	}
	_ = w.WritePoints(series.Series{}, []int64{1, 2}, []float64{1, 2})
	_ = w.Close()
	r := h.do("POST /api/v1/bulk?db=x", stream.String())
	h.want(r, 400, `"refused_count":4,"refused":[{"line":400002,"reason":"conflict","series":"v{_db=\"x\",d=\"0\"}","t":1},`+
		`{"line":400003,"reason":"non_finite"`, `{"line":410001,"reason":"bad_series"`)
	stored := 0
	for _, points := range h.points {
		stored += len(points)
	}
	if stored != rows*n || r.header.Get("X-Shardline-Replays") != "9998" || h.writes <= 4 {
		t.Errorf("%d points stored in %d writes; %v", stored, h.writes, r.header)
	}
	h.want(h.do("POST /api/v1/bulk", stream.String()[:stream.Len()-8]), 400, "bad_request", "end-of-stream")
	h.want(h.do("POST /api/v1/bulk", stream.String()+stream.String()), 400, "bad_request", "more bytes follow")
	h.want(h.do("POST /api/v1/bulk", "m v=1 1\n"), 400, "not an Arrow")
	h.err = errors.New("no quorum")
	h.want(h.do("POST /api/v1/bulk", stream.String()), 503, "no quorum")
	eventually(t, "memory is returned", func() bool {
		return strings.Contains(h.do("GET /metrics", "").body, "shardline_http_request_memory_bytes 0\n")
	})
}
