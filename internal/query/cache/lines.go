package cache

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	lru "github.com/shardline/shardline/internal/base/cache"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// Lines is the lines of the grid that a replica has drawn, each as far as its series was sealed.
//
// A line is kept with a hash of the runs that it was drawn from, and serves only a plan that begins with those very
// runs. Runs never change, so a line is never out of date, and nothing has to tell it of a write, a delete or a restart.
type Lines struct{ *lru.Cache[lineKey, keptLine] }

type lineKey struct {
	group           cluster.GroupID
	series          uint32
	start, gapNanos int64
	step            uint64
	m4              bool
}

// keyBytes is what an entry takes beyond what its cache allows for.
const keyBytes = 64

type keptLine struct {
	*stitch.Kept
	basis
}

// basis names the first segments of a plan.
type basis struct {
	segments int
	hash     uint64
}

// Line is what is kept of one series of a request.
type Line struct {
	*stitch.Kept // may be nil
	// Covered is how many of the plan's segments that stands for, and More how many after those it could.
	Covered, More int

	key    lineKey
	longer basis
}

// Find looks for the line of a plan.
func (c Lines) Find(spec *stitch.Spec, group cluster.GroupID, p *wire.SeriesPlan, files []cluster.FileRef) Line {
	line := Line{key: lineKey{group, p.ID, spec.Start, spec.GapNanos, spec.Step, spec.Method == chart.M4}}
	kept, asked := c.Get(line.key)
	if !asked && !c.note(line.key) {
		return line
	}
	text, runs, order := make([]byte, 0, 1024), p.Runs, binary.LittleEndian
	for i := range p.Segments {
		s := &p.Segments[i]
		hasHoles := func(run uint32) bool { return p.Holes.In(files[run].ID) != nil }
		if s.Loose > 0 || s.AtHome || s.Last == spec.Last() || len(p.Holes) > 0 && slices.ContainsFunc(runs[:s.Runs], hasHoles) {
			break
		}
		text = order.AppendUint32(order.AppendUint64(order.AppendUint64(text, uint64(s.First)), uint64(s.Last)), uint32(s.Runs))
		for _, run := range runs[:s.Runs] {
			text = order.AppendUint64(text, files[run].Checksum)
		}
		runs, line.longer.segments = runs[s.Runs:], i+1
		if i+1 == kept.segments && xxhash.Sum64(text) == kept.hash {
			line.Kept, line.Covered = kept.Kept, kept.segments
		}
	}
	if line.More = line.longer.segments - line.Covered; line.More > 0 {
		line.longer.hash = xxhash.Sum64(text)
	}
	return line
}

// note remembers a line that is asked for the first time, and reports whether it is worth keeping all the same: it follows
// one that began a tile earlier, as on a live board. Keeping makes a drawing a fifth dearer, and most lines are seen only once.
func (c Lines) note(key lineKey) (slides bool) {
	c.Put(key, keptLine{}, keyBytes)
	tile := int64(key.step) * chart.TileSteps
	key.start -= tile
	if _, slides = c.Get(key); slides {
		key.start -= tile
		c.Remove(key)
	}
	return slides
}

// Extend replaces a line by one that has been drawn through its More segments.
func (c Lines) Extend(line *Line, longer *stitch.Kept) {
	c.Put(line.key, keptLine{longer, line.longer}, keyBytes+int64(longer.Bytes()))
}
