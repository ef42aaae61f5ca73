package state

import "slices"

// OneSided returns the earliest window before a limit that is the second of a series which lies only in even windows,
// or only in odd ones. The sides of package placement do not keep such a series apart.
func (s *State) OneSided(before int64) (window int64, found bool) {
	s.mu.RLock()
	var files []*file
	if slices.ContainsFunc(s.manifest.files, func(f *file) bool { return f.window < before }) {
		files = slices.DeleteFunc(slices.Clone(s.manifest.files), func(f *file) bool { return !f.live() })
	}
	s.mu.RUnlock()

	type lie struct {
		first, second int64 // its earliest windows; the same if it has one
		sides         uint8 // a bit for each
	}
	var series []lie // by ID
	for _, f := range files {
		for id := range f.eachRun {
			if int(id) >= len(series) {
				series = append(series, make([]lie, int(id)+1-len(series))...)
			}
			l, w := &series[id], f.window
			switch {
			case l.sides == 0:
				l.first, l.second = w, w
			case w < l.first:
				l.first, l.second = w, l.first
			case w > l.first && (w < l.second || l.second == l.first):
				l.second = w
			}
			l.sides |= 1 << (w & 1)
		}
	}
	window = before
	for _, l := range series {
		if l.sides != 3 && l.second != l.first {
			window = min(window, l.second)
		}
	}
	return window, window < before
}
