package home

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

// These methods serve backups and restores. They fail with cluster.NotLeader unless this node leads the group.

// seriesPerEntry keeps an entry that defines series small.
const seriesPerEntry = 4096

// Leads succeeds if this node leads the group.
func (s *Service) Leads(group cluster.GroupID) error {
	_, err := s.leader(group)
	return err
}

// Files returns a group's slices, with those that pins keep.
func (s *Service) Files(group cluster.GroupID) ([]state.FileInfo, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return r.state.FilesOf(cluster.SliceFile), nil
}

// AwaitNoRules returns once a group has dropped the retention rules that the topology has dropped.
func (s *Service) AwaitNoRules(ctx context.Context, group cluster.GroupID) error {
	if _, err := s.Control.ReadCut(ctx); err != nil {
		return err
	}
	for {
		r, err := s.currentLeader(ctx, group)
		if err != nil {
			return err
		}
		if len(s.Control.Topology().Retention) > 0 {
			return cluster.Errorf(cluster.BadRequest, "a retention rule was set during the restore")
		}
		if !r.expirer.busy() && len(r.state.Rules()) == 0 { // in this order, as an expiry under way has the old rules
			return nil
		}
		if err := sched.Sleep(ctx, s.Runtime, patrolEvery/4); err != nil {
			return err
		}
	}
}

// currentLeader returns the local replica once it has applied all that was committed before the call.
func (s *Service) currentLeader(ctx context.Context, group cluster.GroupID) (*replica, error) {
	r, err := s.leader(group)
	if err != nil {
		return nil, err
	}
	return r, s.Host.ReadBarrier(ctx, group)
}

// Adoption says how far a restore has come in a group. Fresh snapshots then include that much.
func (s *Service) Adoption(ctx context.Context, group cluster.GroupID) (state.Adoption, error) {
	r, err := s.currentLeader(ctx, group)
	if err != nil {
		return state.Adoption{}, err
	}
	stats := r.state.Stats()
	if stats.LastDelete > 0 || stats.LastExpiry > 0 { // what was adopted may have gone since
		stats.Adoption.Whole = 0
	}
	return stats.Adoption, r.cover(ctx, stats.Applied)
}

// Define reports whether it could give the series these IDs, which ascend, for good. Repeating it is safe.
func (s *Service) Define(ctx context.Context, group cluster.GroupID, series []state.Numbered) (bool, error) {
	r, err := s.leader(group)
	if err != nil {
		return false, err
	}
	began := r.state.Stats().Applied
	for some := range slices.Chunk(series, seriesPerEntry) {
		if err := r.checkRoomToAdopt(); err != nil {
			return false, err
		}
		_, result, err := r.propose(ctx, &state.Adopt{Series: some}, nil)
		if err != nil || result.Clash {
			return false, err
		}
	}
	return true, r.makeFinal(ctx, began)
}

// checkRoomToAdopt allows more series than writes could define. Like them it leaves out lost spans, so a backup fits an equal cluster.
func (r *replica) checkRoomToAdopt() error {
	if r.state.IndexBytes()-r.state.TableBytes()-r.state.LostBytes() > r.indexLimit()*4/3 {
		return cluster.Errorf(cluster.BadRequest, "the index of group %d has no room for this backup: raise --memory or add nodes", r.group)
	}
	return nil
}

// Adopt runs one step of a restore as a job. load stores the files, and reports whether the backup lacked any.
// integers is as in state.Adopt. Adopt reports whether they could be added; if not, they clash with other points.
func (s *Service) Adopt(ctx context.Context, group cluster.GroupID, by state.Writer, run uint64, step uint32, integers []uint32,
	load func(job uint64, l *placement.Layout) (files []manifest.Built, lacking bool, err error),
) (bool, error) {
	r, err := s.leader(group)
	if err == nil {
		err = cmp.Or(r.checkRoomToAdopt(), r.waitFor(ctx, r.checkTables))
	}
	if err != nil {
		return false, err
	}
	began := r.state.Stats().Applied
	result, err := r.runJob(ctx, "restore", &state.Begin{}, func(job uint64, _ []uint32) (state.Entry, error) {
		files, lacking, err := load(job, r.layoutFor(job))
		return &state.Adopt{Run: run, Step: step, Job: job, Files: files, Lacking: lacking, By: by, Integers: integers}, err
	})
	if err != nil {
		return false, err
	}
	if result.Stale {
		return false, cmp.Or[error](r.checkFence(by), cluster.Errorf(cluster.Unavailable, "group %d changed during a step of a restore", group))
	}
	return !result.Clash, r.makeFinal(ctx, began)
}
