package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/client"
)

// The oldest points are so dense that any two groups' cut-offs have some between them.
func TestARenameEndsWhileItsOldestPointsExpire(t *testing.T) {
	t.Parallel()
	const turbines, dense = 8, 50_000
	s, now := newSite(t, 3), time.Now()
	writer := s.client.NewBulkWriter(t.Context(), client.BulkOptions{})
	for turbine := range turbines {
		p := client.Points{Series: client.Series{Name: "power", Labels: map[string]string{"site": "north", "turbine": fmt.Sprint(turbine)}}, V: make([]float64, dense+2)}
		for i := range dense {
			p.T = append(p.T, now.Add(time.Duration(i)*100*time.Microsecond-time.Hour).UnixNano())
		}
		p.T = append(p.T, now.Add(-20*time.Minute).UnixNano(), now.UnixNano())
		s.check(writer.Send([]client.Points{p}, nil))
	}
	must(writer.Close())
	s.shardline("admin", "retention", "--keep", "10m", "--match", `{site="brief"}`, "--yes")
	s.shardline("admin", "retention", "--keep", "1h", "--yes")
	wantAt := func(site string, age time.Duration, want int64) {
		t.Helper()
		scope := client.Scope{Selectors: []string{fmt.Sprintf("{site=%q}", site)}, Start: client.At(now.Add(-age))}
		var got int64
		for _, w := range must(s.client.Aggregate(t.Context(), &client.AggregateRequest{Scope: scope, Functions: []client.Function{client.Count}})).Series {
			got += w.Count[0]
		}
		if got != want {
			t.Fatalf("%s has %d points, want %d", site, got, want)
		}
	}

	s.shardline("admin", "rename", "power", "--label", "site=south", "--yes")
	wantAt("north", 2*time.Hour, 0)
	wantAt("south", 30*time.Minute, 2*turbines)

	s.fails("retention would drop", "admin", "rename", "power", "--label", "site=brief", "--yes")
	wantAt("brief", time.Hour, 0)
}

func TestARenameIntoABucketWithAShorterRuleChangesNothing(t *testing.T) {
	s := newSite(t, 1)
	s.shardline("admin", "retention", "--keep", "1h", "--match", `{_db="plant/raw"}`, "--yes")
	s.write(fmt.Sprintf("m power=1 %d\nm power=2", time.Now().Add(-2*time.Hour).UnixNano()))
	want := s.export(s.client, nil)
	s.fails("retention would drop", "admin", "rename", "power", "--label", "_db=plant", "--label", "_rp=raw", "--yes")
	s.wantPoints(s.export(s.client, nil), want)
}
