package soak

import (
	"slices"
	"testing"
)

func TestOnlyARisingFloorIsALeak(t *testing.T) {
	for name, tc := range map[string]struct {
		goroutines []int64
		want       []string
	}{
		"level":            {[]int64{200, 210, 205, 200, 215, 210}, nil},
		"a slow start":     {[]int64{20, 100, 200, 200, 200, 200}, nil},
		"one busy round":   {[]int64{200, 200, 200, 200, 200, 900}, nil},
		"30 in each round": {[]int64{200, 230, 260, 290, 320, 350}, []string{"node 1 went from 260 to 320 goroutines"}},
	} {
		var rounds []Round
		for _, n := range tc.goroutines {
			var r Round
			r.Add([]Reading{{Goroutines: 200}, {Goroutines: 5000}})
			r.Add([]Reading{{Goroutines: 300}, {Goroutines: n}})
			rounds = append(rounds, r)
		}
		if got := Leaks(rounds); !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}
