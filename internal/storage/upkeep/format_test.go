package upkeep

import (
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestOnlySlicesThatMayGainAreOutdated(t *testing.T) {
	for _, c := range []struct {
		name            string
		ref             cluster.FileRef
		points, longest int64
		want            bool
	}{
		{"jittered lines", cluster.FileRef{Size: 4e6}, 1e6, 1000, true},
		{"long flat runs", cluster.FileRef{Size: 1e5}, 1e6, 1e5, true},
		{"short flat runs", cluster.FileRef{Size: 1e5}, 1e6, 1000, false},
		{"a few points each", cluster.FileRef{Size: 2e7}, 1e6, 7, false},
		{"rewritten", cluster.FileRef{Size: 4e6, Format: 4}, 1e6, 1e5, false},
		{"offloaded", cluster.FileRef{Size: 4e6, Object: &cluster.Object{Store: 1}}, 1e6, 1e5, false},
	} {
		if got := outdated(&state.FileInfo{Ref: &c.ref, Live: true, Points: c.points, LongestRun: c.longest}, slice.Version4); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}

func TestSlicesWithNoSaltAreOutdatedByVersion5(t *testing.T) {
	for _, c := range []struct {
		ref  cluster.FileRef
		want bool
	}{
		{cluster.FileRef{Size: 900}, true},
		{cluster.FileRef{Size: 1 << 20, Format: 4}, true},
		{cluster.FileRef{Size: 2 << 30, Format: 4}, true},
		{cluster.FileRef{Size: 900, Format: 5, Salt: 1}, false},
		{cluster.FileRef{Size: 900, Format: 4, Object: &cluster.Object{Store: 1}}, false},
	} {
		f := &state.FileInfo{Ref: &c.ref, Live: true, Points: 100, LongestRun: 7}
		if outdated(f, slice.Version5) != c.want || outdated(f, slice.Version4) {
			t.Errorf("%+v: want %v, and only from version 5", c.ref, c.want)
		}
	}
}
