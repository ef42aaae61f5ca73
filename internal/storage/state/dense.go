package state

import "slices"

// A read unpacks all that its series have in the head. A group's mean bounds that only while its series are alike, so
// the points of long heads are counted apart. Like s.late, the count is this replica's own, and no entry depends on it.

// freeDensePoints is how many a series may have before its head is long.
const freeDensePoints = 1024

// Density describes the long heads. It may count points that have been erased since the last seal.
type Density struct {
	Points  int64 // that they have got since they became long
	Longest int64 // the most points of one series, if it was written since the last seal
}

type denseHeads struct {
	Density
	byDevice map[*device]int64
}

// Density returns that of the group.
func (s *State) Density() Density {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.dense.Density
}

// DenseDevices is LateDevices for those with long heads.
func (s *State) DenseDevices() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.fewDevices(s.dense.byDevice, s.dense.Points)
}

// add is told of a device's new points. own is a lower bound on those of the series that got them, as rows have none.
func (h *denseHeads) add(d *device, points, own int) {
	d.unsealed += int64(points)
	if own <= freeDensePoints && d.unsealed <= freeDensePoints*int64(len(d.series)) {
		return
	}
	if h.byDevice == nil {
		h.byDevice = map[*device]int64{}
	}
	h.byDevice[d] += int64(points)
	h.Points, h.Longest = h.Points+int64(points), max(h.Longest, int64(own))
}

// forget takes out a device that is being sealed.
func (h *denseHeads) forget(d *device) {
	h.Points, h.Longest = h.Points-h.byDevice[d], 0
	delete(h.byDevice, d)
}

// fewDevices returns a Seal.Only for those that have some of so many points. It is nil if they have over an eighth of the
// series, or if this replica does not know where most of the points are.
func (s *State) fewDevices(counted map[*device]int64, all int64) (only []string) {
	points, count := int64(0), 0
	for d, n := range counted {
		if s.index.devices[d.key] == d {
			only, points, count = append(only, d.key), points+n, count+len(d.series)
		}
	}
	if 8*count > len(s.index.series) || 2*points < all {
		return nil
	}
	slices.Sort(only)
	return only
}
