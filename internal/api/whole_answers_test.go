package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

// overTLS10 asks as a stock nginx with an https upstream does. It also returns the length that the answer stated.
func (h *harness) overTLS10(cfg Config, path, body, header string) (reply, int64) {
	cfg.Backend = Backend{Querier: h.store, Groups: func() int { return 4 }}
	server := httptest.NewTLSServer(New(cfg))
	defer server.Close()
	c, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		h.t.Fatal(err)
	}
	defer c.Close()
	fmt.Fprintf(c, "POST %s HTTP/1.0\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", path, header, len(body), body)
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		h.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return reply{resp.StatusCode, resp.Header, string(text), err}, resp.ContentLength
}

const exportOfA = `{"series":["a"],"start":"2000-01-01","end":"2100-01-01"}`

// A proxy that takes the reset of a TLS connection for its end can tell a cut answer only by its length.
func TestAnAnswerToHTTP10StatesItsLength(t *testing.T) {
	h := start(t, Config{})
	h.fill("a", 100_000)
	chart := strings.Replace(exportOfA, "{", `{"points":6000,`, 1)
	for _, memory := range []int64{0, 1 << 20} { // with little, most of it is in a file
		for _, c := range [][4]string{
			{"/api/v1/export", exportOfA, "Accept", "*/*"},
			{"/api/v1/export", exportOfA, "Accept-Encoding", "zstd"},
			{"/api/v1/chart", chart, "Accept", "application/json"},
			{"/api/v1/chart", chart, "Accept", "application/vnd.apache.arrow.stream"},
		} {
			want := h.do("POST "+c[0], c[1], c[2], c[3])
			got, length := h.overTLS10(Config{MemoryBytes: memory}, c[0], c[1], c[2]+": "+c[3]+"\r\n")
			if got.status != http.StatusOK || got.err != nil || got.body != want.body || length != int64(len(want.body)) || length < 4096 {
				t.Errorf("%v gave %d and %d bytes, and stated %d; want %d", c, got.status, len(got.body), length, len(want.body))
			}
		}
	}
}

func TestAHeldAnswerGivesWayToItsError(t *testing.T) {
	h := start(t, Config{})
	h.fill("a", 100_000)
	full, _ := h.overTLS10(Config{MemoryBytes: 1 << 20, SpoolSpace: func() int64 { return 0 }}, "/api/v1/export", exportOfA, "")
	h.want(full, 503, "HTTP/1.1")
	h.err = errors.New("lost")
	broken, _ := h.overTLS10(Config{}, "/api/v1/export", exportOfA, "Accept-Encoding: zstd\r\n")
	if h.want(broken, 503, "lost"); broken.header.Get("Content-Encoding") != "" {
		t.Error("the error is said to be compressed")
	}
}
