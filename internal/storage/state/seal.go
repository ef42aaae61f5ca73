package state

import (
	"encoding/binary"
	"math"
	"slices"
)

// EachUnsealed calls f, series by series, with the points that a seal job must put in files. They are valid
// until f returns. It holds no lock while f runs: an entry that drops points makes this job's own Seal stale.
func (s *State) EachUnsealed(job uint64, f func(Column) error) error {
	unsealed := writtenBy(job)
	for id := uint32(0); ; id++ {
		s.mu.RLock()
		rest := s.index.from(id)
		for len(rest) > 0 && rest[0].head.empty() {
			rest = rest[1:]
		}
		if len(rest) == 0 {
			s.mu.RUnlock()
			return nil
		}
		id = rest[0].id
		unsealed.of(&rest[0].head)
		s.mu.RUnlock()
		if len(unsealed.t) == 0 {
			continue
		}
		if err := f(Column{id, unsealed.t, unsealed.v}); err != nil {
			return err
		}
	}
}

// sealPlan is the part of a Seal's work that takes long, and so is done before readers are locked out.
type sealPlan struct {
	arrivals *Arrivals
	kept     []walkState // for each series, where the fragments that came after the job begin
}

func (e *Seal) stale(s *State) bool {
	return !slices.Contains(s.jobs, e.Job) || max(s.LastSeal, s.LastBurial) > e.Job
}

func (e *Seal) prepare(s *State) {
	if e.stale(s) {
		return
	}
	plan := sealPlan{&Arrivals{Job: e.Job}, make([]walkState, len(s.index.series))}
	var (
		sealed = writtenBy(e.Job)
		shape  uint64 // of the last head that was walked
		end    walkState
		known  layout
	)
	sealed.indexed = true
	for i, r := range s.index.series {
		if r.head.empty() {
			continue
		}
		if r.head.shape == shape {
			plan.kept[i] = walkState{known.endIn(&r.head), end.index, end.latest}
			continue
		}
		shape, end = r.head.shape, walkState{}
		known.reset()
		w, late := r.head.walk(math.MinInt64, math.MaxInt64), false
		list := arrivalList{Arrivals: plan.arrivals, from: len(plan.arrivals.Data), previous: e.Job}
		for w.next() && w.index <= e.Job {
			end, late = w.walkState, late || w.late
			known.note(&w)
			list.add(w.index, w.times.N)
		}
		if late {
			list.clear()
			for _, index := range sealed.of(&r.head).index {
				list.add(index, 1)
			}
		}
		if end.at > 0 {
			list.end(r.id)
		}
		plan.kept[i] = end
	}
	plan.arrivals.Data = slices.Clone(plan.arrivals.Data) // without spare room
	s.sealPlan = plan
}

func (e *Seal) apply(s *State, _ []byte) *Result {
	plan, stale := s.sealPlan, e.stale(s)
	s.sealPlan = sealPlan{}
	s.closeJob(e.Job)
	if stale {
		return &Result{Stale: true}
	}
	// The files hold exactly the points of index e.Job, so they count from there.
	s.addFiles(e.Files, Lifetime{From: e.Job, Added: s.Applied, Sealed: s.Applied})
	s.LastSeal, s.SealedThrough = s.Applied, e.Job
	s.HeadPoints, s.HeadBytes, s.LatePoints = 0, 0, 0
	previous := new(head)
	for i, r := range s.index.series {
		h := &r.head
		w := h.walk(math.MinInt64, math.MaxInt64)
		w.walkState = plan.kept[i]
		s.heads.rewrite(h, w, 1, 0)
		h.adoptShape(previous)
		previous, r.late = h, 0
		s.HeadBytes += int64(len(h.data))
		for w = h.walk(math.MinInt64, math.MaxInt64); w.next(); {
			s.t = w.times.Append(s.t[:0])
			s.countInHead(r, s.t)
		}
	}
	plan.arrivals.Sealed = s.Applied
	s.manifest.addArrivals(plan.arrivals)
	return &Result{}
}

// arrivalList records the indexes of a series' points, in time order, as pairs of varints: the change of index,
// doubled and plus one if a count follows; and how many points in a row share the index.
type arrivalList struct {
	*Arrivals
	from            int // in Data
	previous, index uint64
	count           int // of index, not yet written
}

func (l *arrivalList) add(index uint64, count int) {
	if index != l.index {
		l.flush()
	}
	l.index, l.count = index, l.count+count
}

func (l *arrivalList) flush() {
	switch change := int64(l.index - l.previous); l.count {
	case 0:
		return
	case 1:
		l.Data = binary.AppendVarint(l.Data, change<<1)
	default:
		l.Data = binary.AppendUvarint(binary.AppendVarint(l.Data, change<<1|1), uint64(l.count))
	}
	l.previous, l.count = l.index, 0
}

func (l *arrivalList) clear() { l.Data, l.previous, l.count = l.Data[:l.from], l.Job, 0 }

func (l *arrivalList) end(series uint32) {
	l.flush()
	l.Series, l.Ends = append(l.Series, series), append(l.Ends, uint32(len(l.Data)))
}

// visible returns, for each of the series' points that the seal took, whether it had arrived by index.
func (a *Arrivals) visible(series uint32, index uint64) []bool {
	i, own := slices.BinarySearch(a.Series, series)
	if !own {
		i--
	}
	data := a.Data[:a.Ends[i]]
	if i > 0 {
		data = data[a.Ends[i-1]:]
	}
	var mask []bool
	for at := a.Job; len(data) > 0; {
		change, n := binary.Varint(data)
		data, at = data[n:], at+uint64(change>>1)
		count := uint64(1)
		if change&1 == 1 {
			count, n = binary.Uvarint(data)
			data = data[n:]
		}
		for range count {
			mask = append(mask, at <= index)
		}
	}
	return mask
}
