package home

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// A replacement may be too long for any node's memory, so it comes in steps. The leader builds the files of each as a job,
// and keeps that open until one entry adds them all. A later leader can resume them. If the jobs are closed, their
// files are dead like those of any unfinished job, nothing has been erased, and the sender begins again.

const (
	// StagedLife is how long steps are kept after their replacement's last call.
	StagedLife = 2 * time.Minute
	// askGatewayEvery is how often a leader makes sure that a quiet replacement goes on.
	askGatewayEvery = 15 * time.Second
	// maxStagedBytes bounds the lists of files in one entry.
	maxStagedBytes = 16 << 20
)

// ErrStepsLost ends a replacement that must begin again.
var ErrStepsLost = cluster.Errorf(cluster.Overloaded, "a group changed its leader, its devices or too many of its holders during the replacement, or waited too long for the rest: send it again")

// stagedStep is a step that this leader keeps open.
type stagedStep struct {
	Step
	gateway      cluster.NodeID
	until, asked time.Duration
	resumed      bool   // an earlier leader began it
	end          func() // lets the job be abandoned
}

func (s *stagedStep) isTwin(other *stagedStep) bool {
	return other.Of == s.Of && other.Number == s.Number
}

// staging is a leader's steps.
type staging struct {
	mu     locks.Mutex[staging]
	steps  []*stagedStep
	strays map[uint64]time.Duration // the lasting jobs that are none of those, and when their gateways are asked
}

// keep returns the first try of a step, and ends any other.
func (s *staging) keep(step *stagedStep) *Step {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := slices.IndexFunc(s.steps, step.isTwin); at >= 0 {
		step.end()
		return &s.steps[at].Step
	}
	s.steps = append(s.steps, step)
	return &step.Step
}

// renew returns an entry with the files of a replacement's first steps, or nil if one is missing.
func (s *staging) renew(id state.WriteID, steps int, until time.Duration) *state.Replace {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := new(state.Replace)
	for _, step := range s.steps {
		if step.Of == id && step.Number < steps {
			step.until, entry.Jobs = until, append(entry.Jobs, step.Job)
			entry.Files, entry.Integers = append(entry.Files, step.Files...), append(entry.Integers, step.Integers...)
			entry.Spared, entry.Lost = append(entry.Spared, step.Spared...), append(entry.Lost, step.Lost...)
		}
	}
	if len(entry.Jobs) < steps {
		return nil
	}
	slices.Sort(entry.Integers)
	entry.Integers = slices.Compact(entry.Integers)
	return entry
}

// drop ends the steps of a replacement, and any that have not been renewed in time.
func (s *staging) drop(id state.WriteID, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.steps = slices.DeleteFunc(s.steps, func(step *stagedStep) bool {
		over := step.Of == id || step.until < now
		if over {
			step.end()
			s.forsakeLocked(step.Job)
		}
		return over
	})
}

// quiet returns the first step of each replacement of which nothing has been heard lately.
func (s *staging) quiet(now time.Duration) (firsts []*stagedStep) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, step := range s.steps {
		if step.Number == 0 && now > max(step.until-StagedLife, step.asked)+askGatewayEvery {
			step.asked, firsts = now, append(firsts, step)
		}
	}
	return firsts
}

// dropOrphanedSteps does not block. A node that has started is not ready until their jobs have ended.
func (r *replica) dropOrphanedSteps(ctx context.Context) {
	rt := r.svc.Runtime
	if status := r.svc.Host.Status(r.group); status.Leading {
		r.askAboutStrays(ctx)
	} else if status.Leader != 0 && status.Leader != r.svc.Net.Self() {
		r.staging.handOver()
	}
	r.staging.drop(state.WriteID{}, rt.Now())
	for _, step := range r.staging.quiet(rt.Now()) {
		rt.Go(func() {
			ctx, cancel := rt.WithTimeout(ctx, askGatewayEvery)
			defer cancel()
			if _, err := AwaitedMethod.Call(ctx, r.svc.Router.AnyPath(r.group), step.gateway, &step.Of); err != nil {
				r.staging.drop(step.Of, rt.Now())
			}
		})
	}
}

// stagedEntry fails unless the group can still add the files of a replacement's first steps.
func (r *replica) stagedEntry(ctx context.Context, header *WriteHeader, steps int) (*state.Replace, error) {
	id, now := header.ID, r.svc.Runtime.Now()
	entry := r.staging.renew(id, steps, now+StagedLife)
	if (entry == nil || !r.state.KeepsStaged(entry)) && len(r.state.LastingJobs()) > 0 {
		if err := r.resumeSteps(ctx, header.Gateway); err != nil {
			return nil, err
		}
		entry = r.staging.renew(id, steps, now+StagedLife)
	}
	_, err := r.svc.leader(r.group)
	switch {
	case err != nil: // it may have handed the steps over
		return nil, err
	case entry == nil || !r.state.KeepsStaged(entry):
		err = ErrStepsLost
	case entry.Msgsize() > maxStagedBytes:
		err = cluster.Errorf(cluster.BadRequest, "the points lie in too many slices for one replacement: send fewer series, or a shorter time")
	default:
		return entry, nil
	}
	r.staging.drop(id, now)
	return nil, err
}

func (s *Service) serveStage(ctx context.Context, req *StageRequest) (*StageReply, error) {
	r, err := s.leader(req.Header.Group)
	if err == nil {
		_, err = r.stagedEntry(ctx, &req.Header, req.Step)
	}
	if err != nil {
		return nil, err
	}
	step, tooOld := &stagedStep{Step: Step{Of: req.Header.ID, Number: req.Step}, gateway: req.Header.Gateway}, 0
	if len(req.Part) == 0 {
		_, err = r.openStep(ctx, step, new(state.Begin))
	} else {
		tooOld, err = r.stagePart(ctx, step, req)
	}
	if errors.Is(err, ErrStepsLost) { // the next call says so
		return new(StageReply), nil
	} else if err != nil {
		return nil, err
	}
	step.until = s.Runtime.Now() + StagedLife
	built := r.staging.keep(step)
	// Another leader may have closed the job while it was built.
	if _, err := r.stagedEntry(ctx, &req.Header, step.Number+1); cluster.Is(err, cluster.BadRequest) || cluster.Is(err, cluster.NotLeader) {
		return nil, err
	}
	return &StageReply{TooOld: tooOld, Built: built}, nil
}

// openStep returns the IDs of the series that it defines.
func (r *replica) openStep(ctx context.Context, step *stagedStep, begin *state.Begin) (ids []uint32, err error) {
	begin.Runner = step.gateway
	step.Job, ids, step.end, err = r.openJob(ctx, begin)
	return ids, err
}

func (r *replica) stagePart(ctx context.Context, step *stagedStep, req *StageRequest) (tooOld int, _ error) {
	if err := r.admitToDisks(ctx, req.Header.Results, space.Tight); err != nil {
		return 0, err
	}
	if _, err := r.checkHome(ctx, &req.Header, req.Part); err != nil {
		return 0, err
	}
	if req.Header.Points >= stallPoints {
		r.svc.Host.Brace()
	}
	begin := beginBulk(req.Part, r.svc.currentLayout().SliceNanos, math.MaxInt)
	ids, err := r.beginStep(ctx, step, begin, req)
	if err != nil {
		return 0, err
	}
	if tooOld, err = r.buildStep(ctx, step, begin.Present, req.Part, ids, r.useOf(req.Header.Results)); err != nil {
		step.end()
	}
	return tooOld, err
}

// beginStep opens the step's job, if the group has the memory for its series and windows.
func (r *replica) beginStep(ctx context.Context, step *stagedStep, begin *state.Begin, req *StageRequest) (ids []uint32, _ error) {
	part := req.Part
	lookups, err := r.state.Describe(part)
	if err != nil {
		return nil, err
	}
	room, err := r.findRoom(ctx, req.Header.Results, part, lookups)
	if err != nil {
		return nil, err
	}
	defer r.arriving.release(room)
	if err := r.passingShortage(part, room); err != nil {
		return nil, err
	}
	if !r.state.Fits(begin.Define, &state.Write{MaxSeries: room.maxSeries}) {
		return nil, cluster.Errorf(cluster.BadRequest, "the index of group %d has no room for the new series", r.group)
	}
	far := r.spreadOf(part, lookups)
	if err := r.waitFor(ctx, func() error { return r.checkBacklog(far) }); err != nil {
		return nil, err
	}
	return r.openStep(ctx, step, begin)
}

func (r *replica) buildStep(ctx context.Context, step *stagedStep, present int64, part []byte, ids []uint32, use space.Use) (tooOld int, _ error) {
	if err := r.svc.building.Acquire(ctx, r.svc.Runtime); err != nil {
		return 0, err
	}
	defer r.svc.building.Release()
	defer r.svc.upkeep.NoteLoad()
	staged, err := r.state.Stage(part, ids)
	if err == nil {
		err = r.checkTooOld(ctx, part, staged.TooOld)
	}
	if err == nil && r.svc.Control.Topology().Has(cluster.Version7) {
		err = r.leaveOut(step, part, staged.TooOld)
	}
	if err != nil {
		return 0, err
	}
	add, finish := r.newFiles(ctx, step.Job, present, use)
	for _, col := range staged.Columns {
		if err := add(col); err != nil {
			return 0, err
		}
	}
	step.Integers = staged.Integers
	step.Files, err = finish()
	return len(staged.TooOld), err
}

// leaveOut gives a step what stands for those of its points that are too old.
func (r *replica) leaveOut(step *stagedStep, part []byte, tooOld []uint32) error {
	left, err := state.LeftOut(part, tooOld)
	if err != nil {
		return err
	}
	if step.Spared = left.Values; r.svc.Control.Topology().Has(cluster.Version8) {
		step.Lost = left.Lost
	}
	return nil
}
