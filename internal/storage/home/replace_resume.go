package home

import (
	"context"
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

// askAboutStrays does not block. A young job is left alone, as a former leader's answer may still be on its way to the
// gateway. A silent gateway has its time from each leader, until the cluster gives it up.
func (r *replica) askAboutStrays(ctx context.Context) {
	jobs, topology := r.strayJobs(), r.svc.Control.Topology()
	var old uint64
	if len(jobs) > 0 {
		old = r.loggedBefore(askGatewayEvery)
	}
	for _, q := range r.staging.noteStrays(jobs, old, r.svc.Runtime.Now()) {
		if q.early && topology.Node(q.gateway).Gone() && int(q.gateway) <= len(topology.Nodes) {
			r.staging.forsake(q.jobs)
			continue
		}
		r.svc.Runtime.Go(func() {
			if err := r.resumeSteps(ctx, q.gateway); err == nil || !q.early { // one that does not answer by then has gone
				r.staging.forsake(q.jobs)
			}
		})
	}
}

// strayQuestion is for the gateway of some stray jobs.
type strayQuestion struct {
	gateway cluster.NodeID
	early   bool // the leader has only just found them, but they are old
	jobs    []uint64
}

// noteStrays returns the questions that are due. The jobs up to old began over askGatewayEvery ago.
func (s *staging) noteStrays(jobs []state.LastingJob, old uint64, now time.Duration) (due []strayQuestion) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.strays
	if s.strays = nil; len(jobs) == 0 {
		return nil
	}
	s.strays = map[uint64]time.Duration{}
	ask := func(stray state.LastingJob, early bool) {
		gateway := cluster.NodeID(stray.Runner)
		at := slices.IndexFunc(due, func(q strayQuestion) bool { return q.gateway == gateway && q.early == early })
		if at < 0 {
			at, due = len(due), append(due, strayQuestion{gateway: gateway, early: early})
		}
		due[at].jobs = append(due[at].jobs, stray.Job)
	}
	for _, stray := range jobs {
		at, known := before[stray.Job]
		switch {
		case !known:
			if at = now + askGatewayEvery; stray.Job <= old {
				ask(stray, true)
			}
		case at != forsaken && now >= at:
			at = now + 2*askGatewayEvery
			ask(stray, false)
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
