package e2e

import (
	"fmt"
	"testing"
	"time"
)

// The file was exported before its first points expired.
func TestAReplacementKeepsTheValueOfItsLastExpiredPoint(t *testing.T) {
	t.Parallel()
	s, now := newSite(t, 3), time.Now()
	ago := func(hours int) time.Time { return now.Add(-time.Duration(hours) * time.Hour) }
	lines := func(rated int) string {
		return fmt.Sprintf(`m rated=1,mode="stopped for service" %d
m rated=%d,mode="running at full power",pitch=3 %d
m rated=9,power=1 %d
`, ago(100).UnixNano(), rated, ago(90).UnixNano(), ago(1).UnixNano())
	}
	s.write(lines(2) + fmt.Sprint(`m pitch="Bad" `, ago(80).UnixNano()))
	s.shardline("admin", "retention", "--keep", "50h", "--yes")
	want := s.heldAnswers(`{_measurement="m"}`, ago(40), now)
	s.fails("older than retention", "import", s.save("same.lp", lines(2)), "--replace", "--across-gaps", "--yes")
	if got := s.heldAnswers(`{_measurement="m"}`, ago(40), now); got != want {
		t.Fatalf("the answers were\n%s\nand are\n%s", want, got)
	}
	s.fails("older than retention", "import", s.save("fixed.lp", lines(5)), "--replace", "--across-gaps", "--yes")
	s.wantText(s.heldAnswers("rated", ago(40), now), `"v":[5,9]`)
}
