package api

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"testing"
	"testing/synctest"
	"time"
)

// piped is a response whose read deadline is that of a connection.
type piped struct {
	http.ResponseWriter
	conn net.Conn
}

func (p piped) SetReadDeadline(t time.Time) error { return p.conn.SetReadDeadline(t) }

// readOneChunk reads a chunk of 1 MiB, which comes at a steady rate, into a buffer of its size, as a bulk write does.
func readOneChunk(bytesPerSec int) error {
	const size = 1 << 20
	sender, conn := net.Pipe()
	sent := make(chan struct{})
	defer func() { _ = conn.Close(); <-sent }()
	go func() {
		defer close(sent)
		_, err := fmt.Fprintf(sender, "%x\r\n", size)
		for left := size; left > 0 && err == nil; left -= bytesPerSec {
			time.Sleep(time.Second)
			_, err = sender.Write(make([]byte, min(left, bytesPerSec)))
		}
		_, _ = io.WriteString(sender, "\r\n0\r\n\r\n")
	}()
	r := httptest.NewRequest(http.MethodPost, "/", httputil.NewChunkedReader(conn))
	in, err := new(server).openRaw(&response{control: http.NewResponseController(piped{conn: conn})}, r, noLimit)
	if err == nil {
		_, err = io.ReadFull(in, make([]byte, size))
	}
	return err
}

func TestALongChunkIsJudgedByItsRate(t *testing.T) {
	for rate, want := range map[int]error{lowestBytesPerSec: nil, 3 * lowestBytesPerSec: nil, lowestBytesPerSec / 2: errSlowSender} {
		synctest.Test(t, func(t *testing.T) {
			if err := readOneChunk(rate); !errors.Is(err, want) {
				t.Errorf("at %d bytes a second: got %v, want %v", rate, err, want)
			}
		})
	}
}
