package gateway

import (
	"context"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// sealedBytes is about the most that a point takes in a run.
const sealedBytes = 10

// hastenSeals is for a chart that has room neither to carry its late points to their runs, nor to copy those runs to them.
// Their groups would soon seal them, which puts them beside those runs. It has that done now, and reports whether the chart
// is to be planned again. Unless its snapshot was given, it then has a new one.
func (q *query) hastenSeals(ctx context.Context, groups []*groupPlan) (bool, error) {
	var late []cluster.GroupID
	var copied int64
	for _, g := range groups {
		if g.Late > 0 {
			late, copied = append(late, g.at.Group), copied+sealedBytes*g.sealedAtHome()
		}
	}
	if len(late) == 0 || copied <= q.unspent(groups) || q.topo.Standby != nil {
		return false, nil
	}
	q.sealNow(ctx, late)
	q.cut, q.resolved, q.sides = nil, nil, nil
	return true, q.openSnapshot(ctx)
}

// sealNow has some groups seal the points of the query's snapshot, and waits for that for a while.
func (q *query) sealNow(ctx context.Context, late []cluster.GroupID) {
	if len(late) == 0 || q.topo.Standby != nil {
		return
	}
	patience, cancel := q.gw.rt.WithTimeout(ctx, q.timeout()/3)
	defer cancel()
	gw, done, sealed := q.gw, make(chan struct{}), q.cut
	gw.rt.Go(func() { // a seal that was given up would be work in vain
		defer close(done)
		ctx, cancel := gw.rt.WithTimeout(context.WithoutCancel(ctx), chart.MaxTimeout)
		defer cancel()
		_ = sched.Each(gw.rt, len(late), len(late), func(i int) error { return gw.cfg.Home.SealGroup(ctx, late[i], sealed[late[i]]) })
	})
	_ = gw.rt.Wait(patience, done, sched.Forever) // the copies may fit after all
}

// sealedAtHome counts the points of the runs that a replica must read, as unsealed ones lie among them.
func (g *groupPlan) sealedAtHome() (points int64) {
	for i := range g.Series {
		for _, s := range g.Series[i].Segments {
			if s.AtHome && s.Runs > 0 {
				points += s.Count
			}
		}
	}
	return points - g.Late
}
