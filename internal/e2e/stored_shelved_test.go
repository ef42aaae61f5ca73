package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"time"

	"github.com/shardline/shardline/client"
)

const (
	shelvedWeeks, shelvedDevices = 30, 100
	storedWeek                   = int64(7 * 24 * time.Hour)
	shelvedStart                 = storedStart - 50*storedWeek
)

// storedHistory is old enough to be shelved, and large enough for a manifest. Directories named *-shelved hold it too.
// It must never change.
func storedHistory() (all []client.Points) {
	for device := range int64(shelvedDevices) {
		p := client.Points{Series: client.Series{Name: "old", Labels: map[string]string{"shelved": fmt.Sprint(device)}}}
		for week := range int64(shelvedWeeks) {
			p.T, p.V = append(p.T, shelvedStart+week*storedWeek+device*device*123_456_789), append(p.V, float64(week))
		}
		all = append(all, p)
	}
	return all
}

func (s *site) writeHistory(dir string) {
	must(s.client.WriteBulk(s.t.Context(), storedHistory()))
	must(s.client.Write(s.t.Context(), fmt.Append(nil, "removed v=1 ", storedStart), client.WriteOptions{})) // history counts back from the latest point
	s.check(s.client.Seal(s.t.Context()))
	s.await("manifest", 2*time.Minute, func() bool { return len(must(filepath.Glob(dir+"/node-0/slices/*.manifest"))) > 0 })
}

// wantHistory also requires that the runs came from the manifest, as the slices would give the same answer.
func (s *site) wantHistory() {
	s.t.Helper()
	answer := must(s.client.Chart(s.t.Context(), &client.ChartRequest{
		Scope: client.Scope{Selectors: []string{"old"}, Start: client.Nanos(shelvedStart), End: client.Nanos(storedStart)},
	}))
	got, want := points{}, points{}
	for _, line := range answer.Lines {
		got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
	}
	for _, p := range storedHistory() {
		want.add(p)
	}
	s.wantPoints(got, want)
	if !regexp.MustCompile(`(?m)^shardline_manifest_reads_total [1-9]`).MatchString(s.metrics(0)) {
		s.t.Error("no manifest was read")
	}
}
