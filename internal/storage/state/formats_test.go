package state

import (
	"fmt"
	"math"
	"os"
	"reflect"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// history has a write, a seal, a write with a conflict and a replay, and a bulk job. Its entries start at index 1.
func history() [][]byte {
	file := func(job uint64, t int64) []manifest.Built {
		built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}, Holders: []cluster.NodeID{1}}}
		for id := range uint32(4) {
			built.Runs = append(built.Runs, manifest.RunInfo{Series: id, Count: 1, First: t, Last: t})
		}
		return []manifest.Built{built}
	}
	return [][]byte{
		Encode(&Write{ID: WriteID{Low: 1}}, fleetPart(2, 2, 5).Data),
		Encode(&Begin{}, nil),
		Encode(&Seal{Job: 2, Files: file(2, 5)}, nil),
		Encode(&Write{ID: WriteID{Low: 2}, Checked: 3, Replays: []uint32{0}, Conflicts: []uint32{2}}, fleetPart(2, 2, 6).Data),
		Encode(&Begin{}, nil),
		Encode(&Bulk{Job: 5, Checked: 4, Files: file(5, 1), Receipt: Receipt{ID: WriteID{Low: 3}, TooOld: []uint32{1, 7}}}, nil),
	}
}

// The files in testdata are history's entries as release 0.1.0 encoded them, and its snapshot after them.
func TestVersion1EntriesAndSnapshotsGiveTheSameState(t *testing.T) {
	stored := func(name string) []byte {
		data, err := os.ReadFile("testdata/0.1.0/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	want, replayed, restored := New(0), New(0), New(0)
	for i, entry := range history() {
		want.Apply(uint64(i+1), 1, entry)
		replayed.Apply(uint64(i+1), 1, stored(fmt.Sprint("entry-", i+1)))
	}
	if err := restored.Restore(6, stored("snapshot")); err != nil {
		t.Fatal(err)
	}
	describe := func(s *State) []any {
		reading, _, err := s.Read(6, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64})
		if err != nil || len(reading.Views) != 4 || len(reading.Views[3].Runs) != 2 || len(reading.Views[3].T) != 1 {
			t.Fatalf("read %+v: %v", reading, err)
		}
		return []any{reading, s.Files(), s.receipts.find(WriteID{Low: 2}), s.receipts.find(WriteID{Low: 3})}
	}
	for name, s := range map[string]*State{"entries": replayed, "snapshot": restored} {
		if got, want := describe(s), describe(want); !reflect.DeepEqual(got, want) {
			t.Errorf("from the %s:\n got %+v\nwant %+v", name, got, want)
		}
	}
}
