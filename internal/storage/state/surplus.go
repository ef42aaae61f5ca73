package state

import "slices"

// steadyWindows is how many windows may take points without end, and so never be merged in full.
const steadyWindows = 3

// MergesMakeRoom reports whether merges that are due will free a good part of an index of limit bytes. Late points in
// no order leave a file in each window at each seal. filePoints is how many points a merge puts in one file.
func (s *State) MergesMakeRoom(limit, filePoints int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	var each []int64
	for window := range s.manifest.windows {
		if bytes := surplusOf(s.manifest.byWindow[window], filePoints); bytes > 0 {
			each = append(each, bytes)
		}
	}
	slices.Sort(each)
	var surplus int64
	for _, bytes := range each[:max(0, len(each)-steadyWindows)] {
		surplus += bytes
	}
	return surplus > limit/16 && s.promisedWith(s.manifest.bytes-surplus) < limit-limit/16
}

// surplusOf returns the most that the manifest loses when a window's small files become one.
func surplusOf(files []*file, filePoints int64) int64 {
	var all, largest int64
	for _, f := range files {
		if f.live() && f.points < filePoints/2 {
			all, largest = all+f.bytes(), max(largest, f.bytes())
		}
	}
	return all - largest
}
