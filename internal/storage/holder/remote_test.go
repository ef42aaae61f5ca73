package holder

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
)

func TestRoundsHaveEveryTimeOnceAndAreBounded(t *testing.T) {
	var probes []manifest.Probe
	var want, got []int64
	for i, n := range []int{1, findTimes - 1, 3*findTimes + 5, 0, 7, findTimes} {
		p := manifest.Probe{Series: uint32(i)}
		for range n {
			p.Times, want = append(p.Times, int64(len(want))), append(want, int64(len(want)))
		}
		probes = append(probes, p)
	}
	for round, starts := range inRounds(probes) {
		before := len(got)
		for i, p := range round {
			whole := probes[starts[i].probe]
			if p.Series != whole.Series || !slices.Equal(p.Times, whole.Times[starts[i].time:][:len(p.Times)]) {
				t.Errorf("a probe of series %d does not start at %+v", p.Series, starts[i])
			}
			got = append(got, p.Times...)
		}
		if len(got)-before > findTimes {
			t.Errorf("a round has %d times", len(got)-before)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %d times, want %d", len(got), len(want))
	}
}
