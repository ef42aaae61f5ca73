package rules

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

// A rename moves a device's points, its episodes and its record of lost spans in different steps. Where the points tell the whole
// story, their order does not matter. Where only the episodes do, a round waits for the rename under both names.

// renames is what an alert's rounds remember of them. It is in the leader's memory, and the next learns it from the marks.
type renames struct {
	version, versionBefore uint64                 // of the topology, when this round and the last began
	arrived                map[series.Device]bool // devices whose episodes may be yet to come
}

// followRenames is for the devices whose lost points have changed, as when they get a new name. Once no rename is under way, their
// alerts look for their starts again, and are recalled if they have no points.
func (r *round) followRenames(ctx context.Context) {
	n := &r.task.renames
	if n.version, n.versionBefore = r.Control.Topology().Version, n.version; !r.spec.IsCurrent() {
		return
	}
	if n.arrived == nil {
		n.arrived = map[series.Device]bool{}
	}
	for _, m := range r.watch.Taken {
		if r.group.State.HasLostFrom(r.Name, m.Device, m.Span.From) {
			n.arrived[m.Device] = true
		}
	}
	if len(n.arrived) == 0 || r.isRenaming() {
		return
	}
	for i, h := range r.watch.Holdings {
		r.watch.Holdings[i].Stale = h.Stale || n.arrived[h.Device]
		delete(n.arrived, h.Device)
	}
	devices := map[series.Device][]string{}
	for device := range n.arrived {
		if r.group.State.HasLostFrom(r.Name, device, math.MinInt64) && r.hasNoPoints(device) {
			devices[device] = nil
		}
	}
	if r.recall(ctx, r.group.State.Stats().Applied, devices) == nil { // otherwise the next round tries again
		n.arrived = nil
	}
}

// takenToSweep returns the round's marks, but for the first instant of those whose alert waits for a rename. That stays marked in
// the log, so a later leader follows the device too.
func (r *round) takenToSweep() []rule.Mark {
	arrived := r.task.renames.arrived
	if len(arrived) == 0 {
		return r.watch.Taken
	}
	holds, marks := map[series.Device]bool{}, slices.Clone(r.watch.Taken)
	for _, h := range slices.Concat(r.watch.Holdings, r.report.Holdings) {
		holds[h.Device] = true
	}
	for i, m := range marks {
		if arrived[m.Device] && r.group.State.HasLostFrom(r.Name, m.Device, m.Span.From) && (holds[m.Device] || r.hasNoPoints(m.Device)) {
			marks[i].Span.From++
		}
	}
	return marks
}

func (r *round) hasNoPoints(device series.Device) bool {
	return r.group.State.WatchedExtent(r.Name, device).Empty()
}

// isRenaming reports whether a rename is taking steps. Between two of them the baton is free, which changes the topology.
func (r *round) isRenaming() bool {
	t := r.Control.Topology()
	return len(t.Renames) > 0 && (t.HeldBaton().Number != 0 || t.Version != r.task.renames.versionBefore)
}

// awaitsRename reports whether an alert must stay open for now, since the end of its episode would be left behind under the old name.
func (a *alerting) awaitsRename(f *finding, res *result) bool {
	return res.isCutOff && !f.holding.Open && a.spec.IsCurrent() && a.isRenaming() && a.hasNoPoints(f.device)
}
