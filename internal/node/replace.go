package node

import (
	"context"

	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// Replace is write.Client.Replace. It holds about so many bytes of points at a time.
func (n *Node) Replace(ctx context.Context, r *chart.Replacement, stepBytes int64) (done chart.Replaced, err error) {
	replace := func(_ cluster.Cut, after uint64) (err error) {
		if t := n.Control.Topology(); r.Renames && t.Has(cluster.Version7) && len(t.Renames) == 0 { // release 0.6.1 records none
			return errOlderRenamer
		}
		done, err = n.Writer.Replace(ctx, r, write.ReplaceOptions{
			StepBytes: stepBytes, ReadToken: n.Query.ReadToken, CheckBaton: n.Leaders.CheckBaton,
			Spool: write.Spool{FS: n.cfg.FS, Dir: n.cfg.Dir, Space: n.Space.Disk()},
		})
		if err == nil && !r.DryRun && r.Baton == 0 && (n.Leaders.WasPassed(after) || n.passedEarlierTry(r)) {
			return leaders.ErrRenamedPast
		}
		return err
	}
	if r.DryRun {
		err = replace(nil, 0)
	} else {
		err = n.Leaders.Erase(ctx, r.Baton, replace)
	}
	return done, err
}

// passedEarlierTry reports whether a rename may have passed a try whose receipts stand for this one.
func (n *Node) passedEarlierTry(r *chart.Replacement) bool {
	if !r.Repeat {
		return false
	}
	first, _, err := n.Query.ReadToken(r.UnchangedSince)
	return err == nil && n.Leaders.SteppedSince(first)
}
