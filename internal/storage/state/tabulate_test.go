package state

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// tabulated returns an entry as a leader logs it from cluster.Version8 on.
func tabulated(s *State, e Entry) Entry {
	switch e := e.(type) {
	case *Seal:
		own := *e
		own.Files = slices.Clone(e.Files)
		own.Tables = s.Tabulate(own.Files)
		return &own
	case *Compact:
		own := *e
		own.Files = slices.Clone(e.Files)
		own.Tables = s.Tabulate(own.Files)
		return &own
	}
	return e
}

func TestATabulatedFileIsTheSameInHalfTheBytes(t *testing.T) {
	f, err := fleet.New("mixed", 50, 1)
	if err != nil {
		t.Fatal(err)
	}
	g := &largeGroup{s: New(0), fleet: f, at: 1.8e18, took: map[string][]float64{}}
	for range 3 {
		g.post(3 * time.Second)
	}
	plain := &Seal{Files: []manifest.Built{g.seal()}}
	if sealed := g.s.manifest.files[0]; sealed.outline != sealed.runs.outline() || int(sealed.devices) != len(g.s.index.devices) || !slices.Equal(sealed.table().runInfos(), plain.Files[0].Runs) {
		t.Errorf("the file has %d devices and the outline %+v, want %+v", sealed.devices, sealed.outline, sealed.runs.outline())
	}
	if short, long := len(Encode(tabulated(g.s, plain), nil)), len(Encode(plain, nil)); 2*short > long {
		t.Errorf("the entry takes %d bytes with tables, and %d without", short, long)
	}
}
