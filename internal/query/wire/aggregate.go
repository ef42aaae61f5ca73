package wire

import (
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// A gateway of cluster version 4 works out plain aggregates by itself. This is what it asks of other nodes during an upgrade.

const (
	rowBytes        = 48  // what an aggregated series takes in an answer, beyond its name and its windows
	sliceBytes      = 64  // what it moves for each slice, beyond its plan and its windows
	leastAggregated = 128 // no series is billed less
)

// PlanPacker writes GroupPlan.Packed. An aggregate may be of far more series than a chart, so their
// plans stay encoded until their turn, and a run of one device's series names it once.
type PlanPacker struct{ device series.Device }

// Append adds a plan, and returns what aggregating its series is charged.
func (k *PlanPacker) Append(dst []byte, p *SeriesPlan, of *chart.Aggregation) ([]byte, Bill) {
	short := *p
	if p.Series.Device == k.device {
		short.Series.Device = SameDevice
	}
	k.device = p.Series.Device
	out, _ := short.MarshalMsg(dst) // cannot fail
	var windows int64
	for _, s := range p.Segments {
		windows += of.Touched(s.First, s.Last, s.Count)
	}
	// A window that several slices share is sent by each, but kept once.
	kept := of.Touched(p.Segments[0].First, p.Segments[len(p.Segments)-1].Last, windows)
	held := int64(rowBytes+len(p.Series.Name)+len(short.Series.Device)) + kept*of.WindowBytes()
	moved := int64(sliceBytes*len(p.Runs)+2*len(p.Loose)) + windows*of.WindowBytes()
	return out, Bill{Series: 1, RawPoints: p.unstored(), Windows: kept, Bytes: max(leastAggregated, int64(len(out)-len(dst))+max(held, moved))}
}

func aggregationOf(a *chart.Aggregation) *Aggregation {
	if a == nil {
		return nil
	}
	return &Aggregation{uint8(a.Functions), a.Every, a.Offset, a.Edges, false}
}

func (a *Aggregation) model() *chart.Aggregation {
	if a == nil {
		return nil
	}
	windows := chart.Windows{Every: a.Every, Offset: a.Offset, Edges: a.Edges}
	return &chart.Aggregation{Windows: windows, Functions: chart.Functions(a.Functions)}
}
