package state

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// LostSelection picks the records of lost spans in a span of time. With neither Selectors nor Exact, it picks all.
type LostSelection struct {
	Selectors   []selector.Selector // they also bring the Unnamed records
	Exact       []series.Series     // in their place; a field stands for its text and its stale markers too
	Devices     []series.Device     // sorted; if not empty, only these count
	First, Last int64               // inclusive
	Generation  uint64              // as in Selection
	Clock       int64               // if not zero, the points that will have expired by that time count too
	// Lenient takes the bounds of a run for its points if its slice cannot be read.
	Lenient bool
	// Local, with Lenient, does not try the slices that are offloaded.
	Local bool
	// AllSent has all the points of a series count as sent.
	AllSent bool
}

// Loss is what a state knows of a series' lost spans at one index.
type Loss struct {
	Lost retention.Lost
	// Slices or the head may have more expired points of the series with that ID in Unread, unless that is empty.
	ID     uint32
	Unread retention.Spans
}

// Losses returns those that are not empty, at an index which the replica has applied. The series of the index come first, by ID.
func (s *State) Losses(index uint64, sel *LostSelection) ([]Loss, error) {
	all, err := s.gatherLosses(index, sel)
	all = slices.DeleteFunc(all, func(l Loss) bool {
		picks := func(one selector.Selector) bool { return one.Matches(l.Lost.Series) }
		return len(sel.Selectors) > 0 && !l.Lost.Unnamed() && !slices.ContainsFunc(sel.Selectors, picks)
	})
	return all, err
}

// gatherLosses leaves the selectors to its caller, as none may run under the lock.
func (s *State) gatherLosses(index uint64, sel *LostSelection) (all []Loss, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.readable(index, index+1) {
		return nil, cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
	}
	rd := s.newReading(index, &Selection{Selectors: []selector.Selector{nil}, First: sel.First, Last: sel.Last, Generation: sel.Generation, Clock: sel.Clock})
	if err := rd.checkGeneration(); err != nil {
		return nil, err
	}
	counts := func(key series.Device) bool {
		_, listed := slices.BinarySearch(sel.Devices, key)
		return (listed || len(sel.Devices) == 0) && !rd.elsewhere(&device{key: key})
	}
	add := func(l Loss) {
		if l.Lost = l.Lost.Within(sel.First, sel.Last); !l.Lost.Empty() || len(l.Unread) > 0 {
			all = append(all, l)
		}
	}
	records, others := s.pickLosses(sel)
	var unindexed []Loss // before a pause lets them enter the index
	for _, name := range others {
		if len(sel.Exact) > 0 || s.losses.forgotten[name].countsAt(index) {
			unindexed = append(unindexed, Loss{Lost: s.lostUnindexed(name, index)})
		}
	}
	for _, r := range records {
		if !rd.pause() {
			return nil, rd.err
		}
		if !counts(r.device.key) {
			continue
		}
		l := rd.lossOf(r)
		if sel.AllSent && s.index.byID(r.id) != nil {
			if points := s.extent(r); !points.Empty() {
				l.Lost.Sent = retention.Spans{{First: points.From, Last: points.To - 1}}
			}
		}
		add(l)
	}
	for _, l := range unindexed {
		if counts(l.Lost.Series.Device) {
			add(l)
		}
	}
	if len(sel.Exact) == 0 {
		for _, unnamed := range s.unnamedLoss().list() {
			add(Loss{Lost: unnamed})
		}
	}
	return all, nil
}

// pickLosses returns the series in the index that a selection may pick, and the names of the others.
func (s *State) pickLosses(sel *LostSelection) (records []*record, others []series.Series) {
	for _, name := range sel.Exact {
		kinds := []series.Series{name}
		if name == name.Numbers() {
			kinds = append(kinds, name.Enders()...)
		}
		for _, one := range kinds {
			if r := s.index.find(one); r != nil {
				records = append(records, r)
			} else if _, known := s.losses.forgotten[one]; known || one == name {
				others = append(others, one)
			}
		}
	}
	switch {
	case len(sel.Exact) > 0:
	case len(sel.Devices) == 0:
		return s.index.series, slices.SortedFunc(maps.Keys(s.losses.forgotten), series.Compare)
	default:
		for _, key := range sel.Devices {
			if d := s.index.devices[key]; d != nil {
				records = append(records, d.series...)
			}
		}
		for name := range s.losses.forgotten {
			if _, listed := slices.BinarySearch(sel.Devices, name.Device); listed {
				others = append(others, name)
			}
		}
	}
	slices.SortFunc(records, compareRecords)
	slices.SortFunc(others, series.Compare)
	return slices.Compact(records), slices.Compact(others)
}

func (rd *reading) lossOf(r *record) Loss {
	l := Loss{Lost: rd.s.lostAt(r, rd.index), ID: r.id}
	if rd.s.index.byID(r.id) == nil { // it has left during a pause
		if known := rd.s.losses.forgotten[r.series()]; known.countsAt(rd.index) {
			return Loss{Lost: known.lost()}
		}
		return Loss{}
	}
	from, cutoff := max(rd.sel.First, rd.storedFrom(r)), max(rd.cutoffs.of(r), rd.s.dueBefore(r, rd.sel.Clock))
	if last := min(rd.sel.Last, cutoff-1); from < cutoff && from <= last && rd.mayStore(r, from, last) {
		l.Unread = retention.Spans{{First: from, Last: last}}
	}
	return l
}

// LossesOf returns a Loss for each of some series whose IDs a Read has brought. Only their Unread is cut to [first, last].
func (s *State) LossesOf(index uint64, ids []uint32, first, last int64) ([]Loss, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	rd, all := s.newReading(index, &Selection{First: first, Last: last}), make([]Loss, len(ids))
	for i, id := range ids {
		r := s.index.byID(id)
		if r == nil || !s.readable(index, index+1) {
			return nil, cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
		}
		if all[i] = rd.lossOf(r); !rd.pause() {
			return nil, rd.err
		}
	}
	return all, nil
}

// AtHome returns those of some series whose devices the group has, by the generation that it has last settled.
func (s *State) AtHome(names []series.Series) []series.Series {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(names), func(name series.Series) bool { return !s.isHomeOf(&device{key: name.Device}) })
}

// ExpiredIn returns a Loss for each span that may have points which are in no record yet, and have expired, or will have by a
// clock that is not zero.
func (s *State) ExpiredIn(spans []Replaced, clock int64) (all []Loss) {
	for some := range slices.Chunk(spans, seriesPerPause) {
		s.mu.RLock()
		for _, span := range some {
			r := s.index.find(span.Series)
			if r == nil {
				continue
			}
			before := max(r.keepFrom, s.dueBefore(r, clock))
			if first, last := max(span.First, s.purgeFrom(r)), min(span.Last, before-1); first < before && s.mayStoreNow(r, first, last) {
				all = append(all, Loss{s.lostNow(r), r.id, retention.Spans{{First: first, Last: last}}})
			}
		}
		s.mu.RUnlock()
	}
	return all
}

// MayHaveGained reports whether the unread span of a Loss may have points that were written after an index.
func (s *State) MayHaveGained(l *Loss, since uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(l.Unread) > 0 && s.mayHaveGained(Replaced{l.Lost.Series, l.Unread[0].First, l.Unread[0].Last}, since)
}

// ForgottenLeavers is Leavers for the records of the series that are not in the index. It adds the unnamed ones. Unless since is
// zero, it returns none if they cannot have changed after that index.
func (s *State) ForgottenLeavers(before, after cluster.Homes, to cluster.GroupID, since uint64) (all []retention.Lost) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if since != 0 && max(s.losses.changed, s.LastForget) <= since {
		return nil
	}
	for name, known := range s.losses.forgotten {
		if known.Until == 0 && after.Of(name.Device) == to && before.Of(name.Device) == s.group {
			all = append(all, known.lost())
		}
	}
	slices.SortFunc(all, func(a, b retention.Lost) int { return series.Compare(a.Series, b.Series) })
	return append(all, s.unnamedLoss().list()...)
}

// LostBytes is the part of IndexBytes that is for lost spans.
func (s *State) LostBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.losses.bytes
}
