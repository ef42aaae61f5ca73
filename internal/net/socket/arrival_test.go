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

// The second request's last byte is sent with the third, so that the buffer is never empty.
func TestARequestIsNotAsOldAsThoseBeforeIt(t *testing.T) {
	const gap = 500 * time.Millisecond
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var sent time.Time
	arrivals, last := make(chan time.Time, 3), len(plainPost)-1
	web := &http.Server{ReadHeaderTimeout: time.Minute}
	l = Limit(web, l, Limits{Open: 10, Kept: 10, HeaderBytes: 1 << 20, Cores: 2, Express: func(*http.Request) Service {
		return func(x Exchange) bool {
			waited := x.Waited()
			arrivals <- time.Now().Add(-waited)
			go x.Answer(http.StatusNoContent, nil, nil, false)
			return true
		}
	}})
	go func() { _ = web.Serve(l) }()
	defer web.Close()
	for _, piece := range []string{plainPost + plainPost[:last], plainPost[last:] + plainPost} {
		time.Sleep(gap)
		sent = time.Now()
		if _, err := io.WriteString(conn, piece); err != nil {
			t.Fatal(err)
		}
	}
	<-arrivals
	<-arrivals
	if early := sent.Sub(<-arrivals); early > gap/2 {
		t.Errorf("the third request seems to have come %v before it was sent", early)
	}
}
