package state

import (
	"maps"
	"math"
	"slices"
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
	opened  []uint32                // the ordinal of the last point in each new run that shares a file
}

// Advanced reports whether a write was refused some new windows, and stored points in others. Runs that share a
// file are priced at their worst, so a repeat may get further once they are sealed. It has less to store, so repeats end.
func (s *Spread) Advanced(r *Receipt) bool {
	return s.guessedTooHigh() && slices.ContainsFunc(s.opened, func(ordinal uint32) bool {
		_, tooOld := slices.BinarySearch(r.TooOld, ordinal)
		_, noRoom := slices.BinarySearch(r.NoRoom, ordinal)
		return !tooOld && !noRoom
	})
}

// Guessed returns the part of Lasting that is for runs which share a file.
func (s *Spread) Guessed() int64 { return int64(len(s.opened)) * runBytes }

// guessedTooHigh reports whether the price of the shared runs may be why some points found no room.
func (s *Spread) guessedTooHigh() bool {
	return len(s.NoRoom) > 0 && s.Guessed() > min(s.Lasting/16, 4*FileBytes)
}

// Spread describes the points of a part that lie outside [first, last], for an index of at most limit bytes.
//
// A series gets a new window only while its device holds less of the manifest than is still free. So a device
// whose clock runs wild takes at most half of the room that the others have left, and they can go on.
//
// A part that may fit in several steps is given whole windows, earliest first. Given whole series, each step would
// leave a file in every window, and those would take the room of the next.
func (s *State) Spread(part []byte, sliceNanos, first, last, limit int64) Spread {
	s.mu.RLock()
	defer s.mu.RUnlock()
	wanted := prices{}
	spread := s.spread(part, sliceNanos, first, last, limit, math.MaxInt64, wanted)
	if len(spread.NoRoom) == 0 {
		return spread
	}
	budget := min(spread.Lasting, spread.Free/2)
	if through, ok := wanted.lastWithin(budget); ok {
		if step := s.spread(part, sliceNanos, first, last, limit, through, prices{}); step.guessedTooHigh() && 2*step.Lasting >= budget {
			return step
		}
	}
	return spread
}

// prices is what a part would pay for each window if it were given all of it.
type prices map[int64]int64

func (p prices) note(window, cost int64) {
	if p[window] > 0 { // its file is counted
		cost = runBytes
	}
	p[window] += cost
}

// lastWithin returns the last of the earliest windows that together want no more than a budget.
func (p prices) lastWithin(budget int64) (last int64, ok bool) {
	for _, window := range slices.Sorted(maps.Keys(p)) {
		if budget -= p[window]; budget < 0 {
			break
		}
		last, ok = window, true
	}
	return last, ok
}

// spread gives no new windows after through. It adds the price of each window to wanted.
func (s *State) spread(part []byte, sliceNanos, first, last, limit, through int64, wanted prices) Spread {
	var (
		spread = Spread{Windows: map[int64]struct{}{}, Free: limit - s.index.bytes - s.manifest.bytes, Short: math.MaxInt64}
		reader = batch.Scan(part)
		at     cursor
		far    []stretch // of the column at hand
		held   holding   // by the device at hand
	)
	defer reader.Close()
	for reader.Next() {
		if reader.NewTimes {
			far = appendFar(far[:0], reader.T, sliceNanos, first, last)
		}
		if reader.NewDevice {
			held = holding{}
		}
		if len(far) == 0 {
			continue
		}
		r := at.find(&s.index, &reader.Column)
		keepFrom := s.keepFromOf(r, &reader.Column)
		for _, in := range far {
			if reader.T[in.to-1] < keepFrom { // they are too old, and take no room
				continue
			}
			cost := s.windowCost(r, in.window, sliceNanos, &spread)
			if cost > 0 {
				wanted.note(in.window, cost)
				lack := int64(math.MaxInt64)
				if in.window <= through {
					lack = held.take(cost, spread.Free-spread.Lasting, at.device, s.manifest.bytes)
				}
				if lack > 0 {
					spread.refuse(&reader.Column, in, first, last, lack)
					continue
				}
			}
			spread.Windows[in.window] = struct{}{}
			spread.Runs++
			spread.take(reader.Device, cost)
			if cost == runBytes { // the price of a new file is no guess
				spread.opened = append(spread.opened, reader.Ordinal+uint32(in.to-1))
			}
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

// windowCost is what a point in a window adds to the manifest for good. r is nil for a new series.
func (s *State) windowCost(r *record, window, sliceNanos int64, spread *Spread) int64 {
	if r != nil && r.hasWindow(window, sliceNanos) {
		return 0
	}
	if _, paid := spread.Windows[window]; paid || len(s.manifest.byWindow[window]) > 0 {
		return runBytes
	}
	return FileBytes + stretchBytes + listingBytes // the only run of a file needs no row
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
