package state

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/series"
)

// vacant reports whether no readable index has a point of the series. A run stays for as long as a snapshot or a
// pin needs its file. Like leaving, it knows nothing of shelved runs.
func (r *record) vacant() bool {
	return r.head.Empty() && len(r.tombstones) == 0 && !r.hasRun(math.MinInt64, math.MaxInt64, func(run) bool { return true })
}

// leaving reports whether the series will be vacant once its expired and erased points and replaced files have gone.
func (r *record) leaving() bool { return !r.mayShow(everyFile) }

// mayShow reports whether the head, or one of some live slices that is not shelved, may have a point of the series.
func (r *record) mayShow(among func(*file) bool) bool {
	return r.head.HasFrom(r.keepFrom) ||
		r.hasRun(r.keepFrom, math.MaxInt64, func(run run) bool {
			return run.file.live() && among(run.file) && r.shows(run, r.keepFrom, math.MaxInt64, math.MaxUint64)
		})
}

// claim keeps a job's series off the list of vacant ones. If one is removed all the same, the job is stale.
func (s *State) claim(job uint64, ids []uint32) {
	if len(ids) > 0 {
		s.claims[job] = slices.Sorted(slices.Values(ids))
	}
}

func (s *State) claimed(id uint32) bool {
	for _, ids := range s.claims {
		if _, found := slices.BinarySearch(ids, id); found {
			return true
		}
	}
	return false
}

// Vacancies returns the series that may be vacant, for PlanForget, and how many will follow them without a write.
func (s *State) Vacancies() (vacant []uint32, leaving int) {
	for id, more := uint32(0), true; more; {
		s.mu.RLock()
		s.workMu.Lock()
		rest := s.index.from(id)
		more = len(rest) > seriesPerPause
		for _, r := range rest[:min(len(rest), seriesPerPause)] {
			id = r.id + 1
			if !r.leaving() || s.claimed(r.id) || s.maySpare(r) {
				continue
			}
			switch known := s.manifest.dormant[r.id]; {
			case known.file == nil || known.file.shelf == nil:
				delete(s.manifest.dormant, r.id)
				if r.vacant() && !s.sparings.everHas(r.id) && s.lossIsSettled(r) && !s.isMarked(r.device) {
					vacant = append(vacant, r.id)
				} else {
					leaving++
				}
			case !known.file.live() || !r.shows(known, r.keepFrom, math.MaxInt64, math.MaxUint64):
				leaving++
			}
		}
		s.workMu.Unlock()
		s.mu.RUnlock()
	}
	return vacant, leaving
}

// PlanForget returns the entry for those of some series that no manifest has. The IDs ascend. It remembers a run of
// each of the others, so that a series which is no longer written costs one search.
func (s *State) PlanForget(ids []uint32) (*Forget, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var all seekers
	for _, id := range ids {
		if r := s.index.byID(id); r != nil {
			all = append(all, seeker{record: r, first: math.MinInt64})
		}
	}
	entry, rd := &Forget{Checked: s.Applied}, s.newReading(s.Applied, new(Selection))
	files := slices.Collect(s.manifest.shelvedIn(math.MinInt64, math.MaxInt64))
	rd.open(files, func(f *file) bool { return all.want(f, math.MaxInt64) }, func(t table) {
		s.workMu.Lock()
		defer s.workMu.Unlock()
		all.each(t, func(k *seeker, run run) { k.done, s.manifest.dormant[k.id] = true, run })
	})
	for _, k := range all {
		if !k.done {
			entry.Series = append(entry.Series, k.id)
		}
	}
	return entry, rd.err
}

func (f *Forget) apply(s *State, _ []byte) *Result {
	gone := map[*record]bool{}
	for _, id := range f.Series {
		if r := s.index.byID(id); r != nil && r.vacant() && !s.sparings.everHas(id) && s.lossIsSettled(r) && !s.isMarked(r.device) &&
			(r.device.shelved == noSpan || f.Checked >= s.LastShelve) {
			s.outlive(r)
			s.sparings.remove(id)
			gone[r] = true
			s.dissolveRows(r.device)
		}
	}
	if len(gone) > 0 {
		s.index.remove(gone)
		s.boundForgotten()
		s.LastForget = s.Applied
	}
	return &Result{}
}

// namesForgotten reports whether a part has the ID of a series that was removed after the leader had put it there.
func (s *State) namesForgotten(part []byte) bool {
	reader := batch.Reader{SkipValues: true}
	for reader.Reset(part); reader.Next() && reader.Numbered; {
		if s.index.byID(reader.Series) == nil {
			return true
		}
	}
	return false
}

// remove takes out series, and the names, devices and labels that only they had. Their devices' rows must have been dissolved.
func (x *index) remove(gone map[*record]bool) {
	without := func(records []*record) []*record {
		return slices.Clone(slices.DeleteFunc(slices.Clone(records), func(r *record) bool { return gone[r] }))
	}
	names, devices := map[string]bool{}, map[*device]bool{}
	for r := range gone {
		names[r.name], devices[r.device] = true, true
	}
	x.series = without(x.series)
	x.bytes -= seriesBytes * int64(len(gone))
	for name := range names {
		x.byName[name] = namesakes{without(x.byName[name].series), x.byName[name].number}
		if len(x.byName[name].series) == 0 {
			delete(x.byName, name)
			x.bytes -= nameCost(len(name))
		}
	}
	before := len(x.devices)
	for d := range devices {
		d.series = without(d.series)
		x.enrol(d, 0)
		if len(d.series) == 0 {
			delete(x.devices, d.key)
			x.bytes -= deviceCost(len(d.key), 0)
		}
	}
	if len(x.devices) < before {
		x.dropEmptyDevices()
	}
}

// dropEmptyDevices leaves no pointer to a device without series.
func (x *index) dropEmptyDevices() {
	devices := make(map[series.Device]*device, len(x.devices)) // a map never shrinks
	for key, d := range x.devices {
		devices[key] = d
		d.next.Store(nil)
	}
	var postings []posting
	byLabel := map[uint32]postingList{}
	for hash, list := range x.byLabel {
		var kept postingList
		for ; list.count > 0; list.count-- {
			p := x.postings[list.last]
			if len(p.device.series) > 0 {
				postings = append(postings, posting{p.device, kept.last})
				kept = postingList{uint32(len(postings) - 1), kept.count + 1}
			}
			list.last = p.previous
		}
		if kept.count > 0 {
			byLabel[hash] = kept
		}
	}
	x.bytes -= postingBytes*int64(len(x.postings)-len(postings)) + labelBytes*int64(len(x.byLabel)-len(byLabel))
	x.devices, x.postings, x.byLabel = devices, postings, byLabel
}

// gaps returns the IDs that have been used and are gone.
func (x *index) gaps() (gaps []idGap) {
	next := uint32(0)
	upTo := func(id uint32) {
		if id > next {
			gaps = append(gaps, idGap{next, id - next})
		}
		next = id + 1
	}
	for _, r := range x.series {
		upTo(r.id)
	}
	upTo(x.nextID)
	return gaps
}

// skipGap passes over the first of the gaps if it begins at the next ID, and returns those that are left.
func (x *index) skipGap(gaps []idGap) []idGap {
	if len(gaps) == 0 || gaps[0].First != x.nextID || gaps[0].Count > maxID-min(x.nextID, maxID) {
		return gaps
	}
	x.nextID += gaps[0].Count
	return gaps[1:]
}

func (x *index) hasAll(run *manifest.RunInfo) bool {
	rest := x.from(run.Series)
	return int(run.More) < len(rest) && rest[run.More].id == run.Series+run.More
}
