package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

func picked(t *testing.T, s *State, sels []selector.Selector, pause Pause) (names []series.Series) {
	t.Helper()
	reading, _, err := s.Read(1, &Selection{Selectors: sels, Last: math.MaxInt64, NamesOnly: true, Pause: pause})
	if err != nil {
		t.Fatal(err)
	}
	for _, view := range reading.Views {
		names = append(names, view.Series)
	}
	return names
}

func TestManySelectorsShareOneScan(t *testing.T) {
	const devices, count = 5000, 1000
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(devices, 1, 5).Data))
	for format, most := range map[string]int{`{turbine=~"T%d.*"}`: 5 * devices, `{turbine=~".*T%d"}`: 5 * devices, `{turbine!="T%d"}`: devices / 10} {
		pauses := 0
		names := picked(t, s, selectors(t, format, count), func() error { pauses++; return nil })
		if len(names) < count || pauses > most {
			t.Errorf("%s: found %d series with %d pauses", format, len(names), pauses)
		}
	}
}

func TestSelectorsTogetherPickWhatEachDoes(t *testing.T) {
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(150, 4, 5).Data))
	all := picked(t, s, []selector.Selector{{}}, nil)
	matchers := []string{
		`turbine=~"T%d.*"`, `turbine=~".*%d"`, `turbine=~"(?i)t%d.?"`, `turbine=~"T(%d)+.*"`, `turbine=~"T(%d)*7"`, `turbine=~"T%d.*|T9.+"`,
		`turbine!~"T%d.*"`, `turbine!="T%d"`, `turbine="T%d"`, `__name__=~".*%d"`, `absent=~"(x%d.*)?"`, `absent=~"x%d.*"`,
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var sels []selector.Selector
		kinds := []string{matchers[rng.IntN(len(matchers))], matchers[rng.IntN(len(matchers))]}
		for range 1 + rng.IntN(40) {
			text := fmt.Sprintf(kinds[rng.IntN(2)], rng.IntN(150))
			switch rng.IntN(4) {
			case 0:
				text += fmt.Sprintf(","+kinds[rng.IntN(2)], rng.IntN(10))
			case 1:
				text += fmt.Sprintf(",__name__=%q", all[rng.IntN(len(all))].Name)
			}
			sel, err := selector.Parse("{" + text + "}")
			if err != nil {
				t.Fatal(err)
			}
			sels = append(sels, sel)
		}
		want := slices.DeleteFunc(slices.Clone(all), func(name series.Series) bool {
			return !slices.ContainsFunc(sels, func(sel selector.Selector) bool { return sel.Matches(name) })
		})
		if got := picked(t, s, sels, nil); !slices.Equal(got, want) {
			t.Fatalf("%v: got %d series, want %d", kinds, len(got), len(want))
		}
	}
}

func TestOverlappingSelectorsOfManyFamiliesDoNotMultiplyAListing(t *testing.T) {
	const devices, overlaps = 4000, 500
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(devices, 1, 5).Data))
	sels := selectors(t, `{__name__=~"`+picked(t, s, []selector.Selector{{}}, nil)[0].Name+`|x%d"}`, overlaps)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	names := picked(t, s, sels, nil)
	runtime.ReadMemStats(&after)
	if took, repeats := after.TotalAlloc-before.TotalAlloc, uint64(8*devices*overlaps); len(names) != devices || took > repeats/4 {
		t.Errorf("%d names took %d bytes; a pointer for each match would take %d", len(names), took, repeats)
	}
}

func TestATrialCountsAllWorkAndDoesASample(t *testing.T) {
	const devices, oneIn = 6400, 32
	s := New(0)
	s.Apply(1, 1, Encode(&Write{}, fleetPart(devices, 3, 5).Data))
	try := func(format string, oneIn uint64) (trial Trial, pauses int) {
		trial.OneIn = oneIn
		sel := &Selection{Selectors: selectors(t, format, 1), Last: math.MaxInt64, NamesOnly: true, Trial: &trial, Pause: func() error { pauses++; return nil }}
		if reading, _, err := s.Read(1, sel); err != nil || len(reading.Views) > 0 {
			t.Fatalf("got %v and %v", reading, err)
		}
		return trial, pauses
	}
	const slow = `{turbine=~"(.?){90}%d"}`
	counted, pauses := try(slow, 0)
	if counted.Done != 0 || counted.All < 180*devices || pauses > devices/100 {
		t.Errorf("a count is %+v, with %d pauses", counted, pauses)
	}
	if sample, _ := try(slow, oneIn); sample.All != counted.All || math.Abs(float64(sample.Done*oneIn)/float64(sample.All)-1) > 0.25 {
		t.Errorf("a sample of %d is %+v", counted.All, sample)
	}
	if names, _ := try(`{__name__=~"(.?){90}%d"}`, 0); names.All > counted.All/100 {
		t.Errorf("three names count %d, and all devices %d", names.All, counted.All)
	}
}
