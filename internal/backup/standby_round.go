package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/storage/state"
)

// An attempt at a round has four steps:
//
//  1. The topology gives it an epoch, and has queries read a snapshot from before the round.
//  2. All groups open the epoch, so no earlier attempt writes any more.
//  3. Each share of the devices is matched, once. If one fails, so does the attempt: its node may yet go on.
//  4. All groups close the epoch, and the topology ends the round unless it has given out a later one.

// errOvertaken says that an operator, or another node, has changed what a standby is to do.
var errOvertaken = cluster.Errorf(cluster.Overloaded, "the standby's state has changed meanwhile")

// editStandby changes a standby that still is in the epoch, stage and round of an earlier one, and returns the result.
func (s *Service) editStandby(ctx context.Context, was *cluster.Standby, change func(*cluster.Topology, *cluster.Standby)) (*cluster.Standby, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	var changed cluster.Standby
	err := s.Control.Edit(ctx, func(t *cluster.Topology) error {
		now := t.Standby
		if now == nil || now.Epoch != was.Epoch || now.Stage != was.Stage || now.Source != was.Source || (now.Round == nil) != (was.Round == nil) {
			return errOvertaken
		}
		change(t, now)
		changed = *now
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &changed, nil
}

// advance makes the groups match a backup, and then shows that.
func (f *follower) advance(ctx context.Context, a *action, sb *cluster.Standby, b *archive.Backup) error {
	goal := cluster.Edition{Backup: b.ID, Taken: b.Taken.UnixNano(), Suspended: b.Rules()}
	if b.Expiring {
		goal.Retention, goal.Suspended = goal.Suspended, nil
	}
	goal.Clock = max(min(goal.Taken, f.Runtime.Wall().UnixNano()), cluster.HeldClock) // so one clock that is ahead expires nothing
	if b.Mark().Source == sb.LastShown().Source {
		goal.Clock = max(goal.Clock, sb.Shown.Clock)
	}
	if holds, err := f.mayHoldExpiry(ctx, a, b); err != nil {
		return err
	} else if holds {
		goal.Clock = cluster.HeldClock
	}
	return f.attempt(ctx, a, sb, beside{b, b.Mark(), b.Told(), b.UnfinishedRenames()}, func(round *cluster.Round) matchRequest {
		if round.Goal.Backup != b.ID {
			round.Goal, round.Strayed = goal, round.Goal.Backup != ""
		}
		return matchRequest{Share: share{Homes: b.Homes()}, Want: side{Edition: round.Goal}}
	})
}

// mayHoldExpiry reports whether some of a backup's points may wait for their statistics. One of release 0.7.0 does not say.
func (f *follower) mayHoldExpiry(ctx context.Context, a *action, b *archive.Backup) (bool, error) {
	if slices.ContainsFunc(b.Groups, func(g archive.Group) bool { return g.HoldsExpiry }) {
		return true, nil
	}
	if b.RecordsLost() || b.Version < cluster.Version7 || len(b.Retention) == 0 || !f.Control.Topology().Has(cluster.Version8) {
		return false, nil
	}
	image, err := archive.ReadImage(ctx, a.store, b.Image(registry.Group), b.Shape(registry.Group))
	return err == nil && image.HasRules(), err
}

// retreat undoes an unfinished round. It needs no store.
func (f *follower) retreat(ctx context.Context, a *action, sb *cluster.Standby) error {
	return f.attempt(ctx, a, sb, beside{nil, sb.LastShown(), sb.Round.Metadata, f.Control.Topology().Renames}, func(round *cluster.Round) matchRequest {
		round.Goal, round.Strayed = sb.Shown, true
		want := side{Edition: round.Goal, Cut: round.Cut, Generation: round.Generation}
		want.Edition.Backup = ""
		return matchRequest{Share: share{Homes: cluster.ByHash(len(round.Cut))}, Want: want}
	})
}

// beside is what a round takes from its goal, beside the edition.
type beside struct {
	backup  *archive.Backup // nil in a retreat
	mark    cluster.BackupMark
	told    *cluster.Metadata
	renames []cluster.Rename
}

// attempt tries to finish a round, which it begins if there is none. aim sets its goal.
func (f *follower) attempt(ctx context.Context, a *action, sb *cluster.Standby, with beside, aim func(*cluster.Round) matchRequest) error {
	if sb.Round == nil { // a snapshot is slower to read once its heads have been sealed
		limited, cancel := f.Runtime.WithTimeout(ctx, briefly)
		_ = f.Leaders.Seal(limited)
		cancel()
	}
	before, err := f.ownSide(ctx)
	if err != nil {
		return err
	}
	round := *cmp.Or(sb.Round, &cluster.Round{Cut: before.Cut, Generation: before.Generation})
	if sb.Shown.Backup == "" {
		round.Cut = nil // nobody reads it
	}
	req := aim(&round)
	sb, err = f.editStandby(ctx, sb, func(t *cluster.Topology, next *cluster.Standby) {
		if t.Restore.Unfinished { // another node has just begun one
			return
		}
		if round.Goal.Clock < next.Clock { // the groups must take again what they have expired
			t.RetentionResets++
		}
		if next.Round == nil {
			round.Metadata = t.Metadata.WithoutPast()
		}
		t.SetMetadata(with.told.AllFields(), with.told.LabelsOfDevices()) // with the rules, since a hold of forever spares values from those
		next.Round, next.Epoch, next.Clock = &round, max(next.Epoch+1, before.Cut.Clock()), round.Goal.Clock
		t.Retention, t.Suspended = round.Goal.Retention, round.Goal.Suspended
	})
	if err != nil || sb.Round == nil {
		return cmp.Or[error](err, errOvertaken)
	}
	if req.Ticket = a.ticket; !round.Strayed {
		req.Have.Edition = sb.Shown
	}
	if err := f.matchAll(ctx, a, sb.Epoch, req, with.backup); err != nil {
		return err
	}
	_, err = f.editStandby(ctx, sb, func(t *cluster.Topology, next *cluster.Standby) {
		next.Settled = next.Settled && next.Shown.Backup == round.Goal.Backup
		next.Shown, next.Round = round.Goal, nil
		if next.Reached = with.mark; t.Has(cluster.Version7) {
			t.Renames = with.renames
		}
	})
	return err
}

// ownSide returns the cluster's latest snapshot.
func (s *Service) ownSide(ctx context.Context) (side, error) {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	cut, t, err := s.readSnapshot(ctx)
	return side{Cut: cut, Generation: t.Generation()}, err
}

func (f *follower) matchAll(ctx context.Context, a *action, epoch uint64, common matchRequest, b *archive.Backup) error {
	closed := state.StandbyFence(epoch, true)
	opened := closed
	opened.Open, opened.Node = true, f.Net.Self()
	if _, err := a.fence(ctx, opened); err != nil {
		return err
	}
	if err := f.persistBriefly(ctx, f.Leaders.AwaitRetention); err != nil {
		return err
	}
	now, err := f.ownSide(ctx)
	if err != nil {
		return err
	}
	common.Have.Cut, common.Have.Generation, common.By = now.Cut, now.Generation, state.Writer{Key: closed.Key, Epoch: epoch}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.Runtime.Go(func() { _ = f.Leaders.KeepHolding(ctx, now.Cut, true) }) // its readers notice if it is lost

	shares := common.Share.Homes.Count
	failures, damage := make([]error, shares), make([]string, shares)
	_ = sched.Each(f.Runtime, shares, shares, func(g int) error { // the others go on, so the next attempt has less to write
		req, groups := common, f.Control.Topology().Groups
		req.Share.Group = cluster.GroupID(g)
		reply, err := call(ctx, f.Service, f.pick(groups[g%len(groups)].Replicas), matchMethod, &req)
		if failures[g] = err; err == nil && reply.Damage != "" {
			damage[g] = reply.Damage
			cancel() // the next attempt is at another backup
		}
		return nil
	})
	if what := cmp.Or(damage...); what != "" {
		return fmt.Errorf("%w: %s", errDamaged, what)
	}
	if err := cmp.Or(failures...); err != nil {
		return err
	}
	if b != nil && f.Control.Topology().Has(cluster.Version8) {
		if err := (&lossTeller{action: a, backup: b, by: common.By}).tellUnrecorded(ctx); err != nil {
			return err
		}
	}
	_, err = a.fence(ctx, closed)
	return err
}

var errDamaged = errors.New("the backup is damaged, or has been pruned")

// pick takes another of some nodes after each failure, and this one if all are silent.
func (f *follower) pick(nodes []cluster.NodeID) cluster.NodeID {
	silent := f.Peers.Silent(nodes)
	up := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.NodeID) bool { return slices.Contains(silent, n) })
	if len(up) == 0 {
		return f.Net.Self()
	}
	return up[f.failures%len(up)]
}
