package state

import (
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

var typedSeries = series.Series{Name: "k", Device: series.NewDevice(map[string]string{"id": "1"})}

func (s script) writeAs(as series.Type, t int64, v float64) {
	var b batch.Builder
	b.AddTyped(typedSeries, as, []int64{t}, []float64{v}, 0)
	at := s.Stats().Applied
	s.apply(&Write{ID: WriteID{Low: at + 1}, Checked: at}, b.Split(1)[0].Data)
}

// wantTypes checks the series' type at some indexes, also in a replica that was restored from a checkpoint.
func (s script) wantTypes(t *testing.T, want map[uint64]series.Type) {
	t.Helper()
	restored := New(0)
	if err := restored.Restore(s.Stats().Applied, s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for index, as := range want {
		for _, replica := range []*State{s.State, restored} {
			reading, _, err := replica.Read(index, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64, NamesOnly: true})
			if err != nil || len(reading.Views) != 1 || reading.Views[0].Type != as {
				t.Fatalf("at %d: got %+v, want one %v series: %v", index, reading, as, err)
			}
		}
	}
}

func TestASeriesIsAnIntegerUntilAFloatIsStoredInIt(t *testing.T) {
	s := script{New(0)}
	s.writeAs(series.Integer, 1, 8)
	s.writeAs(series.Float, 1, 8)   // a replay
	s.writeAs(series.Float, 1, 8.5) // a conflict
	s.writeAs(series.Float, 2, 9)
	s.writeAs(series.Integer, 3, 10)
	s.wantTypes(t, map[uint64]series.Type{1: series.Integer, 3: series.Integer, 4: series.Float, 5: series.Float})

	s.apply(&Delete{Checked: 5, Series: []uint32{0}, Sealed: []int64{0}, Last: 50, Done: true}, nil)
	s.writeAs(series.Integer, 1, 8)
	s.apply(&Tidy{Floor: 7, Pin: []uint64{3, 5}}, nil)
	s.wantTypes(t, map[uint64]series.Type{3: series.Integer, 5: series.Float, 7: series.Integer})

	s.apply(&Tidy{Floor: 8, Unpin: []uint64{3, 5}}, nil)
	if len(s.retypings) > 0 {
		t.Errorf("no snapshot needs %v", s.retypings)
	}
}

func TestFilesBringTheirTypes(t *testing.T) {
	for name, entry := range map[string]func(job uint64, files []manifest.Built, integers []uint32) Entry{
		"bulk": func(job uint64, files []manifest.Built, integers []uint32) Entry {
			return &Bulk{Job: job, Checked: job, Files: files, Integers: integers, Receipt: Receipt{ID: WriteID{High: job}}}
		},
		"restore": func(job uint64, files []manifest.Built, integers []uint32) Entry {
			return &Adopt{Run: 1, Step: uint32(job), Job: job, Files: files, Integers: integers}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := script{New(0)}
			for _, integers := range [][]uint32{{0}, {0}, nil, {0}} {
				s.apply(&Begin{Define: []series.Series{typedSeries}}, nil)
				job := s.Stats().Applied
				file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: job}}, Runs: []manifest.RunInfo{{Count: 1, First: int64(job), Last: int64(job)}}}
				s.apply(entry(job, []manifest.Built{file}, integers), nil)
			}
			s.wantTypes(t, map[uint64]series.Type{2: series.Integer, 5: series.Integer, 6: series.Float, 8: series.Float})
		})
	}
}

func TestASplitKeepsTheType(t *testing.T) {
	parent := script{New(0)}
	var b batch.Builder
	for _, name := range namesOf(fleetPart(12, 1, 5)) {
		b.AddTyped(name, series.Integer, []int64{1}, []float64{8}, 0)
	}
	parent.apply(&Write{}, b.Split(1)[0].Data)
	child := replayed{parent.State, t}.split()
	for _, s := range []*State{parent.State, child.State} {
		reading, _, err := s.Read(s.Stats().Applied, &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64})
		if err != nil || len(reading.Views) == 0 || slices.ContainsFunc(reading.Views, func(v View) bool { return v.Type != series.Integer }) {
			t.Errorf("group %d has %+v: %v", s.group, reading, err)
		}
	}
}
