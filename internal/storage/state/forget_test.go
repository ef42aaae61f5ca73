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

// script applies entries to a state in turn.
type script struct{ *State }

func (s script) apply(e Entry, rest []byte) *Result {
	defer mustStayFrozen(s.State)()
	return s.Apply(s.Stats().Applied+1, 1, Encode(e, rest)).(*Result)
}

func namesOf(part batch.Part) (names []series.Series) {
	var r batch.Reader
	for r.Reset(part.Data); r.Next(); {
		names = append(names, series.Series{Name: string(r.Name), Device: string(r.Device)})
	}
	return names
}

func TestAForgottenSeriesLeavesNothingButItsID(t *testing.T) {
	s, never := script{New(0)}, script{New(0)}
	all := s.apply(&Begin{Define: namesOf(fleetPart(6, 12, 5))}, nil).Series
	s.apply(&Write{}, fleetPart(3, 2, 5).Data)
	never.apply(&Write{}, fleetPart(3, 2, 5).Data)
	if vacant, _ := s.Vacancies(); len(vacant) > 0 {
		t.Fatalf("%v are listed while their job is open", vacant)
	}
	s.apply(&Tidy{Abandoned: []uint64{1}}, nil)
	if vacant, _ := s.Vacancies(); len(vacant) != len(all)-6 {
		t.Fatalf("%d series are vacant, want all but 6 of %d", len(vacant), len(all))
	}
	s.apply(&Forget{Series: all}, nil)
	restored := script{New(0)}
	if err := restored.Restore(4, s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	wantLabels, _, _ := never.Labels(100)
	two, _ := selector.Parse(`{turbine=~"T2|T5"}`)
	for _, s := range []script{s, restored} {
		if labels, _, _ := s.Labels(100); s.IndexBytes() != never.IndexBytes() || !slices.Equal(labels, wantLabels) {
			t.Errorf("%d bytes and %d labels are left, want %d and %d", s.IndexBytes(), len(labels), never.IndexBytes(), len(wantLabels))
		}
		s.apply(&Write{ID: WriteID{Low: 1}}, fleetPart(6, 1, 6).Data)
		reading, _, err := s.Read(5, &Selection{Selectors: []selector.Selector{two}, Last: math.MaxInt64})
		if err != nil {
			t.Fatal(err)
		}
		var ids []uint32
		for _, view := range reading.Views {
			ids = append(ids, view.ID)
		}
		if want := []uint32{24, 25, 74}; !slices.Equal(ids, want) {
			t.Errorf("got series %v, want %v", ids, want)
		}
	}
}

func TestEntriesThatNameAForgottenSeriesAreStale(t *testing.T) {
	s, part := script{New(0)}, fleetPart(20, 1, 5)
	ids := s.apply(&Begin{Define: namesOf(part)}, nil).Series
	l, _ := s.Lookups(part.Data, nil)
	write, short := l.Write(WriteID{Low: 1}, nil), l.short
	columns, bulk := s.Sift(write, part.Data, ids)
	w := world{files: map[cluster.FileID]map[uint32]manifest.Points{}}
	bulk.Job, bulk.Files = 1, w.build(1, columns)
	s.apply(&Forget{Series: ids[7:8]}, nil)
	if _, again := s.Sift(write, part.Data, ids); again != nil || !s.apply(write, short).Stale || !s.apply(bulk, nil).Stale {
		t.Error("points went to a series that is gone")
	}
	if s.Stats().HeadPoints+int64(len(s.Files())) > 0 {
		t.Error("a stale entry stored points")
	}
}

// A checkpoint holds the read lock for long, and a chore that waited for the write lock would stop all other readers.
func TestChoresNeedNoWriteLock(t *testing.T) {
	s := script{New(0)}
	for i, entry := range history() {
		s.Apply(uint64(i+1), 1, entry)
	}
	read := make(chan struct{})
	go func() {
		s.mu.RLock()
		defer s.mu.RUnlock()
		close(read)
		<-t.Context().Done()
	}()
	<-read
	_, versions := s.Unsettled()
	s.Settle(cluster.OneWindow(0), versions[cluster.OneWindow(0)])
	if windows, _ := s.Unsettled(); len(windows) != 0 || len(s.TakeUnplaced()) != 2 || len(s.TakeUnnotified()) != 1 {
		t.Error("the lists of work are wrong")
	}
}

func TestALongScanLetsEntriesIn(t *testing.T) {
	s := script{New(0)}
	s.apply(&Write{}, fleetPart(3*seriesPerPause, 1, 5).Data)
	s.mu.RLock()
	go s.apply(&Tidy{Floor: 2}, nil)
	for s.mu.TryRLock() { // until the entry waits
		s.mu.RUnlock()
	}
	rd := reading{s: s.State, index: 1, sel: &Selection{Selectors: []selector.Selector{{}}, Last: math.MaxInt64}}
	_, err := rd.choose()
	s.mu.RUnlock()
	if !cluster.Is(err, cluster.SnapshotExpired) {
		t.Errorf("a scan during which the floor passed its index gave %v", err)
	}
}
