package scan

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// endsOf names the stale markers that stand for the lost points among a series' own. No stored series has such a name.
func endsOf(s series.Series) series.Series {
	return series.Series{Name: s.Name + series.StaleMark + series.StaleMark, Device: s.Device}
}

// AddEnds takes a group's ends, and makes all those of a series one source that has come with the plan.
func (all Sources) AddEnds(g *Group, lists []wire.Ends) {
	for _, ends := range lists {
		stored := all[ends.Series]
		ends.T = slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored.ends, ends.T))))
		points := make(stitch.Points, len(ends.T)*stitch.PointBytes)
		for i, t := range ends.T {
			binary.LittleEndian.PutUint64(points[i*stitch.PointBytes:], uint64(t))
		}
		if n := len(ends.T); n > 0 {
			name, segment := endsOf(ends.Series), &wire.Segment{First: ends.T[0], Last: ends.T[n-1], Count: int64(n), Loose: int32(n), Exact: true}
			all[name] = Stored{Sources: []*Source{{Segment: segment, Plan: &wire.SeriesPlan{Series: name}, group: g, loose: points}}}
			stored.ends = ends.T
			all[ends.Series] = stored
		}
	}
}
