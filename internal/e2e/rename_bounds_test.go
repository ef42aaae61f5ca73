package e2e

import (
	"testing"

	"github.com/shardline/shardline/client"
)

// Test benches count their time from zero. As nanoseconds, such a bound would be taken for a slip.
func TestARenameTakesDatesNear1970(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	const day = 86400e9
	writer := s.client.NewBulkWriter(t.Context(), client.BulkOptions{})
	points := client.Points{Series: client.Series{Name: "force"}, T: []int64{0, day, 2 * day, 3 * day}, V: []float64{1, 2, 3, 4}}
	s.check(writer.Send([]client.Points{points}, nil))
	must(writer.Close())
	moved := s.shardline("admin", "rename", "force", "--name", "load", "--start", "1970-01-02", "--end", "1970-01-04", "--yes")
	s.wantText(moved, "Moved 2 points")
	s.wantText(s.answerTo("/api/v1/chart", `{"series": ["load"], "start": 0, "end": "now"}`), `"v":[2,3]`)
}
