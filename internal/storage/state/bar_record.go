package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// A record takes up to barBytes. The erasures that are older than recentAge stay exact only within oldBarBytes.
	barBytes, oldBarBytes   = 2 << 20, 128 << 10
	recentAge               = time.Hour
	barredBytes, onsetBytes = 256, 64
	amongBytes, regionBytes = 192, 16

	// An age is first logged at firstLoggedAge, and is counted up to greatestAge.
	firstLoggedAge, greatestAge = time.Second, 30 * 24 * time.Hour
)

// barRecord is every erasure that may have named a point of the group's devices, in this group or in an earlier one.
// When it is full, the oldest merge into its one vague extent, which tells only that a point may have been named.
//
// It trusts no wall clock. The age that it has for an erasure is one that this has surely reached.
type barRecord []Barred

// SameClock reports whether two moments can be compared.
func (s Moment) SameClock(other Moment) bool { return s.Node == other.Node && s.Clock == other.Clock }

func (o *Onset) age(now time.Duration) time.Duration { return min(now-o.by, greatestAge) }

func (r barRecord) onsets(yield func(*Onset) bool) {
	for _, b := range r {
		for i := range b.Onsets {
			if !yield(&b.Onsets[i]) {
				return
			}
		}
	}
}

// meet dates erasures that have just been read from an entry or a checkpoint.
func (r barRecord) meet(now time.Duration) {
	for o := range r.onsets {
		o.by = now - time.Duration(o.AgeNanos)
	}
}

// since returns a copy: see State.BarredSince.
func (r barRecord) since(index uint64, at, now time.Duration) (barred barRecord) {
	for _, b := range r {
		var onsets []Onset
		for _, o := range b.Onsets {
			if age := o.age(now); o.Index >= index && now-age >= at {
				o.AgeNanos = int64(age)
				onsets = append(onsets, o)
			}
		}
		if onsets != nil {
			barred = append(barred, Barred{b.Extent, onsets})
		}
	}
	return barred
}

func (r barRecord) find(extent Extent) int {
	return slices.IndexFunc(r, func(b Barred) bool { return b.Extent.like(extent) })
}

// covers reports whether an erasure keeps out all the writes that another of its extent would.
func (o *Onset) covers(other Onset) bool {
	return o.Moment.SameClock(other.Moment) && o.Moment.Nanos >= other.Moment.Nanos && o.Among.sameHome(other.Among) &&
		o.From <= other.From && (o.Until == "" || other.Until != "" && o.Until >= other.Until) &&
		!slices.ContainsFunc(o.Except, func(v Visited) bool { return !slices.ContainsFunc(other.Except, v.same) })
}

func (o *Onset) hasReached(device string) bool {
	return o.From <= device && (o.Until == "" || device < o.Until) && (o.Among == nil || o.Among.has(device)) && !wasVisited(o.Except, device)
}

// Confine ties a group's own erasures to the devices that it had before a round, since another group may have come less far.
// Those that it knows only roughly may stand for a giver's too.
func Confine(barred []Barred, group cluster.GroupID, before cluster.Homes) {
	among := &Visited{Group: group, Homes: before}
	for _, b := range barred {
		for i, o := range b.Onsets {
			if o.Among == nil && o.Moment.Node != 0 && !b.Extent.vague() {
				b.Onsets[i].Among = among
			}
		}
	}
}

func (b *Barred) covering(o Onset) int {
	return slices.IndexFunc(b.Onsets, func(known Onset) bool { return known.covers(o) })
}

// Reaching returns the moments of the erasures that name a point of a part, and have reached its device. It has the
// zero Moment, which no clock can date, if the record no longer tells whether they do.
func (b *Barred) Reaching(part []byte) (moments []Moment) {
	if !b.Extent.Touches(part) { // which spares most parts a pass for each onset
		return nil
	}
	if !b.Extent.exact() {
		return []Moment{{}}
	}
	for _, o := range b.Onsets {
		if b.Extent.touchesAmong(part, &o) {
			moments = append(moments, o.Moment)
		}
	}
	return moments
}

func (r barRecord) has(b Barred) bool {
	at := r.find(b.Extent)
	if at < 0 || b.Extent.First < r[at].Extent.First || b.Extent.Last > r[at].Extent.Last {
		return false
	}
	return !slices.ContainsFunc(b.Onsets, func(o Onset) bool { return r[at].covering(o) < 0 })
}

// add takes the erasures of an entry.
func (r *barRecord) add(barred barRecord, now time.Duration) {
	barred.meet(now)
	for _, b := range barred {
		r.merge(b)
	}
	r.trim()
}

func (r *barRecord) merge(b Barred) {
	at := r.find(b.Extent)
	if at < 0 {
		at, *r = len(*r), append(*r, Barred{Extent: b.Extent})
	}
	into := &(*r)[at]
	into.Extent.First, into.Extent.Last = min(into.Extent.First, b.Extent.First), max(into.Extent.Last, b.Extent.Last)
	for _, o := range b.Onsets {
		into.note(o)
	}
}

// note keeps no onset that another covers.
func (b *Barred) note(o Onset) {
	if i := b.covering(o); i >= 0 {
		b.Onsets[i].Index = max(b.Onsets[i].Index, o.Index)
		return
	}
	for _, known := range b.Onsets {
		if o.covers(known) {
			o.Index = max(o.Index, known.Index)
		}
	}
	b.Onsets = append(slices.DeleteFunc(b.Onsets, o.covers), o)
}

func (b *Barred) bytes() int {
	bytes := barredBytes + len(b.Extent.Names)
	for _, o := range b.Onsets {
		bytes += onsetBytes + len(o.From) + len(o.Until)
		for _, v := range o.Except {
			bytes += amongBytes + len(v.Next)
			if p := v.Homes.Placed; p != nil {
				bytes += regionBytes * (len(p.Map.Regions) + len(p.Former.Regions))
			}
		}
		if o.Among != nil {
			bytes += amongBytes
		}
	}
	return bytes
}

func (b *Barred) loggedAge() time.Duration {
	age := greatestAge
	for _, o := range b.Onsets {
		age = min(age, time.Duration(o.AgeNanos))
	}
	return age
}

// dropOldClocks makes one of the onsets whose ages are no longer counted.
func (b *Barred) dropOldClocks() {
	isOld := func(o Onset) bool { return o.AgeNanos >= int64(greatestAge) && o.Moment != Moment{} }
	for i := slices.IndexFunc(b.Onsets, isOld); i >= 0; i = slices.IndexFunc(b.Onsets, isOld) {
		old := b.Onsets[i]
		old.Moment, old.Among, old.Except, b.Onsets = Moment{}, nil, nil, slices.Delete(b.Onsets, i, i+1)
		b.note(old)
	}
}

// trim goes only by what is logged, so that all replicas do the same.
func (r *barRecord) trim() {
	bytes := 0
	for i := range *r {
		(*r)[i].dropOldClocks()
		bytes += (*r)[i].bytes()
	}
	if bytes <= oldBarBytes {
		return
	}
	slices.SortStableFunc(*r, func(a, b Barred) int { return cmp.Compare(b.loggedAge(), a.loggedAge()) })
	n := 0
	for ; n < len(*r)-1 && (bytes > barBytes || bytes > oldBarBytes && (*r)[n].loggedAge() >= recentAge); n++ {
		bytes -= (*r)[n].bytes()
	}
	oldest := slices.Clone((*r)[:n])
	*r = slices.Delete(*r, 0, n)
	for _, b := range oldest {
		b.Extent.Names = nil
		for i := range b.Onsets {
			b.Onsets[i].From, b.Onsets[i].Until, b.Onsets[i].Among, b.Onsets[i].Except = "", "", nil, nil
		}
		r.merge(b)
	}
}

func (r barRecord) ages(now time.Duration, wanted func(*Onset) bool) (ages []Dating) {
	for o := range r.onsets {
		if wanted(o) {
			ages = append(ages, Dating{o.Moment, int64(o.age(now))})
		}
	}
	return ages
}

func (r barRecord) date(ages []Dating, now time.Duration) {
	byMoment := make(map[Moment]int64, len(ages))
	for _, d := range ages {
		byMoment[d.Moment] = max(byMoment[d.Moment], d.AgeNanos)
	}
	for o := range r.onsets {
		age := byMoment[o.Moment]
		o.by, o.AgeNanos = min(o.by, now-time.Duration(age)), max(o.AgeNanos, age)
	}
}
