package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// holding is an earlier answer that a query's client holds, and that its own can be a difference from.
type holding struct {
	lines []chart.HeldLine
	cut   cluster.Cut
	byKey map[uint64]int
}

// follow makes the query a refresh, if anything that the client holds can be of use.
func (q *query) follow(held *chart.Held) {
	if held == nil || !q.spec.Follows(&held.Basis) {
		return
	}
	then, err := decodeToken(held.Snapshot, q.topo)
	if err != nil { // it may be of a cluster that this one has replaced
		return
	}
	q.class, q.holding = refreshClass, &holding{held.Lines, then.cut, make(map[uint64]int, len(held.Lines))}
	for i := range held.Lines {
		q.holding.byKey[held.Lines[i].Key] = i
	}
}

// since returns the index of a group at the held snapshot, or zero if the group's log may not lead on from there.
// An override may have dropped entries, and shows as a leap.
func (q *query) since(group cluster.GroupID) uint64 {
	if q.holding == nil || int(group) >= len(q.holding.cut) || q.keyStride(q.holding.cut) != q.keyStride(q.cut) {
		return 0
	}
	then, now := q.holding.cut[group], q.cut[group]
	if then > now || now-then >= cluster.OverrideLeap/2 {
		return 0
	}
	return then
}

// keyOf names a series for a client. No ID is used twice in a group.
func (q *query) keyOf(p *plan) uint64 {
	return uint64(p.ID)*q.keyStride(q.cut) + uint64(p.group.at.Group) + 1
}

// keyStride changes only when the groups begin to double, so that keys outlast all other splits.
func (q *query) keyStride(cut cluster.Cut) uint64 {
	if homes := q.topo.HomesAt(len(cut)); !homes.Even() {
		return 2 * uint64(homes.Modulus())
	}
	return uint64(len(cut))
}

// heldPlan is a plan's held line.
type heldPlan struct {
	stitch.Change
	index int // in holding.lines
	job   stitch.Refresh
}

var spareHeld = sync.Pool{New: func() any { return new([]heldPlan) }}

// matchHeld finds the plans that can be refreshed. The caller calls release once it is done with them.
func (q *query) matchHeld(plans []plan) (release func()) {
	if q.holding == nil {
		return func() {}
	}
	pooled := spareHeld.Get().(*[]heldPlan)
	all := slices.Grow(*pooled, len(plans))[:len(plans)]
	for i := range plans {
		p, h := &plans[i], &all[i]
		index, ok := q.holding.byKey[q.keyOf(p)]
		if !ok || q.since(p.group.at.Group) == 0 {
			continue
		}
		h.Change, ok = q.spec.ChangeOf(&q.holding.lines[index], p.UnchangedBefore)
		if ok {
			p.held, h.index = h, index
		}
	}
	return func() {
		const mostKept = 1024
		if len(all) <= mostKept {
			clear(all)
			*pooled = all[:0]
			spareHeld.Put(pooled)
		}
	}
}

// refreshCost takes the cost of an open, and lowers it for the series that will probably be patched.
func (q *query) refreshCost(open admission.Cost, b wire.Bill) admission.Cost {
	held := min(int64(len(q.holding.lines)), b.Series)
	open.Cores = requestTime + time.Duration(held)*seriesTime + open.Cores/time.Duration(max(1, b.Series))*time.Duration(b.Series-held)
	return open
}
