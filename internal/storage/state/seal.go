package state

import (
	"encoding/binary"
	"math"
	"slices"
)

// EachUnsealed calls f, series by series, with the points that a seal job must put in files. It holds no
// lock while f runs: an entry that drops points makes this job's own Seal stale.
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
		h := &rest[0].head
		id = rest[0].id
		t, v := unsealed.of(h).t, unsealed.values(h)
		s.mu.RUnlock()
		if len(t) == 0 {
			continue
		}
		if err := f(Column{id, t, v}); err != nil {
			return err
		}
	}
}

func writtenBy(index uint64) *selection {
	return &selection{first: math.MinInt64, last: math.MaxInt64, upTo: index}
}

func (e *Seal) apply(s *State, _ []byte) *Result {
	if !s.closeJob(e.Job) || max(s.LastSeal, s.LastBurial) > e.Job {
		return &Result{Stale: true}
	}
	// The files hold exactly the points of index e.Job, so they count from there.
	s.addFiles(e.Files, Lifetime{From: e.Job, Added: s.Applied, Sealed: s.Applied})
	s.LastSeal, s.SealedThrough = s.Applied, e.Job
	s.HeadPoints, s.HeadBytes, s.LatePoints = 0, 0, 0

	arrivals := &Arrivals{Job: e.Job, Sealed: s.Applied}
	var previous []uint64
	sealed, left := writtenBy(e.Job), writtenBy(math.MaxUint64)
	for _, r := range s.index.series {
		if index := sealed.of(&r.head).index; len(index) > 0 {
			if len(index) != len(previous) || &index[0] != &previous[0] {
				arrivals.add(r.id, index)
			}
			previous = index
		}
		s.HeadBytes += int64(r.head.drop(e.Job))
		s.countInHead(r, left.of(&r.head).t)
	}
	s.manifest.addArrivals(arrivals)
	return &Result{}
}

// add records the indexes of a series' points, in time order, as pairs of varints: the change of index,
// doubled and plus one if a count follows; and how many points in a row share the index.
func (a *Arrivals) add(series uint32, index []uint64) {
	previous := a.Job
	for i, j := 0, 0; i < len(index); i = j {
		for j < len(index) && index[j] == index[i] {
			j++
		}
		if change := int64(index[i] - previous); j-i == 1 {
			a.Data = binary.AppendVarint(a.Data, change<<1)
		} else {
			a.Data = binary.AppendUvarint(binary.AppendVarint(a.Data, change<<1|1), uint64(j-i))
		}
		previous = index[i]
	}
	a.Series = append(a.Series, series)
	a.Ends = append(a.Ends, uint32(len(a.Data)))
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
