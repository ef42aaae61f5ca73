package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// A series' results outlast it, so its record is kept by name when it leaves the index. Past a bound, the oldest such records
// are folded into the unnamed one, which holds for any series that is new to the group.

const (
	// leastForgotten is how many records are kept by name, unless the index has more series.
	leastForgotten = 16 << 10
	forgottenBytes = 192
	// meanForgottenName is the bytes that each of their names may have, so fewer are kept where labels are long.
	meanForgottenName = 256
	maxPolicies       = 8
)

func (f forgottenLoss) lost() retention.Lost {
	return retention.Lost{Series: f.Series, Spans: f.Spans, Undeleted: f.Undeleted, Sent: f.Sent, Erased: f.Erased, Value: f.Value}
}

func (f forgottenLoss) bytes() int64 {
	return int64(forgottenBytes + lostValueBytes(f.Value) + len(f.Series.Name) + len(f.Series.Device) + spanBytes*(len(f.Spans)+len(f.Undeleted)+len(f.Sent)+len(f.Erased)))
}

func nameBytesOf(s series.Series) int { return len(s.Name) + len(s.Device) }

func (f forgottenLoss) countsAt(index uint64) bool {
	return f.From <= index && (f.Until == 0 || index < f.Until)
}

// keepByName keeps no history, so an earlier index may see what a record has gained since.
func (all *losses) keepByName(lost retention.Lost, from uint64) {
	if known, has := all.forgotten[lost.Series]; has && known.Until == 0 {
		from = known.From
	}
	all.dropByName(lost.Series)
	if !lost.Empty() {
		all.enterByName(forgottenLoss{
			Series: lost.Series, Spans: lost.Spans, Undeleted: lost.Undeleted, Sent: lost.Sent, Erased: lost.Erased, Value: lost.Value, From: from,
		})
	}
}

func (all *losses) enterByName(known forgottenLoss) {
	if all.forgotten == nil {
		all.forgotten = map[series.Series]forgottenLoss{}
	}
	all.forgotten[known.Series] = known
	all.bytes, all.nameBytes = all.bytes+known.bytes(), all.nameBytes+nameBytesOf(known.Series)
}

func (all *losses) dropByName(name series.Series) {
	if known, has := all.forgotten[name]; has {
		all.bytes, all.nameBytes = all.bytes-known.bytes(), all.nameBytes-nameBytesOf(name)
		delete(all.forgotten, name)
	}
}

// lostUnindexed returns the record of a series that is not in the index.
func (s *State) lostUnindexed(name series.Series, index uint64) retention.Lost {
	if known, has := s.losses.forgotten[name]; has && known.countsAt(index) {
		return known.lost()
	}
	return retention.Lost{Series: name, Spans: s.unnamedLoss().of(name)}
}

// isBrought reports whether a device's series may come from a move or a restore, which then brings their records too.
func (s *State) isBrought(device series.Device) bool {
	return s.isArriving(device) || s.isRestoring()
}

func (s *State) isRestoring() bool {
	return slices.ContainsFunc(s.restoring, func(r Restoring) bool { return r.Open })
}

// recallLoss is for a series that enters the index.
func (s *State) recallLoss(r *record) {
	if !s.keepsLosses() {
		return
	}
	known, has := s.losses.forgotten[r.series()]
	s.losses.dropByName(r.series())
	switch {
	case has:
		s.losses.add(r.id, lossOf(known.From, known.lost()))
		if known.Until != 0 {
			s.losses.add(r.id, loss{index: known.Until})
		}
		s.doubtValues(r)
	case !s.isBrought(r.device.key):
		if spans := s.losses.unnamed.spans; len(spans) > 0 {
			s.losses.add(r.id, loss{index: s.Applied, spans: spans})
		}
	}
}

// lossIsSettled reports whether all readable indexes have one record of a series, so that it can be kept by name.
func (s *State) lossIsSettled(r *record) bool { return len(s.losses.byID.of(r.id)) <= 1 }

// outlive is for a series that leaves the index.
func (s *State) outlive(r *record) {
	if lost := s.lostNow(r); s.keepsLosses() && (len(lost.Undeleted)+len(lost.Sent)+len(lost.Erased) > 0 || !slices.Equal(lost.Spans, s.losses.unnamed.spans)) {
		s.losses.keepByName(lost, s.losses.at(r.id, math.MaxUint64).index)
	}
	s.losses.remove(r.id)
}

// boundForgotten leaves an eighth of the room free, so that it seldom sorts.
func (s *State) boundForgotten() {
	all, most := &s.losses, max(leastForgotten, len(s.index.series))
	room := meanForgottenName * most
	if len(all.forgotten) <= most && all.nameBytes <= room || s.Round != 0 || s.isRestoring() { // whose series may be yet to come
		return
	}
	oldestFirst := slices.SortedFunc(maps.Values(all.forgotten), func(a, b forgottenLoss) int {
		endOfA, _ := a.Spans.End()
		endOfB, _ := b.Spans.End()
		if (a.Value == nil) != (b.Value == nil) { // an alert may rest on one
			return cmp.Compare(lostValueBytes(a.Value), lostValueBytes(b.Value))
		}
		return cmp.Or(cmp.Compare(endOfA, endOfB), series.Compare(a.Series, b.Series))
	})
	var folded retention.Spans
	for _, known := range oldestFirst {
		if len(all.forgotten) <= most-most/8 && all.nameBytes <= room-room/8 {
			break
		}
		folded = append(folded, known.Spans...)
		all.dropByName(known.Series)
	}
	all.unnamed = all.unnamed.with(retention.Lost{Spans: folded}, false)
}

// unnamedLoss is what the group cannot tell by series. It never changes in place.
type unnamedLoss struct {
	spans    retention.Spans    // of the records that have been folded
	policies []retention.Policy // that held before there were records: see State.Unrecorded
}

// of is for a series of which the group knows nothing.
func (u unnamedLoss) of(name series.Series) retention.Spans { return u.spans.Union(u.unrecorded(name)) }

func (u unnamedLoss) unrecorded(name series.Series) (spans retention.Spans) {
	for _, p := range u.policies {
		spans = spans.Union(retention.Before(p.OpenFrom(p.Place(name, 0))))
	}
	return spans
}

func (u unnamedLoss) list() (all []retention.Lost) {
	if len(u.spans) > 0 {
		all = append(all, retention.Lost{Spans: u.spans})
	}
	for _, p := range u.policies {
		all = append(all, retention.Lost{Rules: p.Rules()})
	}
	return all
}

// with takes a mirror's word only for the spans.
func (u unnamedLoss) with(given retention.Lost, mirror bool) unnamedLoss {
	if mirror && len(given.Rules) == 0 {
		u.spans = nil
	}
	if len(given.Rules) > 0 {
		u = u.withPolicy(retention.NewPolicy(given.Rules, nil))
	}
	u.spans = u.spans.Union(given.Spans).Bounded(math.MaxInt64)
	return u
}

func (u unnamedLoss) withPolicy(p retention.Policy) unnamedLoss {
	at := slices.IndexFunc(u.policies, func(own retention.Policy) bool { return len(own) == len(p) && own.Common(p) == len(p) })
	switch {
	case at >= 0:
		later := u.policies[at].Rules()
		for i := range later {
			later[i].KeepFrom, later[i].ClosedNanos = max(later[i].OpenFrom(), p.OpenFrom(i)), 0
		}
		u.policies = slices.Clone(u.policies)
		u.policies[at] = retention.NewPolicy(later, p)
	case len(u.policies) < maxPolicies:
		u.policies = append(slices.Clip(u.policies), p)
	default:
		all := Rule{KeepFrom: math.MinInt64, Current: true}
		for _, one := range slices.Concat(p, u.policies[maxPolicies-1]) {
			all.KeepFrom = max(all.KeepFrom, one.OpenFrom())
		}
		u.policies = append(slices.Clone(u.policies[:maxPolicies-1]), retention.NewPolicy([]Rule{all}, nil))
	}
	return u
}

func (u unnamedLoss) equal(other unnamedLoss) bool {
	return slices.Equal(u.spans, other.spans) && slices.EqualFunc(u.policies, other.policies, func(a, b retention.Policy) bool {
		return slices.EqualFunc(a.Rules(), b.Rules(), func(x, y Rule) bool { return x.OpenFrom() == y.OpenFrom() })
	})
}
