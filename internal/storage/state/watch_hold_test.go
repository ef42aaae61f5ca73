package state

import (
	"fmt"
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

var sums = rule.Spec{Name: "sums", Every: 10, Reads: [][]selector.Condition{nil}, Writes: &rule.Output{Into: "sums", Functions: []string{"sum"}}}

// A backup asks a while after its snapshot.
func TestAnIndexHoldsExpiryWhileStatisticsWereDueThere(t *testing.T) {
	name, s := series.Series{Name: "power", Device: series.NewDevice(map[string]string{"turbine": "T1"})}, New(0)
	apply := func(e Entry, rest ...byte) uint64 {
		t.Helper()
		index := s.Stats().Applied + 1
		s.Apply(index, 1, Encode(e, rest))
		return index
	}
	evaluate := func() uint64 {
		apply(&Evaluate{Steps: []rule.Step{{Name: "sums", Advance: &rule.Advance{LiveFrom: 100, Horizon: 100}}}})
		w := s.Watch("sums")
		return apply(&Evaluate{Steps: []rule.Step{{Name: "sums", Report: &rule.Report{Round: w.Round, Live: true, LiveFrom: 100, Done: w.Taken, Cleared: w.Backlog}}}})
	}
	const clock = 100 // the cut-off is then 50
	want := func(index uint64, isLeft bool) {
		t.Helper()
		if holds := s.HoldsExpiry(index, clock); holds != isLeft {
			t.Fatalf("index %d holds expiry: %v", index, holds)
		}
	}

	var b batch.Builder
	b.AddColumn(name.Device, name.Name, []int64{25, 75}, []float64{1, 2}, 0)
	apply(&Write{}, b.Split(1)[0].Data...)
	apply(&Watch{Version: 1, Specs: []rule.Spec{sums}})
	apply(&Retain{Rules: []Rule{{KeepNanos: 50, KeepFrom: math.MinInt64}}})
	want(evaluate(), false)

	snapshot := apply(&Replace{Checked: s.Stats().Applied, Spans: []Replaced{{name, 20, 29}}})
	want(snapshot, true)
	evaluate()
	later := apply(&Tidy{Floor: snapshot})
	apply(&Tidy{Floor: later, Pin: []uint64{snapshot}})
	want(snapshot, true)
	want(later, false)

	restarted := New(0)
	if err := restarted.Restore(s.Stats().Applied, s.Snapshot()); err != nil {
		t.Fatal(err)
	}
	if !restarted.HoldsExpiry(snapshot, clock) || restarted.HoldsExpiry(s.Stats().Applied, clock) {
		t.Error("a restarted replica must doubt just the indexes before its checkpoint")
	}

	apply(&Tidy{Floor: s.Stats().Applied, Unpin: []uint64{snapshot}})
	if lags := s.watches.lags; len(lags) > 0 {
		t.Errorf("the group still has %v", lags)
	}
}

// In release 0.7.0 a group that has split passes over the devices with another hash, so their points expire. Its replicas must
// agree with those of that release, until the rule begins anew.
func TestAWatchOfVersion7MarksAsItDid(t *testing.T) {
	var name series.Series
	for i := 0; name.Name == "" || cluster.HomeOf(name.Device, 2) == 0; i++ {
		name = series.Series{Name: "power", Device: series.NewDevice(map[string]string{"turbine": fmt.Sprint(i)})}
	}
	s, older := New(0), sums
	older.ID, older.Writes = 7, nil
	apply := func(e Entry, rest ...byte) { s.Apply(s.Stats().Applied+1, 1, Encode(e, rest)) }
	var b batch.Builder
	b.AddColumn(name.Device, name.Name, []int64{25}, []float64{1}, 0)
	apply(&Split{Modulus: 2, Bare: true})
	apply(&Write{Checked: 1}, b.Split(1)[0].Data...)
	for i, spec := range []rule.Spec{older, sums, older} {
		apply(&Watch{Version: 1, Specs: []rule.Spec{spec}})
		apply(&Evaluate{Steps: []rule.Step{{Name: "sums", ID: spec.ID, Advance: &rule.Advance{LiveFrom: 100, Horizon: 100}}}})
		if backlog := s.Watch("sums").Backlog; len(backlog) != min(i, 1) {
			t.Errorf("watch %d has the backlog %v", i, backlog)
		}
		if devices, err := s.WatchedDevices("sums"); len(devices) != 1 {
			t.Errorf("watch %d evaluates %q, %v", i, devices, err)
		}
	}
}

func TestACopyThatStatisticsReadExpiresAsItsGiverSays(t *testing.T) {
	name, s := series.Series{Name: "power", Device: series.NewDevice(map[string]string{"turbine": "T1"})}, New(1)
	var b batch.Builder
	b.AddColumn(name.Device, name.Name, []int64{25, 75}, []float64{1, 2}, 0)
	retain := func(from int64) Entry { return &Retain{Rules: []Rule{{KeepNanos: 50, KeepFrom: from}}} }
	align := func(from int64) Entry { return &Align{Copy: 4, Series: []Aligned{{Name: name, KeepFrom: from}}} }
	for i, step := range []struct {
		entry  Entry
		cutoff int64
	}{
		{retain(50), math.MinInt64},
		{&Watch{Version: 1, Specs: []rule.Spec{sums}}, math.MinInt64},
		{&Evaluate{Steps: []rule.Step{{Name: "sums", Advance: &rule.Advance{LiveFrom: 100, Horizon: 100}}}}, math.MinInt64},
		{&Expect{Round: Round{Number: 1, Before: cluster.ByHash(1), After: cluster.ByHash(2)}, Try: 1}, math.MinInt64},
		{&Write{By: CopyWriter(4), Checked: 4}, math.MinInt64},
		{align(20), 20},
		{retain(60), 20},
		{align(30), 30},
		{align(20), 30}, // a point has expired
	} {
		var rest []byte
		if _, writes := step.entry.(*Write); writes {
			rest = b.Split(1)[0].Data
		}
		if s.Apply(uint64(i+1), 1, Encode(step.entry, rest)); s.KeptFrom(name) != step.cutoff {
			t.Fatalf("after entry %d the cut-off is %d, want %d", i+1, s.KeptFrom(name), step.cutoff)
		}
	}

	// The copies begin anew, as when a device comes back to a group that still has its series.
	s.Apply(10, 1, Encode(&Expect{Round: s.OpenTransit().Round, Try: 2}, nil))
	s.Apply(11, 1, Encode(&Align{Copy: 10, Series: s.Unaligned([]Aligned{{Name: name, KeepFrom: 20}}, true)}, nil))
	if s.KeptFrom(name) != 20 || s.Stats().HeadPoints != 0 {
		t.Errorf("a new copy has the cut-off %d and %d points", s.KeptFrom(name), s.Stats().HeadPoints)
	}
}
