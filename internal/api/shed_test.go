package api

import (
	"compress/gzip"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/gateway/write/writetest"
)

func TestALargeWriteWhoseSenderLeftOutlastsAFullLine(t *testing.T) {
	const points = 200_000
	var packed strings.Builder
	w := gzip.NewWriter(&packed)
	fmt.Fprint(w, linesOf(points))
	_ = w.Close()
	t.Run("plain", func(t *testing.T) { outlastFullLine(t, "identity", linesOf(points), points) })
	t.Run("gzip", func(t *testing.T) { outlastFullLine(t, "gzip", packed.String(), points) })
}

func outlastFullLine(t *testing.T, encoding, body string, points int) {
	line, mended := write.NewLine(sched.Real, 2, memory.Share{Most: 1 << 30}, slog.New(slog.DiscardHandler)), make(chan struct{})
	h := startAsNode(t, Config{Line: line}, func(b *Backend) {
		store := b.Writer.(writetest.Store)
		b.Writer = writetest.Store(func(parts []batch.Part) ([]batch.Outcome, error) {
			<-mended
			return store(parts)
		})
	})
	var b batch.Builder
	b.AddColumn("", "earlier", []int64{1}, []float64{1}, 1)
	for range 20 {
		p := write.Parts(b.Split(1)).Post(write.Sender{Client: "127.0.0.1", Patient: true})
		p.Points, p.Answer = 50_000, func(error) {}
		line.Add(p)
	}
	eventually(t, "the line is full", func() bool { return line.Check("127.0.0.1", points) != nil })
	h.want(h.do("POST /write", linesOf(points)), 503, "overloaded")

	before := line.Stats().Bytes
	conn, err := net.Dial("tcp", strings.TrimPrefix(h.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(conn, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Encoding: %s\r\nContent-Length: %d\r\n\r\n%s", encoding, len(body), body[:len(body)-1])
	time.Sleep(3 * write.CloseGrace) // the line judges it before its close can come
	fmt.Fprint(conn, body[len(body)-1:])
	_ = conn.Close()
	eventually(t, "it has met the line", func() bool { return line.Stats().Bytes > before || line.Stats().Dropped > 0 })
	if close(mended); line.Stats().Dropped > 0 {
		t.Fatal("it was dropped")
	}
	eventually(t, "it is stored", func() bool { return h.count() == points+1 })
}
