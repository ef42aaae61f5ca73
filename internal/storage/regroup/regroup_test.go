package regroup

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
)

func TestBalancingNeverGoesInCircles(t *testing.T) {
	var r Regrouper
	a, b, c := []cluster.Region{{Group: 0}}, []cluster.Region{{Group: 1}}, []cluster.Region{{Group: 2}}
	for _, step := range []struct {
		name     string
		from, to []cluster.Region
		want     bool
	}{{"a first step", a, b, true}, {"its repeat after a failure", a, b, true}, {"a step back", b, a, false}, {"a further step", b, c, true}, {"a circle", c, a, false}} {
		if got := r.leadsOn(step.from, step.to); got != step.want {
			t.Errorf("%s leads on: %v", step.name, got)
		}
	}
}

func TestARoundKeepsTheDisksBounded(t *testing.T) {
	const groups, gb = 64, 1e9
	next := make([]cluster.GroupID, groups)
	for _, c := range []struct {
		name  string
		each  Sizes
		spare float64
		width int
		fits  bool
	}{
		{"an eighth at most", Sizes{Home: gb}, 1000 * gb, 8, true},
		{"also beside some surplus", Sizes{Home: gb, Surplus: gb / 3}, 1000 * gb, 8, true},
		{"none beside more", Sizes{Home: gb, Surplus: 0.4 * gb}, 1000 * gb, 0, true},
		{"all of a trifle", Sizes{Home: 1000, Surplus: 5000}, gb, groups, true},
		{"what fits twice", Sizes{Home: gb}, 5 * gb, 2, true},
		{"offloaded points need space too", Sizes{Home: gb, Offloaded: 2 * gb}, 5 * gb, 0, false},
	} {
		if width, fits := roundWidth(slices.Repeat([]Sizes{c.each}, groups), next, groups, c.spare); width != c.width || fits != c.fits {
			t.Errorf("%s: %d groups, and the first fits: %v", c.name, width, fits)
		}
	}
}

func TestBytesCountOnlyOnceTheyAreSteady(t *testing.T) {
	var d drift
	for i, step := range []struct {
		name       string
		a, b       float64
		unfinished int64
		want       bool
	}{
		{"a first look", 100, 0, 0, false},
		{"a backfill", 100, 100, 0, false},
		{"its tiers", 100, 100, 50, false},
		{"live points", 101, 101, 1, true},
		{"a transfer", 80, 122, 0, false},
	} {
		chunks := [][]placement.Chunk{{{Load: placement.Load{placement.Bytes: step.a}}}, {{Load: placement.Load{placement.Bytes: step.b}}}}
		if got := d.steady(time.Duration(i)*time.Minute, chunks, step.unfinished); got != step.want {
			t.Errorf("after %s the bytes are steady: %v", step.name, got)
		}
	}
}
