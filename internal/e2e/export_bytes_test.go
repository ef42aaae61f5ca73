package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/base/knownbug"
)

func TestAnExportAtATokenKeepsItsBytesAcrossASeal(t *testing.T) {
	const count = 12_000
	s := newSite(t, 1)
	writeEveryOther := func(first int) {
		var lines []byte
		for i := first; i < count; i += 2 {
			lines = fmt.Appendf(lines, "m p=%d %d\n", i, i)
		}
		must(s.client.Write(t.Context(), lines, client.WriteOptions{}))
	}
	writeEveryOther(0)
	s.check(s.client.Seal(t.Context()))
	writeEveryOther(1)
	token := must(s.client.Chart(t.Context(), &client.ChartRequest{Scope: client.Scope{Selectors: []string{"p"}, Start: "now-1h", End: "now"}})).Snapshot
	export := func() []byte {
		_, body := s.postTo(0, "/api/v1/export", fmt.Sprintf(`{"series":["p"],"snapshot":%q}`, token))
		r, n := must(arrowio.NewReader(bytes.NewReader(body))), 0
		for row, err := r.Next(); !errors.Is(err, io.EOF); row, err = r.Next() {
			s.check(err)
			for i, at := range row.T {
				if at != int64(n) || row.V[i] != float64(n) {
					t.Fatalf("point %d is %v at %d", n, row.V[i], at)
				}
				n++
			}
		}
		if n != count {
			t.Fatalf("got %d points", n)
		}
		return body
	}
	before := export()
	s.check(s.client.Seal(t.Context()))
	var broken error
	if !slices.Equal(before, export()) {
		broken = errors.New("the same points came in other bytes")
	}
	knownbug.Expect(t, "export_rows_follow_storage", broken, "the same points came in other bytes")
}
