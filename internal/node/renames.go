package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// errOlderRenamer refuses a command that would leave spared values or lost spans behind.
var errOlderRenamer = cluster.Errorf(cluster.BadRequest, "this command is older than the cluster, or began before its upgrade, and could lose "+
	"held values or statistics. Or the rename has been given up. Run it again with the nodes' own release")

// Renames returns the committed record of unfinished renames.
func (n *Node) Renames(ctx context.Context) (admin.Renames, error) {
	_, err := n.Control.ReadCut(ctx)
	list := admin.Renames{Commands: []string{}}
	for _, r := range n.Control.Topology().Renames {
		list.Commands = append(list.Commands, r.Command)
	}
	return list, err
}

// AdmitRename is ChangeRename for a command, which may be of release 0.7.0.
func (n *Node) AdmitRename(ctx context.Context, req admin.RenameChange) (struct{}, error) {
	if !req.Ended && !req.SendsLost && n.Control.Topology().Has(cluster.Version8) {
		return struct{}{}, errOlderRenamer
	}
	return n.ChangeRename(ctx, req)
}

// ChangeRename adds a rename to that record, or takes it off.
func (n *Node) ChangeRename(ctx context.Context, req admin.RenameChange) (struct{}, error) {
	if strings.TrimSpace(req.Command) == "" || strings.ContainsFunc(req.Command, unicode.IsControl) {
		return struct{}{}, cluster.Errorf(cluster.BadRequest, "command: it must be one line of text")
	}
	return struct{}{}, n.Control.Decide(ctx, func(t *cluster.Topology) error { return changeRename(t, req) })
}

func changeRename(t *cluster.Topology, req admin.RenameChange) error {
	renames := slices.DeleteFunc(slices.Clone(t.Renames), func(r cluster.Rename) bool { return r.Command == req.Command })
	if req.Ended {
		t.Renames = renames
		return nil
	}
	renames = append(renames, cluster.Rename{Command: req.Command, Merge: req.Merge})
	bytes := 0
	for _, r := range renames {
		bytes += len(r.Command)
	}
	switch {
	case t.Standby != nil:
		return cluster.StandbyRefusal(cluster.BadRequest)
	case !t.Has(cluster.Version7):
		return cluster.Errorf(cluster.BadRequest, "the record of renames needs cluster version %d", cluster.Version7)
	case bytes > cluster.MaxRenameBytes:
		return cluster.Errorf(cluster.BadRequest, "the commands of unfinished renames may have %d bytes together: "+
			"give fewer selectors, or end those that `shardline status` lists", cluster.MaxRenameBytes)
	}
	t.Renames = renames
	return nil
}

// unfinishedRenames returns a problem for each.
func unfinishedRenames(t *cluster.Topology) (problems []string) {
	for _, r := range t.Renames {
		if t.Standby != nil {
			problems = append(problems, "the backup that is shown was made during a rename, so points may count under both names: "+r.Command)
			continue
		}
		command := r.Command
		if r.Merge {
			command += " --merge"
		}
		problems = append(problems, fmt.Sprintf("a rename is unfinished, so points may count under both names. "+
			"Unless it still runs, finish it with this, or put --abandon in place of --yes: %s --yes", command))
	}
	return problems
}

// LookUpRetention goes by the cut-offs that the groups have logged, so this node's clock plays no part.
func (n *Node) LookUpRetention(ctx context.Context, req admin.RetentionLookup) (*admin.Kept, error) {
	if _, err := n.Control.ReadCut(ctx); err != nil {
		return nil, err
	}
	policy := retention.NewPolicy(retention.Spell(n.Control.Topology()), nil)
	kept := &admin.Kept{Keep: make([]int64, len(req.Series))}
	for i, s := range req.Series {
		kept.Keep[i] = policy.Keep(series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)})
	}
	var err error
	kept.Reached, err = n.Leaders.ExpiryTime(ctx)
	if err == nil && kept.Reached == 0 && slices.ContainsFunc(kept.Keep, func(keep int64) bool { return keep > 0 }) {
		err = cluster.Errorf(cluster.Unavailable, "no group has said how far its points have expired: finish the upgrade, if one is under way")
	}
	return kept, err
}

// LookUpFollowing tells a rename which statistics follow their points to the new name.
func (n *Node) LookUpFollowing(ctx context.Context, req admin.FollowingLookup) (*admin.Following, error) {
	picks, err := selector.ParseAll(req.Selectors)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "selectors: %v", err)
	}
	olds := make([]series.Series, len(req.Series))
	for i, s := range req.Series {
		olds[i] = series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
	}
	all, err := n.Rules.Moving(ctx, picks, series.Renaming{Name: req.Name, Labels: req.Labels}, olds)
	following := &admin.Following{Spans: make([][][2]int64, len(all))}
	for i, moving := range all {
		following.Ahead, following.Every = append(following.Ahead, moving.Ahead), append(following.Every, moving.Every)
		following.Alerts = append(following.Alerts, moving.Alerts...)
		for _, span := range moving.Following {
			following.Spans[i] = append(following.Spans[i], [2]int64{span.First, span.Last})
		}
	}
	following.Alerts = slices.Compact(slices.Sorted(slices.Values(following.Alerts)))
	return following, err
}
