package differ

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// Pair outlines two images of one group, for Spans with that length of a window. It leaves out the windows in which
// nothing has changed, so its memory does not grow with history. from is as in Outline.Add.
func Pair(a, b *archive.Image, sliceNanos int64, from func(series.Series) int64) (have, want Outline) {
	have, want = Outline{}, Outline{}
	if !enterBoth(have, want, a.Series, b.Series) {
		have, want = Outline{}, Outline{}
		have.Add(a, from)
		want.Add(b, from)
		return have, want
	}
	set := map[windows]bool{}
	noteChanged(set, a.Files, b.Files, sliceNanos)
	noteChanged(set, b.Files, a.Files, sliceNanos)
	changed := slices.Collect(maps.Keys(set))
	settled := func(f archive.File) bool {
		first, last := int64(math.MaxInt64), int64(math.MinInt64)
		for _, run := range f.Runs {
			first, last = min(first, run.First), max(last, run.Last)
		}
		own := windowsOf(first, last, sliceNanos)
		return !slices.ContainsFunc(changed, func(w windows) bool { return w.first <= own.last && w.last >= own.first })
	}
	have.Add(&archive.Image{Series: a.Series, Files: slices.DeleteFunc(slices.Clone(a.Files), settled)}, from)
	want.Add(&archive.Image{Series: b.Series, Files: slices.DeleteFunc(slices.Clone(b.Files), settled)}, from)
	return have, want
}

// enterBoth enters the series that both images have, since their points may all be left out. It reports whether each
// such ID means the same in both.
func enterBoth(have, want Outline, a, b []archive.Series) bool {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].ID < b[0].ID:
			a = a[1:]
		case a[0].ID > b[0].ID:
			b = b[1:]
		case a[0].Name != b[0].Name || a[0].Type != b[0].Type:
			return false
		default:
			have[a[0].Name], want[b[0].Name] = &Series{Series: &a[0]}, &Series{Series: &b[0]}
			a, b = a[1:], b[1:]
		}
	}
	return true
}

type windows struct{ first, last int64 }

func windowsOf(first, last, sliceNanos int64) windows {
	return windows{cluster.WindowOf(first, sliceNanos), cluster.WindowOf(last, sliceNanos)}
}

// noteChanged adds the windows of each file, unless it is whole on both sides.
func noteChanged(changed map[windows]bool, files, others []archive.File, sliceNanos int64) {
	whole := make(map[contents]bool, len(others))
	for i := range others {
		if f := &others[i]; f.Whole {
			whole[contents{checksum: f.Ref.Checksum, size: f.Ref.Size}] = true
		}
	}
	for i := range files {
		if f := &files[i]; !f.Whole || !whole[contents{checksum: f.Ref.Checksum, size: f.Ref.Size}] {
			for _, run := range f.Runs {
				changed[windowsOf(run.First, run.Last, sliceNanos)] = true
			}
		}
	}
}
