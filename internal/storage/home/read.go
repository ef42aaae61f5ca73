package home

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

// The question and the answer of a Read.
type (
	Selection = state.Selection
	Arena     = state.Arena
	Reading   = state.Reading
	Trial     = state.Trial
	View      = state.View
	Run       = state.Run
)

// ErrTooManyRuns says that a Read has passed Selection.MaxRuns.
var ErrTooManyRuns = state.ErrTooManyRuns

// Read returns series as of a committed index, from this node's replica, once it has applied that index.
// It fails with cluster.SnapshotExpired if the group has forgotten the index.
func (s *Service) Read(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection) (*Reading, error) {
	return s.ReadOnCore(ctx, group, index, sel, onCore)
}

// ReadOnCore is Read for a caller that holds a core. Each wait, for the log or for another node, runs inside offCore.
func (s *Service) ReadOnCore(ctx context.Context, group cluster.GroupID, index uint64, sel *Selection,
	offCore func(ctx context.Context, wait func() error) error,
) (*Reading, error) {
	r, err := s.reader(group)
	if err != nil {
		return nil, err
	}
	if !sel.Expired { // as upkeep itself reads those
		s.upkeep.NoteRead()
	}
	if need := max(index+1, sel.Layout) - 1; r.state.Stats().Applied < need {
		if err := offCore(ctx, func() error { return s.Host.WaitApplied(ctx, group, need) }); err != nil {
			return nil, err
		}
	}
	if r.isOverriddenStandby(index) {
		return nil, cluster.ErrStandbyOverridden
	}
	paced := *sel
	paced.Pause = s.pauses(ctx, offCore)
	paced.Fetch = func(wanted []state.Shelved) ([]*state.Table, error) {
		return s.fetch(ctx, s.manifests.requests, wanted, offCore)
	}
	paced.HavePoints = func(names []series.Series) (map[series.Series]bool, error) {
		return s.haveNumbers(ctx, group, index, sel.Generation, names, offCore)
	}
	reading, unsealing, err := r.state.Read(index, &paced)
	if err == nil && sel.Spared && sel.Strings != nil {
		err = offCore(ctx, func() error {
			spared, err := s.sparedStrings(ctx, group, index, sel)
			reading.Strings = append(reading.Strings, spared...)
			return err
		})
	} else if err == nil && sel.Spared && !sel.NamesOnly {
		err = s.finishSpared(ctx, group, index, sel, reading.Views, offCore)
	}
	if err == nil && sel.Strings != nil {
		return reading, s.finishStrings(ctx, reading, unsealing, &paced, offCore)
	}
	if err == nil && sel.Generation != 0 && !sel.NamesOnly {
		r.transfers.reads.count(reading.Views, sel.Drawn, s.Runtime.Now())
	}
	if err == nil {
		err = sel.Charge(unsealing.Needless)
	}
	if err == nil && reading.KeptSealed {
		err = unsealing.Hide(reading, probesPerCall, func(files []cluster.FileRef, probes []manifest.Probe) (times [][]int64, err error) {
			err = offCore(ctx, func() (err error) {
				times, err = s.Store.TimesAt(ctx, files, probes)
				return err
			})
			return times, err
		})
	}
	if err != nil || len(unsealing.Probes)+len(sel.Twins) == 0 {
		return reading, err
	}
	for part := range unsealing.Parts(unsealedPerCall) {
		var runs []manifest.Points
		err := offCore(ctx, func() (err error) {
			if err = rpc.Take(ctx, part.Points()*unsealedPointBytes); err == nil {
				runs, err = s.Store.Points(ctx, part.Files, part.Probes)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		part.Finish(reading, runs, sel.Last)
	}
	if len(sel.Twins) > 0 && !sel.NamesOnly {
		err = offCore(ctx, func() error { return s.tellTwinsApart(ctx, group, index, sel, reading.Views) })
	}
	return reading, err
}

// haveNumbers says which of some series of numbers have a point, at any time.
func (s *Service) haveNumbers(ctx context.Context, group cluster.GroupID, index, generation uint64, names []series.Series,
	offCore func(ctx context.Context, wait func() error) error,
) (map[series.Series]bool, error) {
	ever := &Selection{Exact: names, First: math.MinInt64, Last: math.MaxInt64, NamesOnly: true, Generation: generation, Kinds: new(series.OnlyNumbers)}
	reading, err := s.ReadOnCore(ctx, group, index, ever, offCore)
	if err != nil {
		return nil, err
	}
	found := map[series.Series]bool{}
	for i := range reading.Views {
		found[reading.Views[i].Series] = !reading.Views[i].MayBeEmpty
	}
	for unsure := range slices.Chunk(slices.DeleteFunc(reading.Views, func(v View) bool { return !v.MayBeEmpty }), probesPerCall) {
		ids := make([]uint32, len(unsure))
		for i := range unsure {
			ids[i] = unsure[i].ID
		}
		err := offCore(ctx, func() error {
			counts, err := s.Count(ctx, group, index, ids, ever.First, ever.Last)
			for i, n := range counts {
				found[unsure[i].Series] = n > 0
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// scanTurn is how long a scan keeps its core while others wait for one.
const scanTurn = 2 * time.Millisecond

// pauses makes a scan end with its request, and take turns on its core.
func (s *Service) pauses(ctx context.Context, offCore func(ctx context.Context, wait func() error) error) state.Pause {
	began := s.Runtime.Now()
	return func() error {
		if err := ctx.Err(); err != nil || s.Runtime.Now()-began < scanTurn {
			return err
		}
		err := offCore(ctx, ctx.Err)
		began = s.Runtime.Now()
		return err
	}
}

// reader returns the local replica, unless readers would only pile up at its lock, or might get wrong answers.
func (s *Service) reader(group cluster.GroupID) (*replica, error) {
	r := s.replica(group)
	if r == nil {
		return nil, cluster.Errorf(cluster.Unavailable, "the node has no replica of group %d", group)
	}
	return r, s.Host.Status(group).Refusal(group)
}

// unsealedPerCall bounds the points that are on their way back from a seal's files, as each takes several copies.
const unsealedPerCall = 64 << 10

// unsealedPointBytes is what one of them takes between nodes.
const unsealedPointBytes = 18

// Count returns how many points each of some series has in [first, last], as Read would give them. ids must ascend.
func (s *Service) Count(ctx context.Context, group cluster.GroupID, index uint64, ids []uint32, first, last int64) ([]int64, error) {
	reading, err := s.Read(ctx, group, index, &Selection{IDs: ids, First: first, Last: last, KeepSealed: true, Masks: true})
	if err != nil {
		return nil, err
	}
	counts, err := s.countSealed(ctx, reading.Views, last)
	for i := range counts {
		counts[i] += int64(len(reading.Views[i].T))
	}
	return counts, err
}

// probesPerCall can be answered from a cold disk before the caller loses patience.
const probesPerCall = 128

func (s *Service) countSealed(ctx context.Context, views []View, last int64) ([]int64, error) {
	tally := state.NewTally(views, last)
	ranks, err := s.ranks(ctx, tally.Files, tally.Probes)
	if err != nil {
		return nil, err
	}
	return tally.Finish(ranks), nil
}

// ranks is holder.Store.Ranks for any number of probes.
func (s *Service) ranks(ctx context.Context, files []cluster.FileRef, all []manifest.Probe) (ranks [][]int, _ error) {
	for probes := range slices.Chunk(all, probesPerCall) {
		some, err := s.Store.Ranks(ctx, files, probes)
		if err != nil {
			return nil, err
		}
		ranks = append(ranks, some...)
	}
	return ranks, nil
}

// Labels returns the sorted hashes of a group's labels, from this node's replica. They include all that it had
// from floor up to the index. If there are more than limit, it fails with cluster.OverBudget.
func (s *Service) Labels(group cluster.GroupID, index uint64, limit int) (hashes []uint32, floor uint64, _ error) {
	r, err := s.reader(group)
	if err != nil {
		return nil, 0, err
	}
	if r.state.Stats().Applied < index {
		return nil, 0, cluster.Errorf(cluster.Unavailable, "the node has no replica of group %d at index %d", group, index)
	}
	return r.state.Labels(limit)
}

// isOverriddenStandby reports whether an index that the replica has applied may be of entries that an override has lost. One that
// has begun from a later checkpoint goes by the topology, which shows no backup from the override until all is mended.
func (r *replica) isOverriddenStandby(index uint64) bool {
	sb := r.svc.Control.Topology().Standby
	return sb != nil && (r.state.Skipped(index) || sb.Shown.Backup == "" && cluster.Leapt(index, r.state.Stats().Applied))
}
