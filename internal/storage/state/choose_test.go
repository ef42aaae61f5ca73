package state

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
)

func selectors(t *testing.T, format string, count int) (all []selector.Selector) {
	t.Helper()
	for i := range count {
		sel, err := selector.Parse(fmt.Sprintf(format, i))
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, sel)
	}
	return all
}

// scans returns each way in which a request's selectors are held against a group's series.
func scans(s *State, sels []selector.Selector) map[string]func(Pause) error {
	target := &Target{Selectors: sels, Last: math.MaxInt64}
	devices, _ := s.Devices(&Target{Selectors: []selector.Selector{{}}, Last: math.MaxInt64}, "", nil)
	return map[string]func(Pause) error{
		"Read": func(p Pause) error {
			_, _, err := s.Read(1, &Selection{Selectors: sels, Last: math.MaxInt64, Pause: p})
			return err
		},
		"Devices": func(p Pause) error {
			_, err := s.Devices(target, "", p)
			return err
		},
		"PlanDelete": func(p Pause) error {
			_, _, err := s.PlanDelete(target, devices, 1000, p)
			return err
		},
	}
}

func TestAnEntryCanBeAppliedBeforeEachPattern(t *testing.T) {
	const names, patterns = 50, 3
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(1, names, 5).Data))
	applied := uint64(1)
	for name, scan := range scans(s, selectors(t, `{__name__=~"(.?){9}x%d"}`, patterns)) {
		before := applied
		err := scan(func() error {
			applied++
			s.Apply(applied, 1, Encode(&Tidy{}, nil)) // would never return under the lock
			return nil
		})
		if err != nil || applied-before < names*patterns {
			t.Errorf("%s: got %v after %d pauses, want one for each of %d matches", name, err, applied-before, names*patterns)
		}
	}
}

func TestAScanEndsWithItsRequest(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(1, 3*seriesPerPause, 5).Data))
	gone := errors.New("the request has ended")
	for _, format := range []string{`{__name__=~"(.?){9}x%d"}`, `{turbine!="x%d"}`} {
		for name, scan := range scans(s, selectors(t, format, 4)) {
			pauses := 0
			if err := scan(func() error { pauses++; return gone }); !errors.Is(err, gone) || pauses != 1 {
				t.Errorf("%s of %s: got %v after %d pauses", name, format, err, pauses)
			}
		}
	}
}

func TestOverlappingSelectorsDoNotMultiplyAListing(t *testing.T) {
	const count, overlaps = 4000, 500
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(count/10, 10, 5).Data))
	sel := &Selection{Selectors: selectors(t, `{turbine!="x%d"}`, overlaps), Last: math.MaxInt64, NamesOnly: true}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reading, _, err := s.Read(1, sel)
	runtime.ReadMemStats(&after)
	if err != nil || len(reading.Views) != count {
		t.Fatalf("got %d series and %v, want %d", len(reading.Views), err, count)
	}
	if took, repeats := after.TotalAlloc-before.TotalAlloc, uint64(8*count*overlaps); took > repeats/4 {
		t.Errorf("the listing took %d bytes; a pointer for each match would take %d", took, repeats)
	}
}

func TestADeleteIsStaleIfADeviceGainsASeriesWhileItIsPlanned(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{ID: WriteID{Low: 1}}, fleetPart(2, 1, 5).Data))
	target := &Target{Selectors: selectors(t, `{__name__=~"s.|x%d",turbine=~"T.+"}`, 1), Last: 9}
	devices, _ := s.Devices(target, "", nil)
	entry, _, err := s.PlanDelete(target, devices, 100, func() error {
		if s.Stats().Applied == 1 { // the first device has been listed, and the second has not
			s.Apply(2, 1, Encode(&Write{ID: WriteID{Low: 2}}, fleetPart(2, 2, 6).Data))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	entry.Sealed = make([]int64, len(entry.Series))
	if !s.Apply(3, 1, Encode(entry, nil)).(*Result).Stale {
		t.Error("the delete was applied to half of a write")
	}
}
