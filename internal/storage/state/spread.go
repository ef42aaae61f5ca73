package state

import (
	"math"
	"sort"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

// Spread is where a part has points far from the present, and which of them the index has no room for.
type Spread struct {
	Windows map[int64]struct{}
	Runs    int                     // its series' windows
	Lasting int64                   // the bytes of those that are new, which no compaction gives back
	Taken   map[series.Device]int64 // the same, by device
	Free    int64                   // the bytes that the index had left for them
	NoRoom  []uint32                // ordinals, ascending; the rest leaves these out
	Short   int64                   // the fewest bytes that the index lacked for any of those
}

// Spread describes the points of a part that lie outside [first, last], for an index of at most limit bytes.
//
// A series gets a new window only while its device holds less of the manifest than is still free. So a device
// whose clock runs wild takes at most half of the room that the others have left, and they can go on.
//
// Up to maxRuns runs are priced by what they will take in the part's own files. The rest are priced at their worst,
// which bounds the memory of the seal.
func (s *State) Spread(part []byte, sliceNanos, first, last, limit int64, maxRuns int) Spread {
	s.mu.RLock()
	defer s.mu.RUnlock()
	others := &partWindows{index: &s.index, part: part, sliceNanos: sliceNanos}
	spread := s.spread(others, first, last, limit, maxRuns)
	if len(spread.NoRoom) > 0 && others.trusted { // the runs that were to fill another device's gaps may be refused
		others.doubted = true
		return s.spread(others, first, last, limit, maxRuns)
	}
	return spread
}

func (s *State) spread(others *partWindows, first, last, limit int64, maxRuns int) Spread {
	part, sliceNanos := others.part, others.sliceNanos
	var (
		spread = Spread{Windows: map[int64]struct{}{}, Free: limit - s.index.bytes - s.manifest.bytes, Short: math.MaxInt64}
		reader = batch.Scan(part)
		at     cursor
		files  = map[int64]plannedFile{}
		place  columnPlace
		far    []stretch // of the column at hand
		held   holding   // by the device at hand
		before *record   // of the last column that was looked up
	)
	defer reader.Close()
	for reader.Next() {
		if reader.NewTimes {
			far = appendFar(far[:0], reader.T, sliceNanos, first, last)
		}
		if place.column++; reader.NewDevice {
			held, place.device = holding{}, place.column
		}
		if len(far) == 0 {
			continue
		}
		r := at.find(&s.index, &reader.Column)
		keepFrom := s.keepFromOf(r, &reader.Column)
		outOfTurn := r != nil && (before == nil || before.id+1 != r.id) // else the columns show the gaps
		place.afterOther, before = r != nil && s.index.followsOther(r), r
		for _, in := range far {
			if reader.T[in.to-1] < keepFrom { // they are too old, and take no room
				continue
			}
			var cost int64
			if r == nil || !r.hasWindow(in.window, sliceNanos) {
				planned := files[in.window]
				place.afterGap = outOfTurn && planned.all.rows > 0 && !others.fills(r.id-1, in.window, place.afterOther)
				cost = s.addRun(&planned, &spread, in.window, reader.T[in.from:in.to], place, maxRuns)
				if lack := held.take(cost, spread.Free-spread.Lasting, at.device, s.manifest.bytes); lack > 0 {
					spread.refuse(&reader.Column, in, first, last, lack)
					continue
				}
				files[in.window] = planned
			}
			spread.Windows[in.window] = struct{}{}
			spread.Runs++
			spread.take(reader.Device, cost)
		}
	}
	return spread
}

// keepFromOf returns the time before which a column's points have expired. r is nil for a new series.
func (s *State) keepFromOf(r *record, col *batch.Column) int64 {
	switch {
	case r != nil:
		return r.keepFrom
	case len(s.rules) == 0:
		return math.MinInt64
	}
	policy := retention.Policy(s.rules)
	return policy.KeepFrom(policy.Place(series.Series{Name: string(col.Name), Device: string(col.Device)}, 0))
}

// refuse notes the points of a stretch that lie outside [first, last].
func (s *Spread) refuse(col *batch.Column, in stretch, first, last, lack int64) {
	s.Short = min(s.Short, lack)
	for i := in.from; i < in.to; i++ {
		if t := col.T[i]; t < first || t > last {
			s.NoRoom = append(s.NoRoom, col.Ordinal+uint32(i))
		}
	}
}

func (s *Spread) take(device []byte, bytes int64) {
	if bytes == 0 {
		return
	}
	if s.Taken == nil {
		s.Taken = map[series.Device]int64{}
	}
	s.Taken[string(device)] += bytes
	s.Lasting += bytes
}

// stretch is the places of a column's times that lie in one window.
type stretch struct {
	window   int64
	from, to int
}

// appendFar appends the windows of t that have a time outside [first, last].
func appendFar(far []stretch, t []int64, sliceNanos, first, last int64) []stretch {
	for from := 0; from < len(t); {
		window, n := FirstWindow(t[from:], sliceNanos)
		if t[from] < first || t[from+n-1] > last {
			far = append(far, stretch{window, from, from + n})
		}
		from += n
	}
	return far
}

// addRun adds a run to a window's planned file, and returns what that adds to the manifest for good.
func (s *State) addRun(f *plannedFile, spread *Spread, window int64, t []int64, place columnPlace, maxRuns int) int64 {
	cost := f.add(t, place)
	if spread.Runs >= maxRuns {
		cost = max(cost, runBytes)
	}
	if _, paid := spread.Windows[window]; !paid && len(s.manifest.byWindow[window]) == 0 {
		cost += FileBytes
	}
	return cost
}

func (r *record) hasWindow(window, sliceNanos int64) bool {
	for _, f := range r.device.filesIn(window) {
		if _, ok := f.runOf(r.id); ok {
			return true
		}
	}
	first, last := int64(math.MinInt64), int64(math.MaxInt64)
	if window > cluster.WindowOf(first, sliceNanos) {
		first = window * sliceNanos
	}
	if window < cluster.WindowOf(last, sliceNanos) {
		last = (window+1)*sliceNanos - 1
	}
	return r.head.Holds(first, last, 0, math.MaxUint64)
}

// holding is a device's share of the manifest.
type holding struct {
	taken   int64 // by the part at hand
	listed  int64 // by its live files, once counted
	counted bool
}

// take adds cost if the device would then hold no more than is free, and else returns how much is lacking. d is nil
// for a new device. No device holds more than all of the manifest, so while that is small there is no need to count.
func (h *holding) take(cost, free int64, d *device, all int64) (lack int64) {
	if cost == 0 {
		return 0
	}
	room := free - 2*cost - h.taken
	if room < all && d != nil && !h.counted {
		h.listed, h.counted = d.manifestBytes(), true
	}
	if h.listed > room {
		return h.listed - room
	}
	h.taken += cost
	return 0
}

// manifestBytes gives each device of a file an equal share of it.
func (d *device) manifestBytes() (bytes int64) {
	for _, f := range d.files {
		if f.live() {
			bytes += f.bytes() / f.devices
		}
	}
	return bytes
}

// FirstWindow returns the window of the first of some ascending times, and how many of them lie in it.
func FirstWindow(t []int64, sliceNanos int64) (window int64, n int) {
	window = cluster.WindowOf(t[0], sliceNanos)
	return window, sort.Search(len(t), func(i int) bool { return cluster.WindowOf(t[i], sliceNanos) > window })
}
