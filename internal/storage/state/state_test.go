package state

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// fleetPart has one point for each sensor of each turbine.
func fleetPart(turbines, sensors int, t int64) batch.Part {
	var b batch.Builder
	for turbine := range turbines {
		device := series.NewDevice(map[string]string{"turbine": fmt.Sprint("T", turbine), "site": fmt.Sprint("S", turbine%3)})
		for sensor := range sensors {
			b.AddColumn(device, fmt.Sprint("s", sensor), []int64{t}, []float64{1}, 1)
		}
	}
	return b.Split(1)[0]
}

func TestTheIndexFindsWhatAScanFinds(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(12, 20, 5).Data))
	for _, text := range []string{
		`s3`, `nothing`, `s3{turbine="T4"}`, `{turbine="T4"}`, `{turbine=~"T1|T2|T1",site="S1"}`, `{__name__=~"s1|s2",site="S0"}`,
		`{__name__=~"s1.*"}`, `s1{turbine!="T1"}`, `s1{absent=""}`, `s1{absent=~"|x"}`, `s1{turbine="none"}`, `{site!~"S0",turbine=~".+"}`,
	} {
		sel, err := selector.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		var got, want []series.Series
		for _, r := range s.index.series {
			if sel.Matches(r.series()) {
				want = append(want, r.series())
			}
		}
		reading, _, err := s.Read(1, &Selection{Selectors: []selector.Selector{sel, sel}, Last: math.MaxInt64, MaxSeries: max(1, len(want))})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		for _, view := range reading.Views {
			got = append(got, view.Series)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", text, got, want)
		}
		if len(want) > 1 {
			_, _, err := s.Read(1, &Selection{Selectors: []selector.Selector{sel}, Last: math.MaxInt64, MaxSeries: len(want) - 1})
			if !cluster.Is(err, cluster.OverBudget) {
				t.Errorf("%s: one match too many gave %v", text, err)
			}
		}
	}
}

func FuzzRestore(f *testing.F) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(2, 2, 5).Data))
	f.Add(s.Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		s := New(0)
		if s.Restore(1, data) == nil && New(0).Restore(1, s.Snapshot()) != nil {
			t.Fatal("a state that was restored cannot be restored again")
		}
	})
}

func TestAPositionIsQuietBackToTheLastNewLabel(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{ID: WriteID{Low: 1}}, fleetPart(3, 1, 5).Data))
	s.Apply(2, 1, Encode(&Write{ID: WriteID{Low: 2}}, fleetPart(3, 2, 6).Data)) // new series of known devices
	if got := s.Position(2).Quiet; got != 1 {
		t.Errorf("got %d quiet entries, want 1", got)
	}
	newcomer := series.Label{Name: "turbine", Value: "new"}
	s.Apply(3, 1, Encode(&Begin{Define: []series.Series{{Name: "s0", Device: series.NewDevice(map[string]string{newcomer.Name: newcomer.Value})}}}, nil))
	restored := New(0)
	if err := restored.Restore(3, s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, replica := range []*State{s, restored} {
		hashes, _, err := replica.Labels(7)
		if replica.Position(3).Quiet != 0 || err != nil || !slices.IsSorted(hashes) || !slices.Contains(hashes, newcomer.Hash()) {
			t.Errorf("got %+v, %v and %v", replica.Position(3), hashes, err)
		}
		if _, _, err := replica.Labels(6); !cluster.Is(err, cluster.OverBudget) {
			t.Errorf("one label too many gave %v", err)
		}
	}
}

// A write is all at once for its device, so a delete must not take one of its points and leave another.
func TestDeleteIsStaleOnceItsDeviceHasANewSeries(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{ID: WriteID{Low: 1}}, fleetPart(1, 1, 5).Data))
	target := &Target{Selectors: []selector.Selector{{}}, Last: 9}
	devices, _ := s.Devices(target, "", nil)
	entry, _, _ := s.PlanDelete(target, devices, 1, nil)
	entry.Sealed = []int64{0}
	s.Apply(2, 1, Encode(&Write{ID: WriteID{Low: 2}}, fleetPart(1, 2, 6).Data))
	if !s.Apply(3, 1, Encode(entry, nil)).(*Result).Stale {
		t.Error("the delete was applied to half of a write")
	}
}

// A pin holds one era of retention, however many pass and however many series they cut.
func TestRetentionHistoryDoesNotGrowWithSeries(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(100, 20, 5000).Data))
	before, index := s.IndexBytes(), uint64(1)
	apply := func(e Entry) {
		index++
		s.Apply(index, 1, Encode(e, nil))
	}
	for minute := range int64(480) {
		apply(&Retain{Rules: []Rule{{Selector: "s1", KeepFrom: minute}, {Selector: "", KeepFrom: 2 * minute}}})
	}
	if grown := s.IndexBytes() - before; grown <= 0 || grown > 480*300 {
		t.Errorf("480 eras are counted as %d bytes", grown)
	}
	apply(&Tidy{Floor: index, Pin: []uint64{101}})
	reading, _, err := s.Read(101, &Selection{IDs: []uint32{0, 1}, Last: math.MaxInt64})
	if err != nil || len(s.eras) != 1 || reading.Views[0].First != 198 || reading.Views[1].First != 99 {
		t.Errorf("%d eras are kept, and the pin reads %+v: %v", len(s.eras), reading, err)
	}
}
