package state

// Joinable reports whether the live files of a window are merged into one when the index is short of room, however
// uneven they are. ahead of them lie ahead of the present, and are kept apart from the others.
func Joinable(files, ahead int, points, filePoints int64) bool {
	return files > 1 && (ahead == 0 || ahead == files) && points < filePoints/2
}

// looseWindows are the windows that are Joinable.
type looseWindows struct {
	looseKey
	windows []int64
	surplus int64 // the most that the manifest loses by that
}

// looseKey is all that they depend on.
type looseKey struct {
	version uint64
	bytes   int64
	present int64
	current int64
}

// Joined is the index as it would be with one file in each window that is Joinable.
type Joined struct {
	Manifest int64 // the least that its bytes can be
	Surplus  int64 // how much less that is than they are
	Promised int64 // see PromisedBytes
	ByFiles  bool  // the files, as they are, take more than is set aside for the series' runs
}

// Joined leaves out the current window, which every seal adds to. filePoints is how many points a merge puts in a file.
func (s *State) Joined(current, filePoints int64) Joined {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	surplus := s.loose(current, filePoints).surplus
	left := s.manifest.bytes - surplus
	return Joined{left, surplus, s.promisedWith(left), s.promisedBytes() > s.promisedWith(0)}
}

// UnsettleLoose puts the windows that Joined counts on the list of those that may need compaction.
func (s *State) UnsettleLoose(current, filePoints int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	for _, window := range s.loose(current, filePoints).windows {
		if _, listed := s.manifest.windows[window]; !listed {
			s.manifest.windows[window] = s.manifest.version
		}
	}
}

// loose keeps its result, since each write of a flood asks for it.
func (s *State) loose(current, filePoints int64) *looseWindows {
	m := &s.manifest
	key := looseKey{m.version, m.bytes, s.Present, current}
	if m.loose != nil && m.loose.looseKey == key {
		return m.loose
	}
	m.loose = &looseWindows{looseKey: key}
	for window, files := range m.byWindow {
		if window != current && s.joinable(files, filePoints) {
			m.loose.windows, m.loose.surplus = append(m.loose.windows, window), m.loose.surplus+surplusOf(files, filePoints)
		}
	}
	return m.loose
}

func (s *State) joinable(files []*file, filePoints int64) bool {
	live, ahead, points := 0, 0, int64(0)
	for _, f := range files {
		if !f.live() {
			continue
		}
		live, points = live+1, points+f.points
		if s.isAhead(f.runs.First) {
			ahead++
		}
	}
	return Joinable(live, ahead, points, filePoints)
}

// ManifestBytes estimates the memory of the live files.
func (s *State) ManifestBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.bytes
}
