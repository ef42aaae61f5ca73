package state

import (
	"slices"

	"github.com/shardline/shardline/internal/storage/head"
)

// EachUnsealed calls f, series by series, with the points that a seal job must put in files. They are valid
// until f returns. It holds no lock while f runs: an entry that drops points makes this job's own Seal stale.
func (s *State) EachUnsealed(job uint64, f func(Column) error) error {
	unsealed := head.WrittenBy(job)
	for id := uint32(0); ; id++ {
		s.mu.RLock()
		rest := s.index.from(id)
		for len(rest) > 0 && rest[0].head.Empty() {
			rest = rest[1:]
		}
		if len(rest) == 0 {
			s.mu.RUnlock()
			return nil
		}
		id = rest[0].id
		unsealed.Of(&rest[0].head)
		col := Column{Series: id, T: unsealed.T, V: unsealed.V}
		err := s.strings.inHeads.spell(&col, rest[0])
		s.mu.RUnlock()
		if err != nil {
			return err
		}
		if len(unsealed.T) == 0 {
			continue
		}
		if err := f(col); err != nil {
			return err
		}
	}
}

func (e *Seal) stale(s *State) bool {
	return !slices.Contains(s.jobs, e.Job) || max(s.LastSeal, s.LastBurial) > e.Job
}

// prepare finishes the plan, before readers are locked out.
func (e *Seal) prepare(s *State) {
	if e.stale(s) {
		return
	}
	if p := s.sealPlan.Load(); p == nil || p.job != e.Job {
		s.sealPlan.Store(newSealPlan(e.Job))
	}
	for s.PlanSeal() {
		s.progress.Add(1)
	}
}

func (e *Seal) apply(s *State, _ []byte) *Result {
	plan, stale := s.sealPlan.Load(), e.stale(s)
	s.closeJob(e.Job)
	if stale {
		return &Result{Stale: true}
	}
	// The files hold exactly the points of index e.Job, so they count from there.
	s.addFiles(e.Files, Lifetime{From: e.Job, Added: s.Applied, Sealed: s.Applied})
	s.LastSeal, s.SealedThrough = s.Applied, e.Job
	s.HeadPoints, s.HeadBytes, s.LatePoints = 0, s.strings.inHeads.bytes(), 0
	previous := new(head.Head)
	for r := range s.eachSeries {
		h := &r.head
		if h.LeadsRows() {
			s.dropRows(r.device, e.Job)
		}
		if h.Bare() {
			r.late = 0
			continue
		}
		s.heads.DropBefore(h, plan.takeCut(r.id))
		h.AdoptShape(previous)
		previous, r.late = h, 0
		s.HeadBytes += int64(len(h.Own()))
		h.EachOwnTimes(&s.t, func(t []int64) { s.countInHead(r, t) })
	}
	s.sortStrings()
	plan.arrivals.Sealed = s.Applied
	s.manifest.addArrivals(plan.arrivals)
	return &Result{}
}
