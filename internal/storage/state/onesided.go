package state

import "slices"

// OneSided returns the earliest window before a limit that is the second of a series which lies only in even windows,
// or only in odd ones. The sides of package placement do not keep such a series apart.
func (s *State) OneSided(before int64) (window int64, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !slices.ContainsFunc(s.manifest.files, func(f *file) bool { return f.isSlice() && f.window < before }) {
		return 0, false
	}
	type lie struct {
		first, second int64 // its earliest windows; the same if it has one
		sides         uint8 // a bit for each
	}
	var (
		series   []lie // by ID
		suspects int   // they have two windows before the limit, and one side so far
		rd       = s.newReading(s.Applied, new(Selection))
	)
	suspected := func(l *lie) bool { return l.sides != 3 && l.second != l.first && l.second < before }
	count := func(t table) {
		w := t.file.window
		for id := range t.eachRun {
			if int(id) >= len(series) {
				series = append(series, make([]lie, int(id)+1-len(series))...)
			}
			l := &series[id]
			if l.sides == 0 {
				l.first, l.second = w, w
			}
			if suspected(l) {
				suspects--
			}
			if l.second == l.first {
				l.second = w
			}
			if l.sides |= 1 << (w & 1); suspected(l) {
				suspects++
			}
		}
	}
	for _, f := range s.liveSlices() {
		if f.window >= before && suspects == 0 {
			break
		}
		if !rd.withRuns(f, count) {
			return 0, false // the control leader asks again
		}
	}
	window = before
	for _, l := range series {
		if suspected(&l) {
			window = min(window, l.second)
		}
	}
	return window, window < before
}

// liveSlices returns a new list, in the order of time.
func (s *State) liveSlices() []*file {
	files := slices.DeleteFunc(slices.Clone(s.manifest.files), func(f *file) bool { return !f.live() || !f.isSlice() })
	slices.SortFunc(files, compareFiles)
	return files
}

// withRuns calls see with a slice's runs, without the lock, and reports whether the reading can go on.
func (rd *reading) withRuns(f *file, see func(table)) bool {
	var its table
	return rd.open([]*file{f}, everyFile, func(t table) { its = t }) && (its.file == nil || rd.unlocked(func() error { see(its); return nil }))
}
