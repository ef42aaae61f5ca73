package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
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
	if !slices.Equal(before, export()) {
		t.Error("the same points came in other bytes")
	}
}

func TestATableThatIsCutShortIsNotImported(t *testing.T) {
	s := newSite(t, 1)
	s.wantText(s.answerTo("/write?precision=s", "m,id=A p=1,q=2 1700000000\nm,id=A p=3,q=4 1700000060\nm,id=A p=5 1700000120"), "204")
	const scope = `"series":["{id='A'}"],"start":1700000000000000000,"end":1700000180000000000`
	for path, body := range map[string]string{
		"export.csv": scope, "chart.csv": scope, "aggregate.csv?wide=true": scope + `,"every":"1m","functions":["mean"]`,
	} {
		_, table := s.postTo(0, "/api/v1/table/"+path, "{"+body+"}")
		file := filepath.Join(t.TempDir(), "m.csv")
		s.check(os.WriteFile(file, table, 0o600))
		s.shardline("import", file, "--dry-run")
		lines := bytes.SplitAfter(table, []byte("\n"))
		for _, cut := range [][]byte{slices.Concat(lines[:2]...), slices.Concat(lines[:3]...), table[:len(table)-2]} {
			s.check(os.WriteFile(file, cut, 0o600))
			s.fails("cut short", "import", file, "--dry-run")
		}
	}
}
