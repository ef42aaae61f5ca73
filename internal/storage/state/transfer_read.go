package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Leaving is a series that a round takes from the group.
type Leaving struct {
	ID     uint32
	Erased []Erasure
	// Unspared are the times of values that have gone, although no erasure has them.
	Unspared []int64
}

// Leavers returns the series that have the group for their home before a round and another after it, with what they have
// lost in (since, index]. Unless since is zero, it must be readable. It looks at the IDs from one on, and returns where
// to go on, or zero.
func (s *State) Leavers(before, after cluster.Homes, to cluster.GroupID, since, index uint64, from uint32) (leaving []Leaving, next uint32, _ error) {
	const mostSeen, mostLeaving = 16 * seriesPerPause, 512
	s.mu.RLock()
	defer s.mu.RUnlock()
	if since != 0 && !s.readable(since, since+1) { // its tombstones may be gone
		return nil, 0, cluster.Errorf(cluster.SnapshotExpired, "the snapshot has expired")
	}
	var (
		last   *device
		leaves bool
	)
	for seen, r := range s.index.from(from) {
		if seen == mostSeen || len(leaving) == mostLeaving {
			return leaving, r.id, nil
		}
		if r.device != last {
			last, leaves = r.device, after.Of(r.device.key) == to && before.Of(r.device.key) == s.group
		}
		if !leaves {
			continue
		}
		one := Leaving{ID: r.id}
		for _, t := range r.tombstones {
			if since != 0 && since < t.Index && t.Index <= index {
				one.Erased = append(one.Erased, Erasure{t.First, t.Last})
			}
		}
		if since != 0 {
			one.Erased, one.Unspared = s.unsparedSince(r, since, index, one.Erased)
		}
		leaving = append(leaving, one)
	}
	return leaving, 0, nil
}

// unsparedSince adds the time before a series' purge time to its erasures, if its logged value may have gone in (since, index].
// That can happen with no tombstone.
func (s *State) unsparedSince(r *record, since, index uint64, erased []Erasure) (_ []Erasure, gone []int64) {
	then, now := s.sparings.at(r.id, since), s.sparings.at(r.id, index)
	if now.Index <= since {
		return erased, gone
	}
	before := min(now.PurgeFrom, s.cutoffsAt(index).of(r))
	if before > math.MinInt64 {
		erased = append(erased, Erasure{math.MinInt64, before - 1})
	}
	for _, v := range then.values().Within(before, math.MaxInt64) {
		if !slices.Contains(now.values(), v) {
			gone = append(gone, v.T)
		}
	}
	return erased, gone
}

// NewerRuns returns those of some runs that may have points which were written after an index.
func (s *State) NewerRuns(runs []Run, index uint64) []Run {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(runs, func(run Run) bool {
		f := s.manifest.find(run.File.ID)
		return f != nil && f.Added <= index
	})
}

// DeviceSize is about what a device takes of its group.
type DeviceSize struct {
	Key    uint64
	Series int
	Bytes  float64 // of one copy of the slices that are on disks
}

// DeviceSizes returns the devices that are at home in the group, by their keys in a map, and their share of its points. It judges each by a few of
// its series, and takes the shelved slices to be divided as the others are.
func (s *State) DeviceSizes(homes cluster.Homes, by *cluster.Map) (sizes []DeviceSize, share float64) {
	const sampled = 4
	var points, bytes float64
	for id, more := uint32(0), true; more; {
		s.mu.RLock()
		rest := s.index.from(id)
		more = len(rest) > seriesPerPause
		for _, r := range rest[:min(len(rest), seriesPerPause)] {
			d := r.device
			if id = r.id + 1; r != d.series[0] {
				continue
			}
			n := min(sampled, len(d.series))
			count := float64(n) // so that one with only shelved points weighs something
			for i := range n {
				d.series[i*len(d.series)/n].hasRun(math.MinInt64, math.MaxInt64, func(run run) bool {
					if run.file.live() {
						count += float64(run.Count)
					}
					return false
				})
			}
			count = count * float64(len(d.series)) / float64(n)
			if points += count; homes.Of(d.key) == s.group {
				sizes = append(sizes, DeviceSize{by.Key(d.key), len(d.series), count})
			}
		}
		s.mu.RUnlock()
	}
	for _, f := range s.Files() {
		if f.Live && f.Ref.ID.Kind() == cluster.SliceFile && !f.Ref.Offloaded() {
			bytes += float64(f.Ref.Size)
		}
	}
	for i := range sizes {
		share += sizes[i].Bytes
		sizes[i].Bytes *= bytes / points
	}
	slices.SortFunc(sizes, func(a, b DeviceSize) int { return cmp.Compare(a.Key, b.Key) })
	return sizes, share / max(1, points)
}
