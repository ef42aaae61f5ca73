package rename

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

func TestOneWrongClockDecidesNothing(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, 0, time.Hour} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"end":%d,"series":[]}`, time.Now().Add(off).UnixNano())
		}))
		t.Cleanup(node.Close)
		in, err := client.New(client.Config{URLs: []string{node.URL}})
		if err != nil {
			t.Fatal(err)
		}
		_, err = keptFrom(t.Context(), in, int64(time.Hour))
		if in.Close(); off == 0 && err != nil || off != 0 && !strings.Contains(fmt.Sprint(err), "differ by") {
			t.Errorf("with a clock that is off by %v: %v", off, err)
		}
	}
}
