package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// bulkColumnPoints is the mean column length below which a part would make poor files.
	bulkColumnPoints = 64
	// A part makes a file for each of its windows. Past bulkWindows it needs bulkWindowPoints for each, or
	// the files would take longer than the write may. A seal has no deadline.
	bulkWindows      = 64
	bulkWindowPoints = 1024
	// bulkTries bounds how often files are built in vain because other writes keep landing between their points.
	bulkTries = 2
	// A part of under so many times Tuning.BulkPoints is modest: the log can take it, in a third of the steps that files need.
	modestBulk = 4
	// liveAge is that from which a point is history that is being loaded, and which few charts meet before its seal.
	liveAge = 10 * time.Minute
	// travelTime is how long after a tick nearly all parts have come that left their gateways on it.
	travelTime = 6 * time.Millisecond
	// clockError is about how far two nodes' estimates of a tick differ.
	clockError = time.Millisecond
)

// PointTime is about what it takes of the cluster's cores to store a point.
const PointTime = 500 * time.Nanosecond

// stallPoints is a part whose buffers take megabytes, which may stop a node for a moment. Smaller ones are everyday
// traffic, and must not slow a take-over.
const stallPoints = 128 << 10

func (s *Service) serveWrite(ctx context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
	var header WriteHeader
	part, err := header.UnmarshalMsg(request)
	if err != nil {
		return nil, err
	}
	receipt, err := s.writeAsLeader(ctx, &header, part)
	if err != nil {
		return nil, err
	}
	return receipt.MarshalMsg(nil)
}

func (s *Service) writeAsLeader(ctx context.Context, header *WriteHeader, part []byte) (*WriteReceipt, error) {
	r, err := s.leader(header.Group)
	if err != nil {
		return nil, err
	}
	if err := r.admitToDisks(ctx, header.Results, space.Full); err != nil {
		return nil, err
	}
	if header.Points >= stallPoints {
		s.Host.Brace()
	}
	sched.Spend(s.Runtime, time.Duration(header.Points)*PointTime)
	if header.carries() {
		if err := r.keepLosses(ctx); err != nil {
			return nil, err
		}
	}
	way := passage{replica: r, header: header, part: part, awaited: header.awaited()}
	defer way.end()
	for try := 0; ; try++ {
		began := r.state.Stats().Applied
		result, err := r.write(ctx, &way, part, try < s.triesAsFiles(header))
		if way.refused != nil {
			result, err = way.conclude(ctx)
		}
		if err != nil {
			return nil, err
		}
		if !result.Stale {
			if err := r.checkTooOld(ctx, part, result.Receipt.TooOld); err != nil {
				return nil, err
			}
			return r.receiptOf(header, result.Receipt, began)
		}
		if err := r.checkFence(header.By); err != nil {
			return nil, err
		}
		if r.state.Stats().MayUndoErasure(header.Sent) {
			return nil, cluster.Errorf(cluster.Overloaded, "the write took too long to reach group %d", r.group)
		}
		if result.Moved {
			return &WriteReceipt{Position: r.positionSince(began), Moved: true}, nil
		}
		s.metrics.staleWrites.Inc()
	}
}

// triesAsFiles returns how often a part may go into files before it takes the log. A modest one has hardly more time than
// a small one, so files get only the first try of all.
func (s *Service) triesAsFiles(header *WriteHeader) int {
	switch {
	case header.Points >= modestBulk*s.Tuning.BulkPoints:
		return bulkTries
	case header.Delayed:
		return 0
	}
	return 1
}

// receiptOf returns the answer to a write that has been applied. began is an index that had been applied before, or zero.
func (r *replica) receiptOf(header *WriteHeader, receipt *state.Receipt, began uint64) (*WriteReceipt, error) {
	if r.state.Stats().Unsure(receipt, header.Sent) {
		return nil, cluster.Errorf(cluster.Overloaded, "group %d has had too many writes to remember what became of this one", r.group)
	}
	if len(receipt.NoRoom) > 0 {
		r.svc.metrics.fullIndexes.Inc()
	}
	index := receipt.Index
	if cluster.Leapt(index, began) { // an earlier try was logged before the group restarted, and the heir had it
		index = began
	}
	return &WriteReceipt{Outcome: *receipt, Position: r.state.Position(index), Replayed: r.state.Replayed(receipt)}, nil
}

// write checks a part against the sealed points, and logs it.
func (r *replica) write(ctx context.Context, way *passage, part []byte, mayBulk bool) (*state.Result, error) {
	header := way.header
	lookups, err := r.lookups(part)
	if err != nil {
		return nil, err
	}
	if r.detains(header, part) { // a split or a halt that comes after this makes the entry stale
		return &state.Result{Stale: true}, r.awaitRound(ctx, header.Generation)
	}
	if r.state.Stats().Misroutes(header.Modulus, header.Generation) {
		return r.state.Misrouted(header.ID), nil
	}
	if err := r.retypeEmptied(ctx, lookups.MayBeEmptied); err != nil {
		return nil, err
	}
	hits, err := r.svc.find(ctx, lookups)
	if err != nil {
		return nil, err
	}
	room, err := r.findRoom(ctx, header.Results, part, lookups)
	if err != nil {
		return nil, err
	}
	defer r.arriving.release(room)
	if err := r.passingShortage(part, room); err != nil {
		return nil, err
	}
	entry, far := r.entryFor(header, lookups, hits[0], room), r.spreadOf(part, lookups)
	if mayBulk && header.Points >= r.svc.Tuning.BulkPoints && header.Points >= lookups.Columns*min(bulkColumnPoints, r.svc.Tuning.BulkPoints/4) {
		begin := beginBulk(part, r.svc.currentLayout().SliceNanos, max(bulkWindows, header.Points/bulkWindowPoints))
		if begin != nil && r.state.Fits(begin.Define, entry) {
			if err := r.waitFor(ctx, func() error { return r.checkBacklog(far) }); err != nil {
				return nil, err
			}
			return r.writeFiles(ctx, way, begin, entry, part)
		}
	}
	if err := r.waitForRoom(ctx, far, header.Points >= longColumn*lookups.Columns); err != nil {
		return nil, err
	}
	if entry.Awaited, err = way.reconfirm(ctx); err != nil {
		return nil, err
	}
	_, result, err := r.proposeWithin(ctx, r.gatherTime(header), lookups.Encode(entry, part))
	r.noteWrite()
	return result, err
}

func (r *replica) lookups(part []byte) (*state.Lookups, error) {
	if r.svc.Control.Topology().Has(cluster.Version7) {
		r.state.CodeRows(r.svc.Runtime.Wall().Add(-liveAge).Truncate(time.Minute).UnixNano())
	}
	return r.state.Lookups(part, r.svc.times.files)
}

func (r *replica) entryFor(header *WriteHeader, lookups *state.Lookups, hits []manifest.Hit, room *roomFound) *state.Write {
	entry := lookups.Write(header.ID, hits)
	entry.Sent, entry.Awaited, entry.Fair = header.Sent, header.awaited(), true
	entry.By, entry.MaxSeries, entry.NoRoom = header.By, room.maxSeries, room.refused
	entry.Carries = header.carries() && r.keepsLosses()
	return entry
}

// gatherTime returns how long a write may wait for others, to be logged with them.
func (r *replica) gatherTime(header *WriteHeader) time.Duration {
	if header.TickNanos <= 0 {
		return 0
	}
	every, travel := time.Duration(header.TickNanos), time.Duration(header.TravelNanos)
	if travel <= 0 {
		return r.svc.Control.UntilTick(every, travelTime)
	}
	if wait := r.svc.Control.UntilTick(every, travel); wait <= travel+clockError {
		return wait
	}
	return 0 // it has missed the others
}

// noteWrite starts a seal if one is due.
func (r *replica) noteWrite() {
	r.writtenAt.Store(int64(r.svc.Runtime.Now()))
	if r.sealer.busy() {
		return
	}
	if stats := r.state.Stats(); (r.headIsLarge(stats) || r.isDense(stats)) && !r.floorBehind() {
		r.svc.wake.Notify()
	}
}

// beginBulk returns the entry that opens a part's job, or nil if its points lie in more than maxWindows.
func beginBulk(part []byte, sliceNanos int64, maxWindows int) *state.Begin {
	begin, reader, windows := new(state.Begin), batch.Reader{SkipValues: true}, map[int64]bool{}
	for reader.Reset(part); reader.Next(); {
		begin.Define = append(begin.Define, series.Series{Name: string(reader.Name), Device: string(reader.Device)})
		for t := reader.T; reader.NewTimes && len(t) > 0; {
			window, n := state.FirstWindow(t, sliceNanos)
			windows[window], t = true, t[n:]
			if len(windows) > maxWindows {
				return nil
			}
		}
	}
	return begin
}

// writeFiles stores a part as files, which one log entry then brings into effect.
func (r *replica) writeFiles(ctx context.Context, way *passage, begin *state.Begin, entry *state.Write, part []byte) (*state.Result, error) {
	if err := r.admitToDisks(ctx, way.header.Results, space.Tight); err != nil {
		return nil, err
	}
	if err := r.svc.building.Acquire(ctx, r.svc.Runtime); err != nil {
		return nil, err
	}
	defer r.svc.building.Release()
	defer r.svc.upkeep.NoteLoad()
	return r.runJob(ctx, "bulk", begin, func(job uint64, ids []uint32) (state.Entry, error) {
		columns, commit := r.state.Sift(entry, part, ids)
		if commit == nil {
			return nil, nil
		}
		add, finish := r.newFiles(ctx, job, begin.Present, r.useOf(way.header.Results))
		for _, col := range columns {
			if err := add(col); err != nil {
				return nil, err
			}
		}
		var err error
		commit.Job = job
		if commit.Files, err = finish(); err == nil {
			commit.Awaited, err = way.reconfirm(ctx)
		}
		return commit, err
	})
}
