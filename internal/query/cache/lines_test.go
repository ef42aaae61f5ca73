package cache

import (
	"testing"

	lru "github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// charted is a request for a series of two runs and a head.
type charted struct {
	stitch.Spec
	wire.SeriesPlan
	files []cluster.FileRef
}

func newCharted(series uint32) *charted {
	segments := []wire.Segment{{Last: 9, Runs: 1}, {First: 20, Last: 29, Runs: 1}, {First: 30, Last: 39, AtHome: true}}
	return &charted{
		stitch.Spec{Method: chart.LTTBTime, End: 100, Step: 1}, wire.SeriesPlan{ID: series, Segments: segments, Runs: []uint32{0, 1, 2}},
		[]cluster.FileRef{{Checksum: 1}, {ID: cluster.FileID{Job: 1}, Checksum: 2}, {ID: cluster.FileID{Job: 2}, Checksum: 3}},
	}
}

func (c *charted) once(lines Lines) *Line { return new(lines.Find(&c.Spec, 0, &c.SeriesPlan, c.files)) }

// in returns the line of a second look.
func (c *charted) in(lines Lines) *Line {
	c.once(lines)
	return c.once(lines)
}

func TestOneLookKeepsNothingUnlessItsBoardSlides(t *testing.T) {
	lines, c := Lines{lru.New[lineKey, keptLine](1 << 20)}, newCharted(1)
	first, second := c.once(lines), c.once(lines)
	lines.Extend(second, new(stitch.Kept))
	for range 2 {
		c.Start += chart.TileSteps
		if slid := c.once(lines); first.More != 0 || second.More != 2 || slid.More != 2 {
			t.Errorf("the looks would keep %d, %d and %d segments", first.More, second.More, slid.More)
		}
	}
	if newCharted(1).once(lines).Kept != nil {
		t.Error("a line that its board has left behind is still kept")
	}
}

func TestALineServesOnlyPlansThatBeginWithItsRuns(t *testing.T) {
	lines := Lines{lru.New[lineKey, keptLine](1 << 20)}
	lines.Extend(newCharted(1).in(lines), new(stitch.Kept))
	for name, tc := range map[string]struct {
		change        func(*charted)
		covered, more int
	}{
		"a live write":          {func(c *charted) { c.Segments[2].Last++ }, 2, 0},
		"a later end":           {func(c *charted) { c.End++ }, 2, 0},
		"levels":                {func(c *charted) { c.Segments[1].Stored = true }, 2, 0},
		"a seal":                {func(c *charted) { c.Segments[2].AtHome, c.Segments[2].Runs = false, 1 }, 2, 1},
		"an older snapshot":     {func(c *charted) { c.Segments = c.Segments[:1] }, 0, 1},
		"a late point":          {func(c *charted) { c.Segments[1].Loose = 1 }, 0, 1},
		"many late points":      {func(c *charted) { c.Segments[1].AtHome = true }, 0, 1},
		"a late run":            {func(c *charted) { c.Segments[1].Runs = 2 }, 0, 2},
		"a delete":              {func(c *charted) { c.Holes = manifest.Holes{{File: c.files[1].ID, First: 22, Last: 23}} }, 0, 1},
		"expiry":                {func(c *charted) { c.Segments[0].First++ }, 0, 2},
		"other values":          {func(c *charted) { c.files[0].Checksum = 9 }, 0, 2},
		"an end inside the run": {func(c *charted) { c.End, c.Segments = 30, c.Segments[:2] }, 0, 1},
		"another series":        {func(c *charted) { c.ID++ }, 0, 2},
		"another start":         {func(c *charted) { c.Start-- }, 0, 2},
		"another step":          {func(c *charted) { c.Step++ }, 0, 2},
		"another method":        {func(c *charted) { c.Method = chart.M4 }, 0, 2},
		"gaps":                  {func(c *charted) { c.GapNanos = 1 }, 0, 2},
	} {
		c := newCharted(1)
		tc.change(c)
		if got := c.in(lines); got.Covered != tc.covered || got.More != tc.more || (got.Kept != nil) != (tc.covered > 0) {
			t.Errorf("after %s, %d segments are kept and %d more could be; want %d and %d", name, got.Covered, got.More, tc.covered, tc.more)
		}
	}
}

func TestLinesKeepToTheirMemory(t *testing.T) {
	const limit, series = 64 << 10, 2000
	lines, bytes := Lines{lru.New[lineKey, keptLine](limit)}, 0
	for id := range uint32(series) {
		lines.Extend(newCharted(id).in(lines), new(stitch.Kept))
	}
	for id := range uint32(series) {
		if kept, _ := lines.Get(lineKey{series: id, step: 1}); kept.Kept != nil {
			bytes += kept.Bytes()
		}
	}
	if bytes > limit || newCharted(series-1).in(lines).Kept == nil {
		t.Errorf("the lines take %d bytes of %d, or the latest is gone", bytes, limit)
	}
}
