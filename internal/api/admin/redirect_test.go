package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestARedirectTakesNoTokenElsewhere(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("another server got %v", r.Header) }))
	defer other.Close()
	given := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusFound))
	defer given.Close()
	err := (&Client{URL: given.URL, Token: "secret"}).do(t.Context(), http.MethodPost, NodePath, NodeChange{}, nil)
	if err == nil || !strings.Contains(err.Error(), other.URL) {
		t.Errorf("got %v, want an error that names the new address", err)
	}
}
