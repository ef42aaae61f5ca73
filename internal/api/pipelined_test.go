package api

import (
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
)

// A logger wakes, posts each of its readings without reading an answer, and closes.
func TestAllWritesThatASenderLeftOnAConnectionAreStored(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems may drop what a socket has received when it is reset")
	}
	const posts = 20
	for way, header := range map[string]string{"express": "", "net/http": "Content-Encoding: identity\r\n"} {
		t.Run(way, func(t *testing.T) {
			var stored atomic.Int64
			closed := make(chan struct{})
			h := startAsNode(t, Config{}, func(b *Backend) {
				b.Writer = writetest.Store(func([]batch.Part) ([]batch.Outcome, error) {
					<-closed
					stored.Add(1)
					return nil, nil
				})
			})
			conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			body := linesOf(30)
			post := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
			_, _ = fmt.Fprint(conn, strings.Repeat(post, posts))
			_ = conn.Close()
			close(closed)
			eventually(t, "all are stored", func() bool { return stored.Load() == posts })
		})
	}
}
