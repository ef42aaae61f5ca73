package home

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/holder"
	"github.com/shardline/shardline/internal/storage/state"
)

// serveReplace begins as a delete does, which keeps out the writes that were given up before it. It then passes later
// deletes as a write does. Its own bar is one of those, so its gateway is always asked whether it still waits.
func (s *Service) serveReplace(ctx context.Context, req *ReplaceRequest) (*ReplaceReply, error) {
	header := &req.Header
	r, err := s.leaderAt(ctx, header.Group, header.Sent-1)
	if err != nil {
		return nil, err
	}
	if req.DryRun {
		return r.countReplaced(ctx, req)
	}
	if err := r.closeOrphans(ctx); err != nil {
		return nil, err
	}
	deleted := req.Spans
	if req.Moves || req.Once != (state.WriteID{}) && r.state.HasReceipt(req.Once) {
		deleted = nil
	}
	call, err := r.beginErasing(ctx, state.ReplaceExtent(deleted))
	defer call.end(ctx)
	if err != nil {
		return nil, err
	}
	unsealed := r.state.UnsealedIn(req.Spans)
	if _, err := (&erasure{replica: r}).makeRoom(ctx, append(unsealed, View{})); err != nil { // any span may take a tombstone
		return nil, err
	}
	began := r.state.Stats().Applied
	var reply *ReplaceReply
	err = r.betweenRounds(ctx, header, func() error {
		staged, err := r.stagedEntry(ctx, header, req.Steps)
		if err != nil {
			return err
		}
		emptied, err := r.findEmptied(ctx, staged.Integers, req.Spans, s.countSealed) // which may read a store, and so holds no turn
		if err != nil {
			return err
		}
		recorded := r.recordExpired(ctx, req.Spans, 0)
		if len(unsealed) > 0 { // it would make a seal stale
			if err := r.sealer.turn.Acquire(ctx, s.Runtime); err != nil {
				return err
			}
			defer r.sealer.turn.Release()
		}
		reply, err = r.logReplace(ctx, req, call, emptied, recorded)
		return err
	})
	if !errors.Is(err, ErrStepsLost) {
		return reply, err
	}
	// An earlier call may have used the steps. If that was to another leader, its entry came before the bar.
	done := r.state.HasReceipt(cmp.Or(req.Once, header.ID))
	if !done && r.state.Stats().MayUndoErasure(header.Sent) {
		return nil, err
	}
	return &ReplaceReply{Position: r.positionSince(began), Lost: !done}, nil
}

func (r *replica) logReplace(ctx context.Context, req *ReplaceRequest, call *erasing, emptied *state.Emptied, recorded uint64) (*ReplaceReply, error) {
	way := passage{replica: r, header: &req.Header, part: partOfDevices(req.Spans), awaited: req.Header.awaited()}
	defer way.end()
	for {
		entry, err := r.stagedEntry(ctx, &req.Header, req.Steps)
		if err == nil {
			entry.Checked, err = r.checkHomeNow(ctx, &req.Header, way.part)
		}
		if err == nil {
			entry.Awaited, err = way.reconfirm(ctx)
		}
		if err != nil {
			return nil, err
		}
		entry.ID, entry.Once = cmp.Or(req.Once, req.Header.ID), req.Once != state.WriteID{}
		entry.Spans, entry.Seen, entry.Emptied = req.Spans, req.Seen, emptied
		entry.Recorded, entry.Unchanged = recorded, req.Unchanged && r.keepsLosses()
		entry.BySender = req.Header.By.IsSender() && !req.Unchanged && r.keepsLosses()
		entry.Renames = req.Moves && !req.Unchanged && r.keepsLosses()
		if applied, untried := r.state.Unreplaced(req.Seen); req.Repeat && untried {
			entry.Seen = applied + 1
		}
		var result *state.Result
		if err = r.readyFiles(ctx, entry); err == nil {
			result, err = call.log(ctx, entry, &entry.Barred, "", "")
		}
		if errors.Is(err, holder.ErrNoCopyLeft) {
			r.staging.drop(req.Header.ID, r.svc.Runtime.Now())
			return nil, ErrStepsLost
		}
		if err != nil {
			return nil, err
		}
		if !result.Stale {
			r.staging.drop(req.Header.ID, r.svc.Runtime.Now())
			return &ReplaceReply{Position: r.positionSince(entry.Checked), Changed: result.Clash}, nil
		}
	}
}

// checkHome returns an index at which the group took the writes of a part's devices.
func (r *replica) checkHome(ctx context.Context, header *WriteHeader, part []byte) (checked uint64, err error) {
	err = r.betweenRounds(ctx, header, func() (err error) {
		checked, err = r.checkHomeNow(ctx, header, part)
		return err
	})
	return checked, err
}

var errDetained = errors.New("a round of transfers detains the devices")

// betweenRounds repeats a try that ends in errDetained. So nothing that the try holds is held during the wait.
func (r *replica) betweenRounds(ctx context.Context, header *WriteHeader, try func() error) error {
	for {
		if err := try(); !errors.Is(err, errDetained) {
			return err
		}
		if err := r.awaitRound(ctx, header.Generation); err != nil {
			return err
		}
	}
}

// checkHomeNow is checkHome, but fails with errDetained where that waits.
func (r *replica) checkHomeNow(ctx context.Context, header *WriteHeader, part []byte) (uint64, error) {
	checked := r.state.Stats().Applied
	if r.detains(header, part) {
		return 0, errDetained
	}
	if r.state.Stats().Misroutes(header.Modulus, header.Generation) {
		r.staging.drop(header.ID, r.svc.Runtime.Now())
		if err := r.makeFinal(ctx, checked); err != nil { // so that the next try knows of it
			return 0, err
		}
		return 0, ErrStepsLost
	}
	return checked, nil
}

// partOfDevices has a point for the device of each span.
func partOfDevices(spans []state.Replaced) []byte {
	var b batch.Builder
	for _, span := range spans {
		b.AddColumn(span.Series.Device, "_", []int64{0}, []float64{0}, 0)
	}
	return b.Split(1)[0].Data
}

// countReplaced counts the neighbours together that have the same times.
func (r *replica) countReplaced(ctx context.Context, req *ReplaceRequest) (*ReplaceReply, error) {
	const atOnce = 8
	index, err := r.checkHome(ctx, &req.Header, partOfDevices(req.Spans))
	if err != nil {
		return nil, err
	}
	var all []*Selection
	for _, span := range req.Spans {
		if n := len(all); n == 0 || all[n-1].First != span.First || all[n-1].Last != span.Last || len(all[n-1].Exact) == r.svc.Tuning.DeleteSeries {
			all = append(all, &Selection{First: span.First, Last: span.Last, Generation: r.state.Stats().Generation, Kinds: new(series.OnlyNumbers)})
		}
		all[len(all)-1].Exact = append(all[len(all)-1].Exact, span.Series)
	}
	counts, spared := make([][]int64, len(all)), make([]int64, len(all))
	err = sched.Each(r.svc.Runtime, len(all), atOnce, func(i int) error {
		reading, err := r.svc.Read(ctx, r.group, index, all[i])
		if err == nil {
			counts[i], err = r.svc.countSealed(ctx, reading.Views, all[i].Last)
		}
		for k := range counts[i] {
			counts[i][k] += int64(len(reading.Views[k].T))
		}
		if err == nil {
			spared[i], err = r.svc.countSpared(ctx, r.group, index, *all[i])
		}
		return err
	})
	var total state.Deletion
	for _, points := range slices.Concat(counts...) {
		total.Add(points)
	}
	reply := &ReplaceReply{Position: r.positionSince(index), Series: total.Series, Points: total.Points}
	for _, values := range spared {
		reply.Spared += values
	}
	return reply, err
}
