package state

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// file is a file that some readable index needs: a slice, or else a manifest or a copy of the state.
type file struct {
	ref    *cluster.FileRef // replaced, never changed, since readers share it
	window int64            // which chooses its holders; for a slice that is its span's pivot
	outline
	Lifetime

	// A slice has either its runs here, or a shelf: see shelve.go.
	runs      *runTable
	devices   int32 // that list it, while it has its runs
	listed    int32 // the slices of a manifest
	shelf     *file
	shelvedAt uint64 // not replicated: a restored replica has 1
	vetted    uint64 // no tombstone up to this index hides a point of a shelved slice
}

func (f *file) live() bool { return f.Until == 0 }

func (f *file) isSlice() bool { return f.ref.ID.Kind() == cluster.SliceFile }

func (f *file) span() cluster.Span { return f.ref.SpanAt(f.window) }

func (f *file) info() FileInfo {
	extent := cluster.Extent{First: f.first, Last: f.last, FirstSeries: f.firstSeries, LastSeries: f.lastSeries}
	return FileInfo{f.ref, f.window, f.points, f.live(), f.last, int64(f.longest), f.From, f.Added, extent}
}

// fileList is the group's files.
type fileList struct {
	files    []*file // by ID
	shelved  shelvedSlices
	byWindow map[int64][]*file // the other slices
	spanned  int               // windows that have any slice
	arrivals []*Arrivals
	bytes    int64 // of memory, in the run tables of live slices
	passing  int64 // in those of the others, and in arrivals, until the floor has passed them
	entombed int64 // the part of that which is in tombstones
	pinned   int64 // in those that are left then

	// The rest is not replicated: it tells a leader where there may be work. See State.workMu.
	version     uint64                      // counts changes
	lastRetired uint64                      // the latest Until of a slice
	unplaced    map[*file]struct{}          // files with new holders, which may not be the right ones
	allUnplaced bool                        // there were too many to list, as on a replica that does not lead
	windows     map[cluster.Span]uint64     // the spans that may need compaction, and the version of their last change
	settled     int                         // have left that map since it was made
	unnotified  map[cluster.NodeID]struct{} // holders whose files have changed
	cleared     map[*file]uint64            // shelved slices that no tombstone up to that index hides, until a Vet says so
	dormant     map[uint32]run              // series that were found to have shelved runs, and no others
}

func newFileList() fileList {
	return fileList{
		byWindow: map[int64][]*file{}, windows: map[cluster.Span]uint64{},
		unplaced: map[*file]struct{}{}, unnotified: map[cluster.NodeID]struct{}{},
		cleared: map[*file]uint64{}, dormant: map[uint32]run{},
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

func (m *fileList) noteUnplaced(f *file) {
	const mostListed = 256
	switch {
	case m.allUnplaced:
	case len(m.unplaced) < max(mostListed, len(m.files)/16):
		m.unplaced[f] = struct{}{}
	default:
		m.unplaced, m.allUnplaced = map[*file]struct{}{}, true
	}
}

// unsettle notes that a span may need compaction.
func (m *fileList) unsettle(span cluster.Span) {
	m.version++
	m.windows[span] = m.version
}

// retire ends a live file's time at an index.
func (m *fileList) retire(f *file, index uint64) {
	bytes := f.bytes()
	f.Until, m.bytes, m.passing = index, m.bytes-bytes, m.passing+bytes
	if f.isSlice() {
		m.lastRetired = index
	}
}

func (m *fileList) addArrivals(a *Arrivals) {
	m.arrivals, m.passing = append(m.arrivals, a), m.passing+a.bytes()
}

func (s *State) addFiles(built []manifest.Built, life Lifetime) {
	table := s.tableMaker()
	for _, b := range built {
		s.addFile(b.Ref, b.Window, table(b.Runs), life)
	}
}

func (s *State) addFile(ref cluster.FileRef, window int64, runs runTable, life Lifetime) {
	s.addOutlined(ref, window, runs, life, runs.outline())
}

func (s *State) addOutlined(ref cluster.FileRef, window int64, runs runTable, life Lifetime, o outline) {
	f := &file{ref: &ref, window: window, runs: &runs, outline: o, Lifetime: life}
	for d := range s.index.devicesOf(f) {
		if d.list(f) {
			f.devices++
		}
	}
	s.SealedLast = max(s.SealedLast, f.last)
	s.LastAdded = max(s.LastAdded, life.Added)
	m := &s.manifest
	if !m.hasWindow(window) {
		m.spanned++
	}
	m.byWindow[window] = append(m.byWindow[window], f)
	s.enter(f)
}

// enter lists a file of any kind by its ID.
func (s *State) enter(f *file) {
	s.progress.Add(1)
	m := &s.manifest
	if f.live() {
		m.bytes += f.bytes()
	} else {
		m.passing += f.bytes()
	}
	m.noteUnplaced(f)
	at, _ := m.search(f.ref.ID)
	m.files = slices.Insert(m.files, at, f)
	m.touch(f)
	if f.isSlice() {
		m.lastRetired = max(m.lastRetired, f.Until)
		m.unsettle(f.span())
	}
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
		if f == nil || !f.live() || !f.isSlice() {
			return &Result{Stale: true}
		}
		life.Added, life.Adopted = max(life.Added, f.Added), life.Adopted && f.Adopted
	}
	for _, id := range c.Inputs {
		s.manifest.retire(s.manifest.find(id), s.Applied)
	}
	s.addTabulated(c.Files, c.Tables, life)
	return &Result{}
}

func (m *Move) apply(s *State, _ []byte) *Result {
	for _, ref := range m.Files {
		switch f := s.manifest.find(ref.ID); {
		case f == nil:
		case f.ref.Offloaded() == ref.Offloaded():
			s.manifest.place(f, ref.Holders, f.ref.Object)
		default: // the move was made for a file that needed no copies, or the reverse
			s.manifest.noteUnplaced(f)
		}
	}
	return &Result{}
}

func (t *Tidy) apply(s *State, _ []byte) *Result {
	s.closeJobs(func(job uint64) bool { return slices.Contains(t.Abandoned, job) })
	s.raiseFloor(t)
	s.tick(t.Tick)
	s.ReceiptFloor = max(s.ReceiptFloor, t.Receipts)
	s.receipts.forget(max(s.Floor, s.ReceiptFloor))
	s.forgetEras()
	s.forgetRetypings()
	s.forgetSparings()
	s.forgetLosses()
	s.forgetLags()
	s.forgetTransits()
	m, seals := &s.manifest, s.pinnedSeals()
	m.arrivals = slices.DeleteFunc(m.arrivals, func(a *Arrivals) bool { return a.Sealed <= s.Floor && !slices.Contains(seals, a.Sealed) })
	s.drop(func(f *file) bool {
		return !f.live() && !s.readable(f.From, f.Until) && !slices.Contains(seals, f.Sealed)
	})
	s.drop((*file).isEmptyManifest)
	s.forgetTombstones()
	s.countRetired()
	return &Result{}
}

// drop forgets the dead files, which their holders then delete.
func (s *State) drop(dead func(*file) bool) {
	m, thinned := &s.manifest, map[int64]struct{}{}
	m.files = slices.DeleteFunc(m.files, func(f *file) bool {
		if !dead(f) {
			return false
		}
		s.progress.Add(1)
		m.touch(f)
		delete(m.unplaced, f)
		delete(m.cleared, f)
		if !f.isSlice() {
			return true
		}
		thinned[f.window] = struct{}{}
		if s.Copied != 0 {
			s.Dropped = max(s.Dropped, f.Until)
		}
		if f.shelf != nil {
			f.shelf.listed, f.shelf = f.shelf.listed-1, nil
			return true
		}
		for d := range s.index.devicesOf(f) {
			d.unlist(f)
		}
		return true
	})
	if len(thinned) > 0 {
		m.shelved.remove(dead)
	}
	for window := range thinned {
		if m.thin(window, dead); !m.hasWindow(window) {
			m.spanned--
		}
	}
}

// thin takes slices out of byWindow.
func (m *fileList) thin(window int64, gone func(*file) bool) {
	if left := slices.DeleteFunc(m.byWindow[window], gone); len(left) > 0 {
		m.byWindow[window] = left
	} else {
		delete(m.byWindow, window)
	}
}

// hasWindow reports whether any slice is listed under a window.
func (m *fileList) hasWindow(window int64) bool {
	shelvedThere := func(list []*file) bool { return len(listedUnder(list, window, window)) > 0 }
	return len(m.byWindow[window]) > 0 || slices.ContainsFunc(m.shelved[:], shelvedThere)
}

// slicesIn returns those of exactly that span, in a new list.
func (m *fileList) slicesIn(span cluster.Span) []*file {
	files := slices.Clone(m.shelved.of(span))
	for _, f := range m.byWindow[span.Pivot()] {
		if f.ref.Span == span.Stored() {
			files = append(files, f)
		}
	}
	return files
}

// OpenJobs returns the jobs that have begun and not ended.
func (s *State) OpenJobs() []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.jobs)
}

// LastingJobs returns the open jobs that a change of leader does not close.
func (s *State) LastingJobs() []LastingJob {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.lasting)
}

// FileInfo describes a file of the group. One that is no slice has no points, and its Window only chooses its holders.
type FileInfo struct {
	Ref         *cluster.FileRef
	Window      int64
	Points      int64
	Live        bool  // else only old snapshots need it
	Last        int64 // the time of its latest point
	LongestRun  int64
	From, Added uint64 // as in Lifetime
	Extent      cluster.Extent
}

// Span returns the windows within which a slice lies.
func (f FileInfo) Span() cluster.Span { return f.Ref.SpanAt(f.Window) }

// FileList is a replica's manifest at one moment.
type FileList struct {
	Files   []FileInfo
	Applied uint64
	Version uint64 // changes with the files
}

// FilesUnless returns the slices, unless the files still have a version.
func (s *State) FilesUnless(version uint64) (list FileList, changed bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.manifest.version == version {
		return FileList{}, false
	}
	return FileList{s.manifest.infos(cluster.SliceFile), s.Applied, s.manifest.version}, true
}

// HasFile reports whether any snapshot still needs a file.
func (s *State) HasFile(id cluster.FileID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.find(id) != nil
}

// Files returns the files of all kinds, by ID.
func (s *State) Files() []FileInfo {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.infos("")
}

// FilesOf returns those of one kind.
func (s *State) FilesOf(kind cluster.FileKind) []FileInfo {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.infos(kind)
}

// infos takes no kind for all.
func (m *fileList) infos(kind cluster.FileKind) (infos []FileInfo) {
	if kind == "" || kind == cluster.SliceFile {
		infos = make([]FileInfo, 0, len(m.files))
	}
	for _, f := range m.files {
		if kind == "" || f.ref.ID.Kind() == kind {
			infos = append(infos, f.info())
		}
	}
	return infos
}

// LiveRuns returns how many runs a fresh snapshot has, over all series.
func (s *State) LiveRuns() (runs int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.manifest.files {
		if f.live() {
			runs += int64(f.series)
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
	return s.manifest.allUnplaced || len(s.manifest.unplaced) > 0
}

// TakeUnplaced returns the files that have come or moved since the last call, and perhaps others.
func (s *State) TakeUnplaced() (infos []FileInfo) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.workMu.Lock()
	defer s.workMu.Unlock()
	if s.manifest.allUnplaced {
		s.manifest.allUnplaced = false
		return s.manifest.infos("")
	}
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
		if _, ok := slices.BinarySearchFunc(has.Sound, f.ref.ID, cluster.CompareFileIDs); !ok && !f.ref.Offloaded() && slices.Contains(f.ref.Holders, node) {
			missing = append(missing, *f.ref)
		}
	}
	for _, id := range slices.Concat(has.Sound, has.Damaged) {
		switch f := s.manifest.find(id); {
		case f == nil && id.Job <= s.Applied && !slices.Contains(s.jobs, id.Job):
			dead = append(dead, id)
		case f != nil && f.live() && !f.ref.Offloaded() && !slices.Contains(f.ref.Holders, node):
			elsewhere = append(elsewhere, f.info())
		}
	}
	return missing, elsewhere, dead
}
