package state

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// A pin keeps one index readable after the floor has passed it, for an export or a backup:
//
//	index   ----- pin ------------------- floor ========= applied
//	readable       x                      xxxxxxxxxxxxxxxxxxxxxxx
//
// It keeps the files that counted at that index, and the seals that took the points which were then in the head.
// What came and went in between is forgotten as usual, so a pin's cost does not grow with its age.

// readable reports whether any index in [from, until) can be read, now or later.
func (s *State) readable(from, until uint64) bool {
	at, _ := slices.BinarySearch(s.pins, from)
	return until > s.Floor || at < len(s.pins) && s.pins[at] < until
}

// Readable reports whether an index is at the floor or above it, or is pinned.
func (s *State) Readable(index uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.readable(index, index+1)
}

// raiseFloor pins only what can still be read, since nothing that was forgotten comes back.
func (s *State) raiseFloor(t *Tidy) {
	for _, index := range t.Pin {
		if index < t.Floor && index >= s.Floor {
			s.pins = append(s.pins, index)
		}
	}
	slices.Sort(s.pins)
	s.pins = slices.DeleteFunc(slices.Compact(s.pins), func(index uint64) bool { return slices.Contains(t.Unpin, index) })
	s.Floor = max(s.Floor, t.Floor)
}

// sealsOf returns the Seal entries that took points which were in the head at an index: one that was under way
// then, and for each device the first that began after it.
func (s *State) sealsOf(index uint64) (seals []uint64) {
	emptied := map[string]bool{}
	for _, a := range s.manifest.arrivals {
		whole := len(a.Only) == 0
		if a.Sealed > index && (whole || slices.ContainsFunc(a.Only, func(device string) bool { return !emptied[device] })) {
			seals = append(seals, a.Sealed)
		}
		if a.Job < index {
			continue
		}
		if whole {
			break
		}
		for _, device := range a.Only {
			emptied[device] = true
		}
	}
	return seals
}

// pinnedSeals returns the seals whose files and arrivals some pin needs.
func (s *State) pinnedSeals() (seals []uint64) {
	for _, index := range s.pins {
		seals = append(seals, s.sealsOf(index)...)
	}
	return seals
}

// countRetired divides the memory of what is no longer live between the floor and the pins.
func (s *State) countRetired() {
	m := &s.manifest
	m.passing, m.pinned = 0, 0
	count := func(until uint64, bytes int64) {
		if until > s.Floor {
			m.passing += bytes
		} else {
			m.pinned += bytes
		}
	}
	s.countTombstones(count)
	m.entombed = m.passing
	for i := range s.eras {
		count(s.eras[i].Until, s.eras[i].bytes())
	}
	for _, a := range m.arrivals {
		count(a.Sealed, a.bytes())
	}
	for _, f := range m.files {
		if !f.live() {
			count(f.Until, f.bytes())
		}
	}
}

// Pins returns the pinned indexes, oldest first, and the memory that only they need. IndexBytes leaves that out,
// so that a pin takes no room from writers.
func (s *State) Pins() (pins []uint64, bytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.pins), s.manifest.pinned
}

// KeptBy returns the files that a pin needs, and that would be dead if there were no pins.
func (s *State) KeptBy(pin uint64) (files []*cluster.FileRef) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	seals := s.sealsOf(pin)
	for _, f := range s.manifest.files {
		if !f.live() && f.Until <= s.Floor && (f.From <= pin && pin < f.Until || slices.Contains(seals, f.Sealed)) {
			files = append(files, f.ref)
		}
	}
	return files
}
