package dock

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestMoreClientsThanConnectionsAreAllServed(t *testing.T) {
	const most = 8
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	web.Listener = New(web.Config, web.Listener, Config{Most: most, Suits: func(*http.Request) bool { return false }})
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
