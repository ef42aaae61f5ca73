package state

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/storage/head"
)

// seriesPerStep is how many series a long task takes with one hold of the lock: about a millisecond.
const seriesPerStep = 256

// sealPlan is the part of a Seal's work that takes long: a walk through all heads. No later entry can change the
// fragments that a job seals without making it stale. So each replica walks them while the leader builds the files,
// and the Seal holds up the group's log only for what is left. The plan is the same whenever its steps are taken.
type sealPlan struct {
	job  uint64
	only []string // as in Seal

	mu       locks.Mutex[sealPlan]
	arrivals *Arrivals
	cuts     []headCut // by series
	left     sealWalk
	done     bool
	cutter   *head.Cutter
	tallied  map[*device]bool
	tally    []byte
}

// headCut is where the fragments that came after the job begin.
type headCut struct {
	series uint32
	at     head.Place
}

func newSealPlan(job uint64, only []string) *sealPlan {
	return &sealPlan{job: job, only: only, left: sealWalk{only: only}, arrivals: &Arrivals{Job: job}, cutter: head.NewCutter(job), tallied: map[*device]bool{}}
}

// SealUnplanned reports whether PlanSeal has work.
func (s *State) SealUnplanned() bool {
	p := s.sealPlan.Load()
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.done
}

// PlanSeal does a little of what the open seal's entry would otherwise have to, and reports whether there is more.
func (s *State) PlanSeal() (more bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	p := s.sealPlan.Load()
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done {
		return false
	}
	for range seriesPerStep {
		r := p.left.next(&s.index)
		if p.done = r == nil; p.done {
			break
		}
		p.add(r)
	}
	if p.done {
		p.arrivals.Data = slices.Clone(p.arrivals.Data) // without spare room
	}
	return !p.done
}

// addTally lists a device at once, if all its points are in rows that share no times.
func (p *sealPlan) addTally(d *device) {
	rows := &d.roster.rows
	if rows.PlacesBy(p.job) == 0 || slices.ContainsFunc(d.series, func(r *record) bool { return r.head.OwnsBy(p.job) }) {
		return
	}
	if p.tally = rows.AppendTally(p.tally[:0], p.job); len(p.tally) > 0 {
		p.tallied[d] = true
		p.arrivals.Tallies = append(p.arrivals.Tallies, Tallied{slices.Clone(d.roster.ids[:rows.PlacesBy(p.job)]), slices.Clone(p.tally)})
	}
}

func (p *sealPlan) add(r *record) {
	if r.head.LeadsRows() {
		p.addTally(r.device)
	}
	if r.head.Joined() && p.tallied[r.device] || r.head.Empty() {
		return
	}
	at, novel := p.cutter.Cut(&r.head)
	p.cuts = append(buffers.Doubled(p.cuts), headCut{r.id, at})
	if novel {
		p.arrivals.Data = buffers.Doubled(p.arrivals.Data)
		list := arrivalList{Arrivals: p.arrivals, from: len(p.arrivals.Data), previous: p.job}
		if same := p.cutter.EachIndex(&r.head, list.add); !same {
			list.end(r.id)
		}
	}
}

// takeCut is called with rising series. One that had no points when it was walked has only later ones.
func (p *sealPlan) takeCut(series uint32) head.Place {
	for len(p.cuts) > 0 && p.cuts[0].series < series {
		p.cuts = p.cuts[1:]
	}
	if len(p.cuts) == 0 || p.cuts[0].series != series {
		return head.Place{}
	}
	return p.cuts[0].at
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

// end gives the list to a series, unless it is the same as the last, which then holds for this series too.
func (l *arrivalList) end(series uint32) {
	l.flush()
	before := uint32(0)
	if n := len(l.Ends); n > 1 {
		before = l.Ends[n-2]
	}
	if string(l.Data[before:l.from]) == string(l.Data[l.from:]) {
		l.Data = l.Data[:l.from]
		return
	}
	l.Series, l.Ends = append(l.Series, series), append(l.Ends, uint32(len(l.Data)))
}

// visible returns, for each of the series' points that the seal took, whether it had arrived by index.
func (a *Arrivals) visible(r *record, index, lastForget uint64) (mask []bool) {
	add := func(at uint64, count int) {
		for range count {
			mask = append(mask, at <= index)
		}
	}
	if tally, place := a.tallyOf(r, lastForget); tally != nil {
		head.EachTallied(tally, a.Job, place, add)
		return mask
	}
	i, own := slices.BinarySearch(a.Series, r.id)
	if !own {
		i--
	}
	data := a.Data[:a.Ends[i]]
	if i > 0 {
		data = data[a.Ends[i-1]:]
	}
	for at := a.Job; len(data) > 0; {
		change, n := binary.Varint(data)
		data, at = data[n:], at+uint64(change>>1)
		count := uint64(1)
		if change&1 == 1 {
			count, n = binary.Uvarint(data)
			data = data[n:]
		}
		add(at, int(count))
	}
	return mask
}

// tallyOf returns nil if the series has a list.
func (a *Arrivals) tallyOf(r *record, lastForget uint64) (tally []byte, place int) {
	first := r.device.series[0].id
	// It is the last of these, unless the device's first series has since been forgotten.
	for _, t := range slices.Backward(a.Tallies[:sort.Search(len(a.Tallies), func(i int) bool { return a.Tallies[i].Series[0] > first })]) {
		if place, found := slices.BinarySearch(t.Series, r.id); found {
			return t.Tally, place
		}
		if lastForget < a.Job {
			break
		}
	}
	return nil, 0
}
