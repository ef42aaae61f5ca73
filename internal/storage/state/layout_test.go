package state

import (
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A query takes its runs from one replica, and may take the unsealed points from another. A seal counts from its job on, so
// one that no cut covers changes how a snapshot is divided, and a restart of the group may leave the two with different seals.
func TestALayoutHoldsOnlyInItsOwnHistory(t *testing.T) {
	const snapshot = 2
	replica := func(sealed, restarted bool) *State {
		s := New(0)
		s.Apply(1, 1, Encode(&Write{}, fleetPart(1, 1, 5).Data))
		s.Apply(snapshot, 1, Encode(&Begin{Seal: true}, nil))
		var entry []byte
		if sealed {
			file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: snapshot}}, Runs: []manifest.RunInfo{{Count: 1, First: 5, Last: 5}}}
			entry = Encode(&Seal{Job: snapshot, Files: []manifest.Built{file}}, nil)
		}
		if s.Apply(snapshot+1, 1, entry); restarted {
			if err := s.Restore(s.Applied+cluster.OverrideLeap, s.Snapshot()); err != nil {
				t.Fatal(err)
			}
		}
		return s
	}
	read := func(s *State, layout uint64) (*Reading, int, error) {
		reading, unsealing, err := s.Read(snapshot, &Selection{IDs: []uint32{0}, Last: math.MaxInt64, Layout: layout})
		if err != nil {
			return nil, 0, err
		}
		return reading, len(reading.Views[0].T) + len(unsealing.Probes), nil
	}
	for _, heirSealed := range []bool{false, true} {
		away, heir := replica(!heirSealed, false), replica(heirSealed, true)
		for _, pair := range [][2]*State{{away, heir}, {heir, away}, {heir, heir}, {away, away}} {
			plan, _, err := read(pair[0], 0)
			if err != nil {
				t.Fatal(err)
			}
			_, unsealed, err := read(pair[1], plan.Layout)
			if cluster.Is(err, cluster.Unavailable) && pair[0] != pair[1] {
				continue
			}
			if points := len(plan.Views[0].Runs) + unsealed; points != 1 || err != nil {
				t.Errorf("planned at %d and read at %d, one point comes %d times: %v", pair[0].Applied, pair[1].Applied, points, err)
			}
		}
	}
}
