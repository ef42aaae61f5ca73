package rename

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/base/knownbug"
)

// This machine and one node are an hour ahead of the two other nodes.
func TestAWrongClockThatTheCommandSharesDecidesNothing(t *testing.T) {
	var broken error
	for wrong := range 3 {
		var urls []string
		for i := range 3 {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				now := time.Now()
				if i != wrong {
					now = now.Add(-time.Hour)
				}
				w.Header().Set("Content-Type", "application/json")
				fmt.Fprintf(w, `{"end":%d,"series":[]}`, now.UnixNano())
			}))
			t.Cleanup(node.Close)
			urls = append(urls, node.URL)
		}
		in, err := client.New(client.Config{URLs: urls})
		if err != nil {
			t.Fatal(err)
		}
		from, err := keptFrom(t.Context(), in, int64(time.Hour))
		if in.Close(); err == nil && time.Since(time.Unix(0, from)) < 2*time.Hour-expiryLag {
			broken = errors.New("points that the majority keeps pass for expired")
		}
	}
	knownbug.Expect(t, "rename_shares_wrong_clock", broken, "points that the majority keeps pass for expired")
}
