package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/shardline/shardline/client"
)

const (
	shelvedWeeks = 30
	// Since weeks merge into spans, it takes more devices to fill a manifest than in the releases 0.6.
	shelvedDevices, shelvedDevicesByWeek = 1200, 100
	storedWeek                           = int64(7 * 24 * time.Hour)
	shelvedStart                         = storedStart - 50*storedWeek
)

// storedHistory is old enough to be shelved, and large enough for a manifest. Directories named *-shelved hold it too.
// It must never change.
func storedHistory(devices int64) (all []client.Points) {
	for device := range devices {
		p := client.Points{Series: client.Series{Name: "old", Labels: map[string]string{"shelved": fmt.Sprint(device)}}}
		for week := range int64(shelvedWeeks) {
			p.T, p.V = append(p.T, shelvedStart+week*storedWeek+device*device*123_456_789), append(p.V, float64(week))
		}
		all = append(all, p)
	}
	return all
}

func (s *site) writeHistory(dir string) {
	must(s.client.WriteBulk(s.t.Context(), storedHistory(shelvedDevices)))
	must(s.client.Write(s.t.Context(), fmt.Append(nil, "removed v=1 ", storedStart), client.WriteOptions{})) // history counts back from the latest point
	s.check(s.client.Seal(s.t.Context()))
	s.await("manifest", 2*time.Minute, func() bool { return len(must(filepath.Glob(dir+"/node-0/slices/*.manifest"))) > 0 })
}

// wantHistory also requires that the runs came from the manifest, as the slices would give the same answer.
func (s *site) wantHistory(release string) {
	s.t.Helper()
	devices := int64(shelvedDevices)
	if strings.HasPrefix(release, "0.6.") {
		devices = shelvedDevicesByWeek
	}
	answer := must(s.client.Chart(s.t.Context(), &client.ChartRequest{
		Scope: client.Scope{Selectors: []string{"old"}, Start: client.Nanos(shelvedStart), End: client.Nanos(storedStart)}, Points: shelvedWeeks,
	}))
	got, want := points{}, points{}
	for _, line := range answer.Lines {
		got.add(client.Points{Series: line.Series, T: line.T, V: line.V})
	}
	for _, p := range storedHistory(devices) {
		want.add(p)
	}
	s.wantPoints(got, want)
	if !regexp.MustCompile(`(?m)^shardline_manifest_reads_total [1-9]`).MatchString(s.metrics(0)) {
		s.t.Error("no manifest was read")
	}
}
