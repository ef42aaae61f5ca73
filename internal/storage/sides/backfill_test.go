package sides

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestOnlyTheSlicesOfABackfillWait(t *testing.T) {
	wall := time.Unix(1e9, 0)
	slice := func(from, added uint64, age time.Duration) state.FileInfo {
		ref := &cluster.FileRef{ID: cluster.FileID{Job: from}}
		return state.FileInfo{Ref: ref, Live: true, From: from, Added: added, Last: wall.Add(-age).UnixNano()}
	}
	var (
		b     backfill
		files []state.FileInfo
		seen  uint64
	)
	for i, step := range []struct {
		name  string
		file  state.FileInfo
		waits bool
	}{
		{"a live seal", slice(1, 2, time.Second), false},
		{"a merge of old slices", slice(3, 2, 48*time.Hour), false},
		{"a seal of old points", slice(4, 5, 24*time.Hour), true},
		{"a bulk write of older ones", slice(6, 6, 30*time.Hour), true},
		{"a merge of those", slice(7, 6, 24*time.Hour), true},
		{"a live merge meanwhile", slice(8, 2, time.Hour), false},
		{"a live seal meanwhile", slice(9, 10, time.Second), false},
	} {
		now := time.Duration(i) * time.Second
		files = append(files, step.file)
		goesOn, source := b.note(files, seen, now, wall), sourceOf(step.file.Ref)
		seen = max(step.file.From, step.file.Added)
		if waits := b.holds(source, now-1); waits != step.waits || goesOn != step.waits {
			t.Errorf("%s: waits %v and prolongs the backfill %v, want %v", step.name, waits, goesOn, step.waits)
		}
		if b.holds(source, now) {
			t.Errorf("%s still waits when it has lasted", step.name)
		}
	}
}

func TestAHeadThatFillsWithLatePointsProlongsABackfill(t *testing.T) {
	b := backfill{since: map[side.Source]time.Duration{}}
	for _, step := range []struct {
		name       string
		late, head int64
		fills      bool
	}{
		{"late points", 5000, 5000, true},
		{"no more", 5000, 5000, false},
		{"a seal", 0, 0, false},
		{"a live fleet's stragglers", 1000, 100_000, false},
	} {
		if fills := b.fills(state.Counters{LatePoints: step.late, HeadPoints: step.head}); fills != step.fills {
			t.Errorf("%s: fills is %v", step.name, fills)
		}
	}
}
