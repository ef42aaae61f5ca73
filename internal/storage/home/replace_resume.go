package home

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

// From cluster.Version6 on, a step's job outlasts its term, and names its gateway. That keeps the step's list of files,
// so a later leader asks it for the steps that it does not know. A job that neither of them knows is closed.

// forsaken is the time of a stray job that is to be closed.
const forsaken time.Duration = -1

// resumeSteps takes over the open steps that a gateway has had built.
func (r *replica) resumeSteps(ctx context.Context, gateway cluster.NodeID) error {
	ctx, cancel := r.svc.Runtime.WithTimeout(ctx, askGatewayEvery)
	defer cancel()
	built, err := StepsMethod.Call(ctx, r.svc.Router.AnyPath(r.group), gateway, &repair.Group{ID: r.group})
	if err != nil {
		return err
	}
	now, open := r.svc.Runtime.Now(), r.state.OpenJobs()
	for _, step := range built.Steps {
		if _, isOpen := slices.BinarySearch(open, step.Job); isOpen {
			r.staging.resume(&stagedStep{Step: step, gateway: gateway, until: now + StagedLife, resumed: true}, func() func() { return r.resumeJob(step.Job, step.Files) })
		}
	}
	return nil
}

// resume puts a step in the place of any other try of it, unless it is known. begin returns its end.
func (s *staging) resume(step *stagedStep, begin func() func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := slices.IndexFunc(s.steps, step.isTwin); at >= 0 {
		if s.steps[at].Job == step.Job {
			return
		}
		s.steps[at].end()
		s.steps = slices.Delete(s.steps, at, at+1)
	}
	step.end, s.steps = begin(), append(s.steps, step)
}

// askAboutStrays does not block. It waits before it asks, as a former leader's answer may still be on its way to the gateway.
func (r *replica) askAboutStrays(ctx context.Context) {
	due := r.staging.noteStrays(r.strayJobs(), r.svc.Runtime.Now())
	for _, gateway := range slices.Sorted(maps.Keys(due)) {
		r.svc.Runtime.Go(func() {
			_ = r.resumeSteps(ctx, gateway) // one that does not answer has gone
			r.staging.forsake(due[gateway])
		})
	}
}

// noteStrays returns those of the stray jobs that are to be asked about now, by their gateways.
func (s *staging) noteStrays(jobs []state.LastingJob, now time.Duration) (due map[cluster.NodeID][]uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.strays
	if s.strays = nil; len(jobs) == 0 {
		return nil
	}
	s.strays, due = map[uint64]time.Duration{}, map[cluster.NodeID][]uint64{}
	for _, stray := range jobs {
		at := cmp.Or(before[stray.Job], now+askGatewayEvery)
		if gateway := cluster.NodeID(stray.Runner); at != forsaken && now >= at {
			at, due[gateway] = now+2*askGatewayEvery, append(due[gateway], stray.Job)
		}
		s.strays[stray.Job] = at
	}
	return due
}

// forsake has those of some jobs closed that are stray.
func (s *staging) forsake(jobs []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, job := range jobs {
		s.forsakeLocked(job)
	}
}

func (s *staging) forsakeLocked(job uint64) {
	if s.strays == nil {
		s.strays = map[uint64]time.Duration{}
	}
	s.strays[job] = forsaken
}

func (s *staging) isForsaken(job uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.strays[job] == forsaken
}

// handOver leaves all steps to another leader.
func (s *staging) handOver() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, step := range s.steps {
		step.end()
	}
	s.steps, s.strays = nil, nil
}

// inherits reports whether steps of an earlier leader may be open. The replica may not know which series they have defined.
func (s *staging) inherits() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.strays) > 0 || slices.ContainsFunc(s.steps, func(step *stagedStep) bool { return step.resumed })
}
