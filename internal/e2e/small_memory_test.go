package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

func TestANodeWhoseIndexCannotFitSaysSoAndKeepsItsData(t *testing.T) {
	const devices, each = 240_000, 4000
	opts := local.Options{Binary: binary, Nodes: 1, Dir: t.TempDir(), Memory: 2 << 30}
	s, long := openSite(t, opts), strings.Repeat("x", 600)
	for first := 0; first < devices; first += each {
		var lines []byte
		for d := first; d < first+each; d++ {
			lines = fmt.Appendf(lines, "m,id=%d,note=%s v=1 1704067200000000000\n", d, long)
		}
		must(s.client.Write(t.Context(), lines, client.WriteOptions{}))
	}
	s.Stop()

	small := opts
	small.Memory = 256 << 20
	started, err := local.Start(t.Context(), small)
	if err == nil {
		started.Stop()
	}
	s.wantText(fmt.Sprint(err), "--memory: 256 MiB are too little")

	s = openSite(t, opts)
	s.wantText(s.shardline("export", `v{id="239999"}`, "-f", "csv"), "239999")
}
