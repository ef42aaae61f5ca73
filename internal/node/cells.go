package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/regroup"
)

func (n *Node) regroup(ctx context.Context) {
	r := regroup.Regrouper{
		Runtime: n.cfg.Runtime, Net: n.cfg.Net, Control: n.Control, Leaders: n.Leaders, Log: n.cfg.Log, LeastBytes: n.Home.Tuning.SealPoints,
		Leading: func() bool { return n.Host.Status(cluster.ControlGroup).Leading },
	}
	r.Run(ctx)
}

// recallPlacement has the control group restart with the latest placement that any group has acted on.
func (n *Node) recallPlacement(ctx context.Context, p *overridePlan) error {
	t := p.topology
	groups := slices.DeleteFunc(t.GroupIDs()[1:], func(g cluster.GroupID) bool { return slices.Contains(p.unborn, g) || slices.Contains(p.heirless, g) })
	latest, err := regroup.Recall(ctx, n.cfg.Runtime, n.Control.Router(), t, p.cut, groups)
	if err != nil {
		return fmt.Errorf("%w; run the override again", err)
	}
	p.topology = t.Next()
	p.topology.Version = t.Version // the heir's own may be newer in all else
	p.topology.Adopt(latest)
	return nil
}

// settleHeirs has restarted groups learn which devices they have, so that they answer as soon as an override returns.
// Each would also do so by itself.
func (n *Node) settleHeirs(ctx context.Context, groups []cluster.GroupID) {
	if n.Control.Topology().Generation() == 0 {
		return
	}
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, leaderLimit)
	defer cancel()
	for t, changed := n.Control.Watch(); t.RoundsInDoubt() && ctx.Err() == nil; t, changed = n.Control.Watch() {
		_ = n.cfg.Runtime.Wait(ctx, changed, leaderLimit)
	}
	_ = sched.Each(n.cfg.Runtime, len(groups), surveyWidth, func(i int) error {
		if g := groups[i]; g != cluster.ControlGroup {
			_, _ = route.Call(ctx, n.Control.Router(), g, regroup.SettleMethod, &leaders.Question{Group: g})
		}
		return nil
	})
}

// PlaceBy names the label by which devices are placed. They then move in the background.
func (n *Node) PlaceBy(ctx context.Context, change admin.PlacementChange) (admin.Placement, error) {
	if err := placement.CheckLabel(change.Label); err != nil {
		return admin.Placement{}, err
	}
	err := n.Control.Decide(ctx, func(t *cluster.Topology) error {
		switch {
		case t.Generation() != 0 || t.RoundsInDoubt():
			t.Cells.PlaceBy = change.Label
		case change.Label != "":
			t.Cells = &cluster.Cells{PlaceBy: change.Label}
		default:
			t.Cells = nil
		}
		return nil
	})
	return placementOf(n.Control.Topology()), err
}

// Placement says by which label devices are placed.
func (n *Node) Placement(ctx context.Context) (admin.Placement, error) {
	_, err := n.Control.ReadCut(ctx)
	return placementOf(n.Control.Topology()), err
}

func placementOf(t *cluster.Topology) admin.Placement {
	cells := t.Cells
	if cells == nil {
		return admin.Placement{}
	}
	p := admin.Placement{Label: cells.PlaceBy, Cells: placement.CellCount(t), Transferring: cells.Round != 0, Failure: cells.Failure}
	if p.WaitingGroups = len(t.Groups); cells.Placement != nil && cells.Placement.Map.Label == cells.PlaceBy {
		p.WaitingGroups = cells.Placement.Waiting
	} else if t.CalledOff() {
		p.WaitingGroups = max(1, len(placement.ToGather(t)))
	}
	return p
}
