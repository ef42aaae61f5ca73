package socket

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestMoreClientsThanConnectionsAreAllServed(t *testing.T) {
	const most = 8
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	web.Listener = Limit(web.Config, web.Listener, Limits{Open: most, Kept: most / 4 * 3})
	web.Start()
	defer web.Close()
	kept := 0
	for i := range 5 * most {
		client := &http.Client{Transport: new(http.Transport), Timeout: 30 * time.Second}
		defer client.CloseIdleConnections()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodHead, web.URL, nil)
		resp, err := client.Do(req)
		if err != nil {
			t.Fatalf("client %d: %v", i, err)
		}
		if !resp.Close {
			kept++
		}
		_ = resp.Body.Close()
	}
	if kept != most/4*3 {
		t.Errorf("%d connections were kept", kept)
	}
}

func TestAConnectionPastTheLimitWaitsForAPlace(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Limit(&http.Server{ReadHeaderTimeout: time.Minute}, inner, Limits{Open: 1})
	accepted, failed := make(chan net.Conn), make(chan error)
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				failed <- err
				return
			}
			accepted <- c
		}
	}()
	for range 3 {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
	}
	first := <-accepted
	_ = first.Close()
	_ = first.Close() // frees no second place
	second := <-accepted
	defer second.Close()
	select {
	case <-accepted:
		t.Fatal("two connections are open")
	case <-time.After(50 * time.Millisecond):
	}
	_ = l.Close()
	if err := <-failed; !errors.Is(err, net.ErrClosed) {
		t.Errorf("a waiting Accept ended with %v", err)
	}
}
