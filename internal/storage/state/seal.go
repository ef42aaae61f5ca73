package state

import (
	"slices"

	"github.com/shardline/shardline/internal/storage/head"
)

// sealWalk goes through the series of a seal, by their IDs. The lock may be let go between its steps: a series that
// comes or goes meanwhile has none of the job's points.
type sealWalk struct {
	only []string // as in Seal
	ids  []uint32 // of those devices' series; nil before the first step
	from uint32
}

// next returns nil at the end.
func (w *sealWalk) next(x *index) *record {
	if len(w.only) == 0 {
		rest := x.from(w.from)
		if len(rest) == 0 {
			return nil
		}
		w.from = rest[0].id + 1
		return rest[0]
	}
	if w.ids == nil {
		w.ids = x.idsOn(w.only)
	}
	for len(w.ids) > 0 {
		r := x.byID(w.ids[0])
		if w.ids = w.ids[1:]; r != nil {
			return r
		}
	}
	return nil
}

// idsOn returns those of some devices' series, ascending, and never nil.
func (x *index) idsOn(devices []string) []uint32 {
	ids := []uint32{}
	for _, key := range devices {
		if d := x.devices[key]; d != nil {
			for _, r := range d.series {
				ids = append(ids, r.id)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// on returns the series of a Seal.Only.
func (x *index) on(devices []string) (records []*record) {
	if len(devices) == 0 {
		return x.series
	}
	for _, id := range x.idsOn(devices) {
		records = append(records, x.byID(id))
	}
	return records
}

// EachUnsealed calls f, series by series, with the points that a seal job must put in files. They are valid
// until f returns. only is as in Seal. It holds no lock while f runs: an entry that drops points makes this job's own Seal stale.
func (s *State) EachUnsealed(job uint64, only []string, f func(Column) error) error {
	unsealed, walk := head.WrittenBy(job), sealWalk{only: only}
	for {
		s.mu.RLock()
		r := walk.next(&s.index)
		for r != nil && r.head.Empty() {
			r = walk.next(&s.index)
		}
		if r == nil {
			s.mu.RUnlock()
			return nil
		}
		unsealed.Of(&r.head)
		col := Column{Series: r.id, T: unsealed.T, V: unsealed.V}
		err := s.strings.inHeads.spell(&col, r)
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
	if p := s.sealPlan.Load(); p == nil || p.job != e.Job || !slices.Equal(p.only, e.Only) {
		s.sealPlan.Store(newSealPlan(e.Job, e.Only))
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
	s.addTabulated(e.Files, e.Tables, Lifetime{From: e.Job, Added: s.Applied, Sealed: s.Applied})
	if s.LastSeal = s.Applied; len(e.Only) == 0 {
		s.SealedThrough = e.Job
		s.HeadPoints, s.HeadBytes, s.LatePoints, s.late = 0, s.strings.inHeads.bytes(), 0, nil
		s.dense = denseHeads{}
	} else {
		s.uncount(e.Only)
	}
	previous, last := new(head.Head), (*device)(nil)
	for r := range s.eachOf(s.index.on(e.Only)) {
		h := &r.head
		if r.device != last {
			last, r.device.unsealed = r.device, 0
		}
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
	plan.arrivals.Sealed, plan.arrivals.Only = s.Applied, e.Only
	s.manifest.addArrivals(plan.arrivals)
	return &Result{}
}

// uncount takes the points of some devices out of the head's counters.
func (s *State) uncount(devices []string) {
	for _, key := range devices {
		d := s.index.devices[key]
		if d == nil {
			continue
		}
		s.LatePoints = max(0, s.LatePoints-s.late[d])
		delete(s.late, d)
		s.dense.forget(d)
		if d.roster != nil {
			s.HeadPoints -= int64(d.roster.rows.Points())
			s.HeadBytes -= int64(d.roster.rows.Bytes())
		}
		for _, r := range d.series {
			s.HeadBytes -= int64(len(r.head.Own()))
			r.head.EachOwnTimes(&s.t, func(t []int64) { s.HeadPoints -= int64(len(t)) })
		}
	}
}

func (s *State) noteLate(d *device, points int) {
	if points == 0 {
		return
	}
	if s.late == nil {
		s.late = map[*device]int64{}
	}
	s.LatePoints, s.late[d] = s.LatePoints+int64(points), s.late[d]+int64(points)
}

// LateDevices returns a Seal.Only for those with late points, or nil if all had better be sealed.
func (s *State) LateDevices() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.fewDevices(s.late, s.LatePoints)
}
