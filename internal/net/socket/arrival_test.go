package socket

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestARequestsAgeCountsAPauseAfterItWasRead(t *testing.T) {
	const pause = 200 * time.Millisecond
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ages := make(chan time.Duration, 2)
	web := &http.Server{ReadHeaderTimeout: time.Minute}
	web.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ages <- Age(r.Context()) })
	l = Limit(web, l, Limits{Open: 10, Kept: 10, HeaderBytes: 1 << 20, Cores: 2, Express: func(*http.Request) Service {
		time.Sleep(pause)
		_, _ = io.WriteString(conn, "\r\n") // after which the kernel no longer tells of the pause
		return func(x Exchange) bool {
			ages <- x.Waited()
			return false
		}
	}})
	go func() { _ = web.Serve(l) }()
	defer web.Close()
	if _, err := io.WriteString(conn, plainPost); err != nil {
		t.Fatal(err)
	}
	for _, reader := range []string{"the Service", "net/http"} {
		if age := <-ages; age < pause {
			t.Errorf("%s is told %v, after a pause of %v", reader, age, pause)
		}
	}
}
