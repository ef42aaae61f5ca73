package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestANodeThatLacksARouteIsSaidToNeedAnUpgrade(t *testing.T) {
	node := httptest.NewServer(http.NewServeMux())
	defer node.Close()
	_, err := (&Client{URL: node.URL}).Fields(t.Context())
	if err == nil || !strings.Contains(err.Error(), "finish the upgrade") {
		t.Errorf("got %v", err)
	}
}
