package state

import (
	"fmt"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Otherwise such a read costs its series times their slices, under the lock. The earlier slice loses its runs here, so that a look at them shows.
func TestAReadFromBeforeASealLooksIntoNoSliceOutsideItsRange(t *testing.T) {
	s := script{New(0)}
	var snapshot uint64
	for _, at := range []int64{5, 100} {
		s.apply(&Write{ID: WriteID{Low: uint64(at)}, Checked: s.Applied}, numberAt("a", at))
		snapshot = s.Applied
		s.apply(&Begin{Seal: true}, nil)
		built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: s.Applied}}, Runs: []manifest.RunInfo{{Count: 1, First: at, Last: at}}}
		s.apply(&Seal{Job: s.Applied, Files: []manifest.Built{built}}, nil)
	}
	s.index.byID(0).device.files[0].runs = nil
	read := func(index uint64) (looked error) {
		defer func() {
			if bug := recover(); bug != nil {
				looked = fmt.Errorf("it has looked into the earlier slice: %v", bug)
			}
		}()
		if _, _, err := s.Read(index, &Selection{IDs: []uint32{0}, First: 100, Last: math.MaxInt64}); err != nil {
			t.Fatal(err)
		}
		return nil
	}
	if err := read(s.Applied); err != nil {
		t.Fatalf("after the seal: %v", err)
	}
	if err := read(snapshot); err != nil {
		t.Errorf("before the seal: %v", err)
	}
}
