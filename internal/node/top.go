package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/api/activity"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

var methodActivity = rpc.NewMethod[rpc.Empty, activity.Report]("node.Activity")

func (n *Node) serveActivity(context.Context, *rpc.Empty) (*activity.Report, error) {
	report := n.Activity.Report(n.Control.Topology().Name(n.cfg.Net.Self()))
	return &report, nil
}

// Top sums the activity of the members that answer, and names the others. It needs no group to work.
func (n *Node) Top(ctx context.Context) *activity.Top {
	members := slices.DeleteFunc(slices.Clone(n.Control.Topology().Nodes), func(m cluster.Node) bool { return m.State == cluster.Removed })
	top := &activity.Top{Window: activity.Window, Missing: []activity.Missing{}}
	var (
		mu  locks.Mutex[activity.Top]
		sum activity.Sum
	)
	_ = sched.Each(n.cfg.Runtime, len(members), surveyWidth, func(i int) error {
		report, why := n.activityOf(ctx, &members[i])
		mu.Lock()
		defer mu.Unlock()
		if report == nil {
			top.Missing = append(top.Missing, activity.Missing{Node: members[i].Name, Why: why})
			return nil
		}
		top.Nodes++
		sum.Add(report)
		return nil
	})
	slices.SortFunc(top.Missing, func(a, b activity.Missing) int { return cmp.Compare(a.Node, b.Node) })
	top.Report = sum.Report()
	return top
}

func (n *Node) activityOf(ctx context.Context, member *cluster.Node) (_ *activity.Report, whyNot string) {
	ctx, cancel := n.cfg.Runtime.WithTimeout(ctx, surveyLimit)
	defer cancel()
	report, err := methodActivity.Call(ctx, n.cfg.Net, member.ID, &rpc.Empty{})
	if err != nil {
		return nil, "does not answer"
	}
	return report, ""
}
