package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
)

// interruptRename has a rename of site a to b fail after its first step.
func (s *site) interruptRename() {
	s.awaitText(func() string { return s.shardline("rule", "list") }, "!catching up")
	var erased atomic.Bool
	broken := s.proxyThat(func(r *http.Request) bool {
		if isErasure(r) {
			erased.Store(true)
		}
		return !erased.Load() || !strings.HasSuffix(r.URL.Path, "/export")
	})
	s.fails("refused by the test", "admin", "rename", `{site="a"}`, "--label", "site=b", "--merge", "--yes", "--url", broken)
}

func (s *site) resumeRename() {
	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=b", "--merge", "--yes")
	s.awaitText(func() string { return s.shardline("rule", "list") }, "!catching up")
}

func (s *site) countsOf(selector string) func() string {
	return func() string {
		return s.answerTo("/api/v1/aggregate", fmt.Sprintf(`{"series": [%q], "functions": ["count"], "by": []}`, selector))
	}
}

// The raw points move first. The second day's first 15 hours are final, so only they stay under the old name.
func TestADayStaysWholeIfItsHoursExpireWhileARenameIsInterrupted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	start := s.switchSender(96)
	s.expireUpTo(start.Add(36*time.Hour), 83)
	s.interruptRename()
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "sum"), `"sum":[39]`)
	s.awaitText(s.sumsOfSums(`site=\"b\"`, "sum"), `"sum":[72]`)
	s.shardline("admin", "retention", "--match", "x_sum", "--keep", fmt.Sprintf("%dm", int(time.Since(start.Add(28*time.Hour)).Minutes())), "--yes")
	s.awaitText(s.countsOf(`x_sum{site="a"}`), `"count":[3]`)
	s.resumeRename()

	var broken error
	if least := s.sumsOfSums(`site=\"b\"`, "min")(); !strings.Contains(least, `"min":[24]`) {
		broken = errors.New(least)
	}
	knownbug.Expect(t, "interrupted_rename_freezes_a_partial_day", broken, `.*"min":\[15\].*`)
}

// The episodes move first. The turbine is hot on both sides of its sender's switch, and the points of both starts expire.
func TestAnEpisodeHasOneStartIfItsPointsExpireWhileARenameIsInterrupted(t *testing.T) {
	t.Parallel()
	s, start := newSite(t, 1), time.Now().Add(-10*time.Hour)
	put := func(site string, hour, x int) {
		s.write(fmt.Sprintf("m,site=%s,turbine=T1 x=%d %d", site, x, start.Add(time.Duration(hour)*time.Hour).UnixNano()))
	}
	episodes := func() string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["hot{site=\"b\"}"], "functions": ["sum", "last"]}`)
	}
	put("a", 0, 9)
	put("b", 1, 9)
	put("b", 5, 9)
	s.shardline("rule", "apply", s.save("rules.yaml", `rules: [{name: hot, alert: {devices: '{_measurement="m"}', when: x > 5}}]`))
	s.awaitText(s.countsOf("hot"), `"count":[2]`)
	s.shardline("admin", "retention", "--match", "x", "--keep", "90d", "--yes")
	s.interruptRename()
	s.wantText(s.countsOf(`x{site="a"}`)(), `"count":[1]`)
	s.expireUpTo(start.Add(2*time.Hour), 1)
	s.resumeRename()
	put("b", 6, 0) // whose end shows that the rule has come round since
	s.awaitText(episodes, `"last":[0]`)

	var broken error
	if starts := episodes(); !strings.Contains(starts, `"sum":[1]`) {
		broken = errors.New(starts)
	}
	knownbug.Expect(t, "interrupted_rename_gives_two_starts", broken, `.*"sum":\[2\].*`)
}
