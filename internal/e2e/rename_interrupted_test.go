package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/tools/rename"
)

// beginRenameOfSite moves only the first series of a rename from a to b, which must have some name.
func (s *site) beginRenameOfSite(first string) {
	node := &admin.Client{URL: s.URLs()[0]}
	s.check(node.ChangeRename(s.t.Context(), admin.RenameChange{Command: `shardline admin rename '{site="a"}' --label=site=b`, SendsLost: true}))
	change := &rename.Change{
		Selectors: []string{`{site="a"}`}, Labels: map[string]string{"site": "b"}, Merge: true, Markers: true, Losses: true, Fresh: true,
		Retention: node.LookUpRetention, Following: node.LookUpFollowing,
	}
	moves := must(change.Plan(s.t.Context(), s.client)).Moves
	if moves[0].From.Name != first {
		s.t.Fatalf("%s moves first, want %s", moves[0].From, first)
	}
	s.check((&rename.Job{Cluster: s.client, Change: change}).Run(s.t.Context(), moves[:1]))
}

// The points up to hour 36 have expired, so the old name keeps the sums of 39 hours.
func TestAnInterruptedRenameLeavesNoPartialDay(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.expireUpTo(s.switchSender(96).Add(36*time.Hour), 83)
	s.beginRenameOfSite("x")
	s.awaitText(func() string {
		return s.answerTo("/api/v1/aggregate", `{"series": ["x_sum{site=\"a\"}"], "functions": ["sum"]}`)
	}, `"sum":[39]`)
	s.awaitText(s.sumsOfSums(`site=\"a\"`, "count"), `"count":[2]`)
	var broken error
	for limit := time.Now().Add(time.Minute); broken == nil && time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		if least := s.sumsOfSums(`site=\"a\"`, "min")(); strings.Contains(least, `"min":[15]`) {
			broken = fmt.Errorf("a day is partial: %s", least)
		}
	}
	knownbug.Expect(t, "interrupted_rename_freezes_a_partial_day", broken, `a day is partial: .*"min":\[15\].*`)
}

// The condition holds throughout, and the sender switches at hour 10.
func TestAnInterruptedRenameJoinsTheEpisodesOfBothNames(t *testing.T) {
	t.Parallel()
	s, start := newSite(t, 1), time.Now().Truncate(24*time.Hour).Add(-6*24*time.Hour)
	var lines strings.Builder
	for i := range 20 {
		fmt.Fprintf(&lines, "m,site=%s x=9 %d\n", map[bool]string{true: "a", false: "b"}[i < 10], start.Add(time.Duration(i)*time.Hour).UnixNano())
	}
	s.write(lines.String())
	s.shardline("rule", "apply", s.save("rules.yaml", `rules: [{name: hot, alert: {devices: '{_measurement="m"}', when: x > 5, hold: 90m}}]`))
	starts := func(site string) func() string {
		return func() string {
			return s.answerTo("/api/v1/aggregate", `{"series": ["hot{site=\"`+site+`\"}"], "functions": ["count", "sum"]}`)
		}
	}
	s.awaitText(starts("a"), `"count":[2]`)
	s.awaitText(starts("b"), `"count":[2]`)
	s.shardline("admin", "retention", "--match", "x", "--keep", "90d", "--yes")
	s.beginRenameOfSite("hot")
	s.expireUpTo(start.Add(9*time.Hour), 10)
	s.shardline("admin", "rename", `{site="a"}`, "--label", "site=b", "--merge", "--yes")
	var broken error
	for limit := time.Now().Add(10 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		got := s.answerTo("/api/v1/aggregate", `{"series": ["hot{site=\"b\"}"], "every": "1m", "functions": ["last"]}`)
		if strings.Contains(got, `"last":[1,0]`) {
			break
		} else if time.Now().After(limit) {
			broken = fmt.Errorf("the episodes are not one: %s", got)
			break
		}
	}
	knownbug.Expect(t, "interrupted_rename_gives_two_starts", broken, `the episodes are not one: .*"last":\[1,(1,)?0,0\].*`)
}
