package home

import "testing"

func TestASeriesIsReadForEachQuarterOfARunThatExpires(t *testing.T) {
	for _, c := range []struct {
		purged, expired int64
		want            bool
	}{{0, 120, false}, {0, 125, true}, {126, 140, false}, {126, 151, true}, {190, 199, false}, {190, 200, true}} {
		view := &View{First: c.purged, Runs: []Run{{First: 100, Last: 200}}}
		if got := isWorthPurging(view, c.expired); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
