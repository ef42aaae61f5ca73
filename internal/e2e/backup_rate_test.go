package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// A query takes well under a millisecond, so a backup hardly ever meets one at work.
func TestBusyRateHoldsBesideLightQueries(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	const weeks, perWeek = 8, 1000 // of random values, at 6 bytes or more
	var lines strings.Builder
	random := rand.New(rand.NewPCG(1, 2))
	for i := range weeks * perWeek {
		fmt.Fprintf(&lines, "m v=%v %d\n", random.Float64(), 1700000000+i*(7*86400/perWeek))
	}
	s.shardline("import", s.save("m.lp", lines.String()))
	post := func(ctx context.Context, path, body string) {
		req := must(http.NewRequestWithContext(ctx, http.MethodPost, s.URLs()[0]+path, strings.NewReader(body)))
		if resp, err := http.DefaultClient.Do(req); err == nil {
			_ = resp.Body.Close()
		}
	}
	post(t.Context(), "/api/v1/admin/seal", "")

	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	asking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			post(ctx, "/api/v1/chart", `{"series": ["v"], "start": "2023-11-15", "end": "2023-11-16"}`)
		}
	})
	defer asking.Wait()
	defer stop()
	time.Sleep(2 * time.Second) // the first may not be light
	began := time.Now()
	s.shardline("backup", "--to", "file://"+t.TempDir(), "--busy-rate", "8KiB")
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("48 KB went at 8 KiB a second in %v", took)
	}
}
