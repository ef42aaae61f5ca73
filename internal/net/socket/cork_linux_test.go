package socket

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestACorkedAnswerLeavesInFewPackets(t *testing.T) {
	const writes, size = 64, 256
	packets := make(chan uint32, 1)
	dial := serve(t, Limits{Open: 1, Kept: 1, HeaderBytes: 1 << 20}, func(w http.ResponseWriter, r *http.Request) {
		uncork := Cork(r.Context())
		for range writes {
			_, _ = w.Write(make([]byte, size))
			_ = http.NewResponseController(w).Flush()
		}
		uncork()
		_ = connOf(r.Context()).raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if corked, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK); err != nil || corked != 0 {
				t.Errorf("afterwards the cork is %d, with error %v", corked, err)
				info = new(unix.TCPInfo)
			}
			packets <- info.Data_segs_out
		})
	}, time.Minute, false)
	answer, err := http.ReadResponse(bufio.NewReader(dial("GET / HTTP/1.1\r\nHost: a\r\n\r\n")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if body, err := io.ReadAll(answer.Body); err != nil || len(body) != writes*size {
		t.Errorf("%d bytes came, with error %v", len(body), err)
	}
	if n := <-packets; n > writes/2 {
		t.Errorf("%d writes left in %d packets", writes, n)
	}
}
