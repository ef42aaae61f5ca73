package write

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// staged is what a replacement has sent to one group.
type staged struct {
	steps, tooOld int
	steppedAt     time.Duration
	parts         []sentPart
	lost          bool // it has said so, and gets no more
}

func (r *replacement) header(group cluster.GroupID) home.WriteHeader {
	h := home.WriteHeader{Group: group, ID: r.id, Sent: 1, Gateway: r.cfg.Net.Self(), Modulus: r.homes.OfParts().Count, Generation: r.homes.Generation()}
	if h.Results = r.results; r.results != nil || r.Baton != 0 {
		h.By = state.ResultsWriter
	}
	if int(group) < len(r.cut) {
		h.Sent += r.cut[group]
	}
	if int(group) >= h.Modulus || int(group)+h.Modulus < len(r.cut) { // it has come of a split
		h.Modulus *= 2
	}
	return h
}

// stage empties the builder.
func (r *replacement) stage(ctx context.Context) error {
	if r.builder.Points() == 0 {
		return nil
	}
	parts, err := r.divide(r.builder.SplitBy(r.homes))
	if err != nil {
		return err
	}
	r.builder.Reset()
	return r.send(ctx, parts)
}

// divide returns the parts that take the place of some which may have been made for fewer groups, or by an older map.
func (r *replacement) divide(parts []batch.Part) (current []batch.Part, _ error) {
	for ; len(parts) > 0; parts = parts[1:] {
		homes := r.homes
		if !isOutdated(parts[0], r.cut, homes) {
			current = append(current, parts[0])
			continue
		} else if homes.Placed == nil {
			homes = cluster.ByHash(2 * parts[0].Modulus)
		}
		halves, err := batch.Divide(parts[0], homes)
		if err != nil {
			return nil, err
		}
		parts = append(slices.Clip(parts), halves.Parts...)
	}
	return current, nil
}

// send stages parts for different groups. Others that have waited long get an empty step, so that they keep their earlier ones.
func (r *replacement) send(ctx context.Context, parts []batch.Part) error {
	r.await(context.WithoutCancel(ctx))
	now := r.cfg.Runtime.Now()
	for _, part := range parts {
		at := &r.groups[part.Group]
		if at.steppedAt = now; part.Points > 0 {
			at.parts = append(at.parts, r.keep(part))
		}
	}
	for group, at := range r.groups {
		if at.steps > 0 && now-at.steppedAt > home.StagedLife/4 {
			parts, r.groups[group].steppedAt = append(parts, batch.Part{Group: cluster.GroupID(group)}), now
		}
	}
	ctx, cancel := r.cfg.Runtime.WithTimeout(ctx, replaceCallTime)
	defer cancel()
	return sched.Each(r.cfg.Runtime, len(parts), len(parts), func(i int) error {
		group, at := parts[i].Group, &r.groups[parts[i].Group]
		req := &home.StageRequest{Header: r.header(group), Step: at.steps, Part: parts[i].Data}
		req.Header.Points = parts[i].Points
		if at.steps++; at.lost { // the step counts, so no entry can take the others for the whole
			return nil
		}
		reply, err := route.Call(ctx, r.cfg.Router, group, home.StageMethod, req)
		if at.lost = isStepsLost(err) && !r.spool.dropped; at.lost {
			return nil
		}
		if err != nil {
			return err
		}
		if reply.Built != nil {
			r.built.add(group, *reply.Built)
			r.stepBytes.Add(int64(reply.Built.Msgsize()))
		}
		at.tooOld += reply.TooOld
		return nil
	})
}

// keep is for a part that is about to be sent.
func (r *replacement) keep(part batch.Part) sentPart {
	if r.short {
		return sentPart{Part: part}
	}
	return r.spool.add(r.id.Low, part)
}

// isStepsLost also knows the error when it has come from another node.
func isStepsLost(err error) bool {
	return cluster.Is(err, cluster.Overloaded) && cluster.AsError(err).Message == cluster.AsError(home.ErrStepsLost).Message
}

// await tells the leaders that ask that the replacement goes on, until ctx ends, or its sender leaves or loses the baton.
func (r *replacement) await(ctx context.Context) {
	p := &parcel{trip: &Trip{Standing: func(int) Standing { return Standing{Withdrawn: ctx.Err() != nil || r.Left != nil && r.Left()} }}}
	if r.Baton != 0 {
		p.trip.check = func(ctx context.Context) error {
			_, err := r.CheckBaton(ctx, r.Baton)
			return err
		}
	}
	p.Header.ID = r.id
	r.awaited.add([]*parcel{p})
}

func (r *replacement) stopAwaiting() {
	p := new(parcel)
	p.Header.ID = r.id
	r.awaited.remove([]*parcel{p})
}

// leastTries is how often a replacement may begin, however long each try takes. A growing cluster splits its groups in turn.
const leastTries = 8

// finish commits the spans, and begins again in the groups that have lost their steps.
func (r *replacement) finish(ctx context.Context) error {
	began := r.cfg.Runtime.Now()
	for try := 1; ; try++ {
		lost, err := r.commit(ctx)
		switch {
		case err != nil || len(r.spans) == 0:
			return err
		case r.spool.dropped || try >= leastTries && r.cfg.Runtime.Now()-began > replaceCallTime:
			return home.ErrStepsLost
		}
		err = r.begin(ctx)
		for i := 0; i < len(lost) && err == nil; i++ {
			err = r.sendAgain(ctx, lost[i])
		}
		if err != nil {
			return err
		}
	}
}

func (r *replacement) sendAgain(ctx context.Context, sent sentPart) error {
	part, err := r.spool.load(sent)
	if err != nil {
		return err
	}
	parts, err := r.divide([]batch.Part{part})
	if err != nil {
		return err
	}
	return r.send(ctx, parts)
}

// commit leaves the spans of the groups that have lost their steps, and returns their parts.
func (r *replacement) commit(ctx context.Context) (lost []sentPart, _ error) {
	ctx, cancel := r.cfg.Runtime.WithTimeout(ctx, replaceCallTime)
	defer cancel()
	// An entry applies only once because it closes its jobs, so each needs one. A long replacement also finds out so which
	// groups have lost its steps: after a call that may have used them, it could be too old for their leaders to tell.
	var empty []batch.Part
	for _, req := range r.requests() {
		if (req.Steps == 0 || !r.short) && !r.DryRun {
			empty = append(empty, batch.Part{Group: req.Header.Group})
		}
	}
	if err := r.send(ctx, empty); err != nil {
		return nil, err
	}
	r.await(ctx)
	defer r.stopAwaiting()

	requests := r.requests()
	replies := make([]*home.ReplaceReply, len(requests))
	err := sched.Each(r.cfg.Runtime, len(requests), len(requests), func(i int) (err error) {
		replies[i], err = route.Call(ctx, r.cfg.Router, requests[i].Header.Group, home.ReplaceMethod, requests[i])
		if r.groups[requests[i].Header.Group].lost && isStepsLost(err) {
			replies[i], err = &home.ReplaceReply{Lost: true}, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var positions []cluster.Position
	r.spans = nil
	for i, reply := range replies {
		if reply.Position != (cluster.Position{}) {
			positions = append(positions, reply.Position)
		}
		r.result.OldSeries, r.result.OldPoints = r.result.OldSeries+reply.Series, r.result.OldPoints+reply.Points
		r.result.OldSpared += reply.Spared
		switch at := &r.groups[requests[i].Header.Group]; {
		case reply.Changed:
			err = chart.ErrChanged
		case reply.Lost:
			r.spans, lost = append(r.spans, requests[i].Spans...), append(lost, at.parts...)
		default:
			r.result.TooOld += int64(at.tooOld)
		}
	}
	return lost, cmp.Or(r.cfg.Control.Cover(ctx, positions), err)
}

// requests returns one for each group that has spans. In each, those with the same times are neighbours.
func (r *replacement) requests() []*home.ReplaceRequest {
	slices.SortStableFunc(r.spans, func(a, b state.Replaced) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
	})
	requests := make([]*home.ReplaceRequest, len(r.groups))
	for _, span := range r.spans {
		group := r.homes.Of(span.Series.Device)
		if requests[group] == nil {
			requests[group] = &home.ReplaceRequest{
				Header: r.header(group), Steps: r.groups[group].steps, DryRun: r.DryRun, Seen: uint64(min(len(r.seen), 1)),
				Moves: r.Baton != 0 && r.UnchangedSince != "", Repeat: r.Repeat, Unchanged: r.SamePoints,
			}
			if int(group) < len(r.seen) {
				requests[group].Seen += r.seen[group]
			}
		}
		requests[group].Spans = append(requests[group].Spans, span)
	}
	requests = slices.DeleteFunc(requests, func(req *home.ReplaceRequest) bool { return req == nil })
	if r.ID != "" {
		for _, req := range requests {
			req.Once = receiptFor(r.ID, req.Spans)
		}
	}
	return requests
}

// receiptFor depends on the spans, since a group may have gained devices between two tries.
func receiptFor(id string, spans []state.Replaced) state.WriteID {
	hash := sha256.New()
	fmt.Fprintf(hash, "%q", id)
	for _, span := range spans {
		fmt.Fprintf(hash, "%q%q%d %d", span.Series.Name, span.Series.Device, span.First, span.Last)
	}
	sum := hash.Sum(nil)
	return state.WriteID{High: binary.LittleEndian.Uint64(sum), Low: binary.LittleEndian.Uint64(sum[8:])}
}
