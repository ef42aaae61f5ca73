package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

// lateBytes is the most that an unsealed point moves: in the plan, and in each round that its piece is asked.
const lateBytes = 6 * stitch.PointBytes

// carryLate plans again, so that late points go to the holders of their runs. A replica that reads them itself
// copies those runs. It carries as many as the budget has room for, and so never causes a refusal.
func (q *query) carryLate(ctx context.Context, req wire.ResolveRequest, exact []series.Series, groups []*groupPlan) ([]*groupPlan, error) {
	if q.spec.Method == "" || !slices.ContainsFunc(groups, func(g *groupPlan) bool { return g.Late > 0 }) {
		return groups, nil
	}
	var want asking
	room := min(q.unspent(groups), q.traffic.left()-q.owed)
	for _, g := range groups {
		if g.Late > 0 && g.Late*lateBytes <= room {
			want.late, room = append(want.late, g.at.Group), room-g.Late*lateBytes
		}
	}
	if len(want.late) == 0 {
		return groups, nil
	}
	carried, err := q.askGroups(ctx, req, exact, want)
	if err == nil && q.unspent(carried) < 0 { // a seal has changed the plans
		q.resolved = groups
		return groups, nil
	}
	return carried, err
}
