package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

func TestAnOrderThatIsReadAfterAPromotionIsRefused(t *testing.T) {
	t.Parallel()
	source, s, store := newSite(t, 1), newSite(t, 1), "file://"+t.TempDir()
	source.storeSomePoints(rand.New(rand.NewPCG(1, 2)), 1)
	source.shardline("backup", "--to", store)
	node, held, release := httputil.NewSingleHostReverseProxy(must(url.Parse(s.URLs()[0]))), make(chan struct{}), make(chan struct{})
	paused := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			close(held)
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(paused.Close)
	ended := make(chan error, 1)
	go func() {
		_, err := s.run(binary, "standby", "follow", "--from", store, "--overwrite", "--url", paused.URL)
		ended <- err
	}()
	select {
	case <-held:
	case err := <-ended:
		t.Fatalf("no order was sent: %v", err)
	}
	s.shardline("standby", "follow", "--from", store, "--overwrite", "--wait")
	s.shardline("standby", "promote")
	close(release)
	s.wantText(fmt.Sprint(<-ended), "promoted or restored meanwhile")
}
