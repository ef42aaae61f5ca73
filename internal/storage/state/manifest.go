package state

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// file is a slice file that some readable index needs.
type file struct {
	ref             *cluster.FileRef // replaced, never changed, since readers share it
	window          int64
	runs            runTable
	last            int64 // the time of its latest point
	points          int64
	longest         int64 // the points of its longest run
	series, devices int64 // that have a run in it
	Lifetime
}

func (f *file) live() bool { return f.Until == 0 }

func (f *file) info() FileInfo {
	return FileInfo{f.ref, f.window, f.points, f.live(), f.last, f.longest, f.From, f.Added}
}

// fileList is the group's files.
type fileList struct {
	files    []*file // by ID
	byWindow map[int64][]*file
	arrivals []*Arrivals
	bytes    int64 // of memory, in live files
	passing  int64 // in the others, and in arrivals, until the floor has passed them
	entombed int64 // the part of that which is in tombstones
	pinned   int64 // in those that are left then

	// The rest is not replicated: it tells a leader where there may be work. See State.workMu.
	version    uint64                      // counts changes
	unplaced   map[*file]struct{}          // files with new holders, which may not be the right ones
	windows    map[int64]uint64            // the windows that may need compaction, and the version of their last change
	unnotified map[cluster.NodeID]struct{} // holders whose files have changed
	loose      *looseWindows               // as last counted
}

func newFileList() fileList {
	return fileList{
		byWindow: map[int64][]*file{}, windows: map[int64]uint64{},
		unplaced: map[*file]struct{}{}, unnotified: map[cluster.NodeID]struct{}{},
	}
}

func (m *fileList) search(id cluster.FileID) (int, bool) {
	return slices.BinarySearchFunc(m.files, id, func(f *file, id cluster.FileID) int { return cluster.CompareFileIDs(f.ref.ID, id) })
}

func (m *fileList) find(id cluster.FileID) *file {
	if i, ok := m.search(id); ok {
		return m.files[i]
	}
	return nil
}

// touch notes that a file has come, gone or moved.
func (m *fileList) touch(f *file) {
	m.version++
	for _, node := range f.ref.Holders {
		m.unnotified[node] = struct{}{}
	}
}

// unsettle notes that a window may need compaction.
func (m *fileList) unsettle(window int64) {
	m.version++
	m.windows[window] = m.version
}

// retire ends a live file's time at an index.
func (m *fileList) retire(f *file, index uint64) {
	bytes := f.bytes()
	f.Until, m.bytes, m.passing = index, m.bytes-bytes, m.passing+bytes
}

func (m *fileList) addArrivals(a *Arrivals) {
	m.arrivals, m.passing = append(m.arrivals, a), m.passing+a.bytes()
}

func (s *State) addFiles(built []manifest.Built, life Lifetime) {
	table := newRunTable
	if s.NestedTables {
		table = s.index.smallestTable
	}
	for _, b := range built {
		s.addFile(b.Ref, b.Window, table(b.Runs), life)
	}
}

func (s *State) addFile(ref cluster.FileRef, window int64, runs runTable, life Lifetime) {
	s.progress.Add(1)
	f := &file{ref: &ref, window: window, runs: runs, last: math.MinInt64, Lifetime: life}
	for _, run := range f.eachRun {
		f.last, f.points, f.series = max(f.last, run.Last), f.points+int64(run.Count), f.series+1
		f.longest = max(f.longest, int64(run.Count))
	}
	for d := range s.index.devicesOf(f) {
		if d.list(f) {
			f.devices++
		}
	}
	s.SealedLast = max(s.SealedLast, f.last)
	if f.live() {
		s.manifest.bytes += f.bytes()
	} else {
		s.manifest.passing += f.bytes()
	}
	s.manifest.unplaced[f] = struct{}{}
	at, _ := s.manifest.search(ref.ID)
	s.manifest.files = slices.Insert(s.manifest.files, at, f)
	s.manifest.byWindow[f.window] = append(s.manifest.byWindow[f.window], f)
	s.manifest.touch(f)
	s.manifest.unsettle(f.window)
	s.LastAdded = max(s.LastAdded, life.Added)
}

// closeJob reports whether the job was open.
func (s *State) closeJob(job uint64) bool {
	open := slices.Contains(s.jobs, job)
	s.closeJobs(func(j uint64) bool { return j == job })
	return open
}

func (s *State) closeJobs(closed func(job uint64) bool) {
	s.jobs = slices.DeleteFunc(s.jobs, closed)
	if p := s.sealPlan.Load(); p != nil && closed(p.job) {
		s.sealPlan.Store(nil)
	}
	s.lasting = slices.DeleteFunc(s.lasting, func(l LastingJob) bool { return !slices.Contains(s.jobs, l.Job) })
	maps.DeleteFunc(s.claims, func(job uint64, _ []uint32) bool { return closed(job) })
}

func (c *Compact) apply(s *State, _ []byte) *Result {
	if !s.closeJob(c.Job) {
		return &Result{Stale: true}
	}
	life := Lifetime{From: s.Applied, Adopted: true, PieceOf: c.PieceOf}
	for _, id := range c.Inputs {
		f := s.manifest.find(id)
		if f == nil || !f.live() {
			return &Result{Stale: true}
		}
		life.Added, life.Adopted = max(life.Added, f.Added), life.Adopted && f.Adopted
	}
	for _, id := range c.Inputs {
		s.manifest.retire(s.manifest.find(id), s.Applied)
	}
	s.addFiles(c.Files, life)
	return &Result{}
}

func (m *Move) apply(s *State, _ []byte) *Result {
	for _, ref := range m.Files {
		if f := s.manifest.find(ref.ID); f != nil {
			s.manifest.touch(f)
			f.ref, s.manifest.unplaced[f] = &ref, struct{}{}
			s.manifest.touch(f)
		}
	}
	return &Result{}
}

func (t *Tidy) apply(s *State, _ []byte) *Result {
	s.closeJobs(func(job uint64) bool { return slices.Contains(t.Abandoned, job) })
	s.raiseFloor(t)
	s.ReceiptFloor = max(s.ReceiptFloor, t.Receipts)
	s.receipts.forget(max(s.Floor, s.ReceiptFloor))
	s.forgetEras()
	s.forgetRetypings()
	m, seals := &s.manifest, s.pinnedSeals()
	m.arrivals = slices.DeleteFunc(m.arrivals, func(a *Arrivals) bool { return a.Sealed <= s.Floor && !slices.Contains(seals, a.Sealed) })
	dead := func(f *file) bool {
		return !f.live() && !s.readable(f.From, f.Until) && !slices.Contains(seals, f.Sealed)
	}
	thinned := map[int64]struct{}{}
	for _, f := range m.files {
		if !dead(f) {
			continue
		}
		s.progress.Add(1)
		m.touch(f)
		delete(m.unplaced, f)
		thinned[f.window] = struct{}{}
		for d := range s.index.devicesOf(f) {
			d.unlist(f)
		}
	}
	for window := range thinned {
		m.byWindow[window] = slices.DeleteFunc(m.byWindow[window], dead)
		if len(m.byWindow[window]) == 0 {
			delete(m.byWindow, window)
		}
	}
	m.files = slices.DeleteFunc(m.files, dead)
	s.forgetTombstones()
	s.countRetired()
	return &Result{}
}

// OpenJobs returns the jobs that have begun and not ended.
func (s *State) OpenJobs() []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.jobs)
}

// LastingJobs returns the open jobs that a change of leader does not close. Only release 0.3.0 begins such jobs.
func (s *State) LastingJobs() []LastingJob {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.lasting)
}

// FileInfo describes a file of the manifest.
type FileInfo struct {
	Ref         *cluster.FileRef
	Window      int64
	Points      int64
	Live        bool  // else only old snapshots need it
	Last        int64 // the time of its latest point
	LongestRun  int64
	From, Added uint64 // as in Lifetime
}

// FileList is a replica's manifest at one moment.
type FileList struct {
	Files   []FileInfo
	Applied uint64
	Version uint64 // changes with the files
}

// FilesUnless returns the manifest, unless it still has a version.
func (s *State) FilesUnless(version uint64) (list FileList, changed bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.manifest.version == version {
		return FileList{}, false
	}
	return FileList{s.manifest.infos(), s.Applied, s.manifest.version}, true
}

// Files returns the manifest.
func (s *State) Files() []FileInfo {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.infos()
}

func (m *fileList) infos() []FileInfo {
	infos := make([]FileInfo, len(m.files))
	for i, f := range m.files {
		infos[i] = f.info()
	}
	return infos
}

// LiveRuns returns how many runs a fresh snapshot has, over all series.
func (s *State) LiveRuns() (runs int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if f.live() {
			runs += f.series
		}
	}
	return runs
}

// HasUnplaced reports whether TakeUnplaced would return any file.
func (s *State) HasUnplaced() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	return len(s.manifest.unplaced) > 0
}

// TakeUnplaced returns the files that have come or moved since the last call.
func (s *State) TakeUnplaced() (infos []FileInfo) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	for f := range s.manifest.unplaced {
		infos = append(infos, f.info())
	}
	s.manifest.unplaced = map[*file]struct{}{}
	slices.SortFunc(infos, func(a, b FileInfo) int { return cluster.CompareFileIDs(a.Ref.ID, b.Ref.ID) })
	return infos
}

// TakeUnnotified returns the holders whose files have changed since the last call.
func (s *State) TakeUnnotified() []cluster.NodeID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	nodes := slices.Sorted(maps.Keys(s.manifest.unnotified))
	clear(s.manifest.unnotified)
	return nodes
}

// Inventory compares what a node has with the manifest. It returns the files that the node should
// fetch, its files that have other holders, and its files that no index will ever need again.
func (s *State) Inventory(node cluster.NodeID, has manifest.Listing) (missing []cluster.FileRef, elsewhere []FileInfo, dead []cluster.FileID) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if _, ok := slices.BinarySearchFunc(has.Sound, f.ref.ID, cluster.CompareFileIDs); !ok && slices.Contains(f.ref.Holders, node) {
			missing = append(missing, *f.ref)
		}
	}
	for _, id := range slices.Concat(has.Sound, has.Damaged) {
		switch f := s.manifest.find(id); {
		case f == nil && id.Job <= s.Applied && !slices.Contains(s.jobs, id.Job):
			dead = append(dead, id)
		case f != nil && f.live() && !slices.Contains(f.ref.Holders, node):
			elsewhere = append(elsewhere, f.info())
		}
	}
	return missing, elsewhere, dead
}
