package e2e

import (
	"errors"
	"net/http"
	"testing"

	"github.com/shardline/shardline/client"
)

var northernPower = client.Series{Name: "power", Labels: map[string]string{"_measurement": "m", "site": "north", "turbine": "T1"}}

func (s *site) wantClash(r *client.Replacement) {
	s.t.Helper()
	if _, err := s.client.Replace(s.t.Context(), r); !errors.Is(err, client.Conflict) {
		s.t.Errorf("got %v, want a conflict", err)
	}
}

func TestAReplacementFromASnapshotUndoesNoLaterDelete(t *testing.T) {
	t.Parallel()
	s, stored := newSite(t, 1), plainStore{}
	must(s.client.Write(t.Context(), []byte(stored.put("m,site=north,turbine=T1 power", correctedFrom, "1.5")), client.WriteOptions{}))
	snapshot := s.wantStored("", stored)
	must(s.client.Delete(t.Context(), client.Deletion{Selectors: []string{"power"}}))
	s.wantClash(&client.Replacement{Points: []client.Points{{Series: northernPower, T: []int64{correctedFrom}, V: []float64{1.5}}}, UnchangedSince: snapshot})
	s.wantStored("", plainStore{})
}

// The erasure stands for that of an opposite rename, which was held up after the last check of its baton.
func TestALateErasureSparesWhatARenameHasMovedBack(t *testing.T) {
	t.Parallel()
	s, stored := newSite(t, 1), plainStore{}
	lines := stored.put("m,site=north,turbine=T1 power", correctedFrom, "1.5") + stored.put("m,site=south,turbine=T1 power", correctedFrom, "1.5")
	must(s.client.Write(t.Context(), []byte(lines), client.WriteOptions{}))
	snapshot := s.wantStored("", stored)
	s.check(s.moveT1(t.Context(), "south", "north", func(*http.Request) {}))
	s.wantClash(&client.Replacement{
		Points: []client.Points{{Series: northernPower}}, Start: client.Nanos(correctedFrom), End: client.Nanos(correctedFrom + 1), UnchangedSince: snapshot,
	})
	stored.rename("south", "north")
	s.wantStored("", stored)
}

func TestAReplacementFromASnapshotBringsNoExpiredPointBack(t *testing.T) {
	t.Parallel()
	s, stored := newSite(t, 1), plainStore{}
	must(s.client.Write(t.Context(), []byte(stored.put("m,site=north,turbine=T1 power", correctedFrom, "1.5")), client.WriteOptions{}))
	snapshot := s.wantStored("", stored)
	s.shardline("admin", "retention", "--keep", "1d", "--yes")
	s.shardline("admin", "retention", "--keep", "forever")
	s.wantClash(&client.Replacement{Points: []client.Points{{Series: northernPower, T: []int64{correctedFrom}, V: []float64{1.5}}}, UnchangedSince: snapshot})
	s.wantStored("", plainStore{})
}
