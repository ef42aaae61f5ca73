package home

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// deleteCallTime is how long a leader works on a delete before it reports.
	deleteCallTime = time.Second
	// deleteBatches is how many batches of devices a node works on at once, over all groups and deletes.
	deleteBatches = 2
)

// erasure is a leader's work on one call of a delete.
type erasure struct {
	*replica
	req      *leaders.DeleteRequest
	call     *erasing // nil in a dry run
	target   *state.Target
	done     state.Deletion
	from     series.Device // earlier calls have done those before it
	listed   bool
	sealed   bool
	devices  []series.Device // that are left
	passed   int
	transfer uint64 // the group's LastTransfer, from before done and devices were read

	recorded   uint64        // see state.Delete, for the devices before recordedTo
	recordedTo series.Device // empty until the next batch has been looked at
	counted    *state.Delete // the last batch of a dry run
	spared     int64
}

func (s *Service) serveDelete(ctx context.Context, req *leaders.DeleteRequest) (*leaders.DeleteReply, error) {
	r, err := s.leader(req.Group)
	if err != nil {
		return nil, err
	}
	e, began := &erasure{replica: r, req: req, done: req.Counted}, r.state.Stats().Applied
	e.target, err = req.Target()
	if err == nil && req.Narrowing != nil {
		e.target.Last, err = r.lastExpiring(ctx, req.Narrowing)
	}
	if err != nil {
		return nil, err
	}
	// A device that is passed over must have had no points at some moment after the delete began.
	if err := s.Host.WaitApplied(ctx, req.Group, req.Index); err != nil {
		return nil, err
	}
	if !req.DryRun && !req.Check { // that index covers the opening of every epoch that has written
		if err := e.catchUp(); err != nil {
			return nil, err
		}
		if err := r.closeOrphans(ctx); err != nil {
			return nil, err
		}
		e.from = e.done.Next
		e.call, err = r.beginErasing(ctx, state.DeleteExtent(req.Selectors, req.Exact, req.First, req.Last))
		defer e.call.end(ctx)
		if err != nil {
			return nil, err
		}
	}
	if !req.DryRun && !req.Check && req.Began != 0 {
		if err := r.claimBeforeForgetting(ctx); err != nil {
			return nil, err
		}
	}
	if err := e.eraseForgotten(ctx); err != nil {
		return nil, err
	}
	if err := e.run(ctx); err != nil {
		return nil, err
	}
	return &leaders.DeleteReply{
		Done: e.done, Devices: e.passed, DevicesLeft: len(e.devices), Position: r.positionSince(began), Narrowed: req.Narrowing != nil,
		Spared: e.spared,
	}, nil
}

// eraseForgotten comes before a delete's first batch, for the series that have left the index.
func (e *erasure) eraseForgotten(ctx context.Context) error {
	if e.req.DryRun || e.req.Check || e.done.Index != 0 {
		return nil
	}
	entry, err := e.state.PlanForgotten(e.target, ctx.Err)
	if err != nil {
		return err
	}
	return e.bestow(ctx, entry)
}

func (e *erasure) run(ctx context.Context) error {
	for began := e.svc.Runtime.Now(); ; {
		if err := e.followRounds(ctx); err != nil {
			return err
		}
		if err := e.catchUp(); err != nil {
			return err
		}
		if e.req.Check || e.done.Done || e.passed > 0 && e.svc.Runtime.Now()-began >= deleteCallTime {
			return nil
		}
		if err := e.batch(ctx); err != nil {
			return err
		}
	}
}

// catchUp drops the devices that are done, by this call or by another with the same ID.
func (e *erasure) catchUp() error {
	if !e.req.DryRun {
		var lost bool
		e.done, lost = e.state.Deletion(e.req.ID, e.req.Began)
		if lost {
			return leaders.ErrProgressLost
		}
	}
	if e.done.Index != 0 && e.done.Digest != e.req.Digest {
		return leaders.ErrIDReused
	}
	passed, _ := slices.BinarySearch(e.devices, e.done.Next)
	if e.done.Done {
		passed = len(e.devices)
	}
	e.devices, e.passed = e.devices[passed:], e.passed+passed
	return nil
}

// batch deletes or counts the points of the next few devices. If its entry is stale, nothing has changed.
//
// It holds no slot while it reads a store. It plans again afterwards, so a seal that came meanwhile costs no second read.
func (e *erasure) batch(ctx context.Context) error {
	for known := (knownRanks{}); ; {
		err := e.tryBatch(ctx, known)
		if unrecorded, ok := errors.AsType[unrecordedError](err); ok {
			e.recorded = e.recordExpired(ctx, unrecorded.spans, 0)
			continue
		}
		if err == nil {
			return e.countSpared(ctx)
		}
		unread, ok := errors.AsType[unreadError](err)
		if !ok {
			return err
		}
		if err := e.svc.counting.Acquire(ctx, e.svc.Runtime); err != nil {
			return err
		}
		_, err = known.count(ctx, e.svc, unread.tally)
		e.svc.counting.Release()
		if err != nil {
			return err
		}
	}
}

// countSpared follows a batch. A change of retention takes such a value only with its device's last point.
func (e *erasure) countSpared(ctx context.Context) error {
	batch := e.counted
	if e.counted = nil; batch == nil || len(batch.Series) == 0 {
		return nil
	}
	orphans, err := e.countOrphans(ctx, batch)
	if e.spared += orphans; err != nil || e.req.Narrowing != nil {
		return err
	}
	spared, err := e.svc.countSpared(ctx, e.group, batch.Checked, Selection{IDs: batch.Series, First: batch.First, Last: batch.Last})
	e.spared += spared
	return err
}

// unrecordedError ends a try of a batch that takes expired points, which must first be read for the record of lost spans.
type unrecordedError struct{ spans []state.Replaced }

func (unrecordedError) Error() string { return "the expired points have yet to be recorded" }

// checkRecorded gives an entry its Recorded.
func (e *erasure) checkRecorded(entry *state.Delete, views []View) error {
	if e.req.DryRun || !e.keepsLosses() {
		return nil
	}
	if entry.Next > e.recordedTo {
		spans := make([]state.Replaced, len(views))
		for i := range views {
			spans[i] = state.Replaced{Series: views[i].Series, First: entry.First, Last: entry.Last}
		}
		if e.recorded, e.recordedTo = entry.Checked, entry.Next; len(e.state.ExpiredIn(spans, 0)) > 0 {
			return unrecordedError{spans}
		}
	}
	entry.Recorded = e.recorded
	return nil
}

// unreadError ends a try of a batch whose tally needs a store.
type unreadError struct{ tally *state.Tally }

func (unreadError) Error() string { return "the offloaded points have yet to be counted" }

func (e *erasure) tryBatch(ctx context.Context, known knownRanks) (err error) {
	if err := e.svc.deleting.Acquire(ctx, e.svc.Runtime); err != nil {
		return err
	}
	defer e.svc.deleting.Release()
	if !e.listed {
		e.devices, err = e.state.Devices(e.target, e.done.Next, ctx.Err)
		if err != nil {
			return err
		}
		e.devices, e.listed, e.recordedTo = e.state.Unvisited(e.req.ID, e.devices), true, ""
	}
	var (
		entry *state.Delete
		views []View
	)
	plan := func() (err error) {
		entry, views, err = e.state.PlanDelete(e.target, e.devices, e.svc.Tuning.DeleteSeries, ctx.Err)
		return err
	}
	if err := plan(); err != nil {
		return err
	}
	if !e.req.DryRun {
		sealed, err := e.makeRoom(ctx, views)
		if err != nil {
			return err
		}
		if sealed {
			if err := plan(); err != nil {
				return err
			}
		}
	}
	if !e.req.DryRun && slices.ContainsFunc(views, func(v View) bool { return len(v.T) > 0 }) {
		// A seal and a delete of unsealed points would make each other stale.
		if err := e.sealer.turn.Acquire(ctx, e.svc.Runtime); err != nil {
			return err
		}
		defer e.sealer.turn.Release()
		if e.state.Stats().LastSeal > entry.Checked {
			if err := plan(); err != nil {
				return err
			}
		}
	}
	if err := e.checkRecorded(entry, views); err != nil {
		return err
	}
	tally := state.NewTally(views, e.target.Last)
	if known.needsStore(tally) {
		return unreadError{tally}
	}
	entry.Sealed, err = known.count(ctx, e.svc, tally)
	if err != nil || e.state.Stats().LastTransfer != e.transfer {
		return err
	}
	if !e.req.DryRun {
		entry.ID, entry.Digest, entry.From = e.req.ID, e.req.Digest, e.done.Next
		if e.req.Began != 0 {
			entry.Began, entry.Keep = e.req.Began, e.deletionLimit()
		}
		var until series.Device
		if !entry.Done {
			until = entry.Next
			e.upkeep.HoldPurges(e.svc.Runtime.Now() + deleteCallTime) // the next batch may be in the same files
		}
		e.from = min(e.from, entry.From) // a transfer rewinds it
		_, err = e.call.log(ctx, entry, &entry.Barred, e.from, until)
		return err
	}
	for i := range views {
		e.done.AddSeries(views[i].Series.Name, entry.Sealed[i]+int64(len(views[i].T)))
	}
	e.done.Next, e.done.Done, e.counted = entry.Next, entry.Done, entry
	return nil
}

// makeRoom keeps tombstones within their memory. They hold a delete's unsealed points, unpacked, for earlier snapshots, so
// many of those are sealed first.
func (e *erasure) makeRoom(ctx context.Context, views []View) (sealed bool, err error) {
	const runBytes = 256 // for each series: so much may come during a seal, and is not worth another
	limit, used, more := e.tombstoneLimit(), e.state.TombstoneBytes(), state.BurialBytes(views)
	if err := e.checkRoom(); err != nil && len(views) > 0 {
		return false, err
	}
	if more == 0 || used+more <= limit/2 || e.sealed && more <= runBytes*int64(len(views)) {
		return false, nil
	}
	e.sealed = true
	return true, e.seal(ctx, e.state.Stats().Applied)
}

func (e *erasure) checkRoom() error {
	if e.state.TombstoneBytes() <= e.tombstoneLimit() {
		return nil
	}
	return cluster.Errorf(cluster.Overloaded,
		"group %d has no memory for more deletes until the files of the last ones are rewritten and their snapshots have expired", e.group)
}
