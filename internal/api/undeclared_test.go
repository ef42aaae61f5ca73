package api

import (
	"fmt"
	"net"
	"strings"
	"testing"
)

func (h *harness) sendRaw(format string, args ...any) reply {
	h.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		h.t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, format, args...)
	return h.answerOn(conn)
}

func TestAPostOfNoStatedLengthIsRefused(t *testing.T) {
	h := startAsNode(t, Config{}, nil)
	for _, route := range Routes() {
		if route.Method != "POST" || route.Path == "/api/v1/admin/seal" {
			continue
		}
		for _, rest := range []string{"1.0\r\n\r\nm v=1 1", "1.0\r\nTransfer-Encoding: chunked\r\n\r\n7\r\nm v=1 1\r\n0\r\n\r\n", "1.1\r\nHost: localhost\r\n\r\nm v=1 1"} {
			h.want(h.sendRaw("POST %s HTTP/%s", route.Path, rest), 411, "Content-Length")
		}
	}
	h.want(h.sendRaw("POST /api/v1/admin/seal HTTP/1.1\r\nHost: localhost\r\n\r\n"), 204)
	h.want(h.sendRaw("POST /write HTTP/1.0\r\nContent-Length: 0\r\n\r\n"), 204)
}
