package backup

import (
	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/sampling/sample"
)

const decodePoints = 64 << 10

// decoder reads the points of a backup's files.
type decoder struct {
	part   sample.Part
	points differ.Points
	damage error // why the files cannot be read, if that has ended a call
}

// each gives use the points that the runs of one series have in [first, last], a few at a time. They last until it returns.
func (d *decoder) each(runs []slice.Run, holes []manifest.Holes, first, last int64, use func(differ.Points) error) error {
	d.part.ResetCut(runs, holes, nil, nil, first, last)
	stride, p := decodePoints, &d.points
	if runs[0].IsText() {
		stride = spell.CodesPerFetch
	}
	d.damage = d.part.Err()
	for i := 0; i < d.part.Len() && d.damage == nil; i += stride {
		p.T, p.V = d.part.AppendPoints(p.T[:0], p.V[:0], i, min(i+stride, d.part.Len()))
		if p.Text, d.damage = nil, d.part.Err(); d.damage == nil && runs[0].IsText() {
			p.Text, d.damage = slice.AppendStrings(nil, runs, p.T, func(run int, t int64) bool { return holes[run].Cover(t, t) })
		}
		if d.damage != nil {
			break
		}
		if err := use(*p); err != nil {
			return err
		}
	}
	return d.damage
}

func addPoints(to *batch.Builder, of *archive.Series, p differ.Points) {
	if p.Text != nil {
		to.AddText(of.Name, p.T, p.Text, 0)
	} else {
		to.AddTyped(of.Name, series.Type(of.Type), p.T, p.V, 0)
	}
}
