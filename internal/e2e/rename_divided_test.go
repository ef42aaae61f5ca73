package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestARenameDoesNotEndInsideAStatistic(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	start := s.switchSender(96)
	hour := func(n int) string { return start.Add(time.Duration(n) * time.Hour).UTC().Format(time.RFC3339) }
	refusal := s.fails("inside a window", "admin", "rename", `{site="a"}`, "--label", "site=c", "--end", hour(37), "--yes")
	s.wantText(refusal, hour(24), hour(48), "nothing was changed")

	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=c", "--end", hour(24), "--yes")
	s.shardline("admin", "rename", `{_measurement="m",site="a"}`, "--label", "site=c", "--end", hour(37), "--yes")
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "sum"), `"sum":[59]`)
	s.awaitText(s.sumsOfSums(`site=\"c\"`, "sum"), `"sum":[37]`)
}

// The episode lasts from hour 10 to hour 14.
func TestARenameDoesNotBeginOrEndInsideAnEpisode(t *testing.T) {
	t.Parallel()
	s, start := newSite(t, 1), time.Now().Truncate(24*time.Hour).Add(-6*24*time.Hour)
	hour := func(n int) string { return start.Add(time.Duration(n) * time.Hour).UTC().Format(time.RFC3339) }
	var lines strings.Builder
	for i := range 24 {
		fmt.Fprintf(&lines, "m,site=a x=%d %d\n", map[bool]int{true: 9}[10 <= i && i < 14], start.Add(time.Duration(i)*time.Hour).UnixNano())
	}
	s.write(lines.String())
	s.shardline("rule", "apply", s.save("rules.yaml", `rules: [{name: hot, alert: {devices: '{_measurement="m"}', when: x > 5, hold: 90m}}]`))
	episodes := func(site string) func() string {
		return func() string {
			return s.answerTo("/api/v1/aggregate", `{"series": ["hot{site=\"`+site+`\"}"], "every": "1m", "functions": ["last"]}`)
		}
	}
	s.awaitText(episodes("a"), `"last":[1,0]`)
	for _, bounds := range [][]string{{"--start", hour(12)}, {"--end", hour(12)}, {"--start", hour(14)}, {"--start", hour(11), "--end", hour(13)}} {
		refusal := s.fails("inside the episode", append([]string{"admin", "rename", `{site="a"}`, "--label", "site=b", "--yes"}, bounds...)...)
		s.wantText(refusal, bounds[0]+" is", hour(10), "nothing was changed")
	}

	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=b", "--start", hour(16), "--yes")
	s.shardline("admin", "rename", `{_measurement="m",site="a"}`, "--label", "site=b", "--start", hour(12), "--yes")
	s.awaitText(episodes("b"), `"last":[1,0]`)
	s.awaitText(episodes("a"), `"last":[1,0]`)
}
