package wire

import (
	"math"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const (
	SeriesBytes = 1 << 10 // what a series costs with no points, beyond its name
	MaxSeries   = chart.BudgetBytes / SeriesBytes
	// StrayPoints unsealed points before a run always travel. They then join its piece, and cost less than one of their own.
	StrayPoints = 16
	// RunBytes is what a run costs beyond its segment: its place in the plan, and in the request of each round.
	RunBytes = 12
)

// Add adds another bill.
func (b *Bill) Add(o Bill) {
	*b = Bill{
		b.Series + o.Series, b.RawPoints + o.RawPoints, b.Bytes + o.Bytes, b.FixedBytes + o.FixedBytes, b.Windows + o.Windows,
		b.Runs + o.Runs, b.Files + o.Files,
	}
}

// Size counts the series' points, and the most pieces that it can have. A few strays are no piece.
func (p *SeriesPlan) Size() (rawPoints int64, pieces int) {
	rawPoints, pieces = p.Drawn.RawPoints, p.Drawn.Slices
	for i := range p.Segments {
		s := &p.Segments[i]
		rawPoints += s.Count
		if s.Runs > 0 || s.AtHome || s.Count > StrayPoints || i == len(p.Segments)-1 {
			pieces++
		}
	}
	return rawPoints, pieces
}

// unstored counts the points for which no level stands in.
func (p *SeriesPlan) unstored() (rawPoints int64) {
	for _, s := range p.Segments {
		if !s.Stored {
			rawPoints += s.Count
		}
	}
	return rawPoints
}

// holesBytes is what the series' holes take, in its plan and in each round.
func (p *SeriesPlan) holesBytes() (bytes int) {
	const each, trips = 256, 6
	for i := range p.Holes {
		bytes += each + trips*len(p.Holes[i].Mask)
	}
	return bytes
}

// BillFor charges a series by its segments, so that a refusal does not depend on which nodes are up.
func BillFor(spec *stitch.Spec, p *SeriesPlan) Bill {
	raw, pieces := p.Size()
	if spec.Method == "" {
		return Bill{Series: 1, RawPoints: raw}
	}
	fixed := int64(SeriesBytes + 2*(len(p.Series.Name)+len(p.Series.Device)+len(p.Loose)) + p.holesBytes() + RunBytes*len(p.Runs))
	bytes := fixed + spec.Bytes(raw, pieces)
	return Bill{
		Series: 1, RawPoints: min(raw, p.unstored()+int64(min(spec.Points, math.MaxInt32))), Runs: int64(len(p.Runs)),
		Bytes: bytes, FixedBytes: bytes - spec.PointsBytes(raw),
	}
}

// FileBytes returns what a chart is charged for each file, which all series of its group share.
func FileBytes(spec *stitch.Spec) int64 {
	switch {
	case spec.Method == "":
		return 0
	case spec.IsLongGrid(): // replicas draw most such lines, and then send no files
		return 36
	}
	return 146
}

// OverBudget refuses a request that needs too much memory.
func OverBudget(needed int64, format string, args ...any) *cluster.Error {
	err := cluster.Errorf(cluster.OverBudget, format, args...)
	err.NeededBytes, err.LimitBytes = needed, chart.BudgetBytes
	return err
}

// TooManySeries refuses a request for more series than a limit that the budget sets.
func TooManySeries(limit int) error {
	return OverBudget(int64(chart.BudgetBytes+chart.BudgetBytes/limit), "the request names more than %d series; a few hundred at a time would fit", limit)
}
