package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardline/shardline/client"
)

func TestATargetWithoutTheRouteHasNoRetention(t *testing.T) {
	for status, fails := range map[int]bool{http.StatusBadRequest: false, http.StatusNotFound: false, http.StatusServiceUnavailable: true} {
		peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		target, err := Connect(client.Config{URLs: []string{peer.URL}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := target.retention(t.Context()); (err != nil) != fails {
			t.Errorf("status %d gave %v", status, err)
		}
		target.Close()
		peer.Close()
	}
}
