package home

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// A point takes a few bytes in the head, but alone in its window it becomes a file. So a part with points far from the
// present waits until seals, merges and shelving have caught up with the earlier ones.

const (
	// scatteredWindows far from the present in one head mean a backfill in no order.
	scatteredWindows = 3
	// leastWindows may have slices on any node. All of time has fewer weeks.
	leastWindows = 32 << 10
	// backlogLife is how long a count of the backlog is used, as it takes a walk through the files.
	backlogLife = 100 * time.Millisecond
)

// spread is where a part has points far from the present.
type spread struct {
	windows map[int64]struct{}
	runs    int // pairs of a series and one of those windows
}

func (s *Service) nearPresent() (first, last int64) {
	return s.Control.Topology().NearPresent(s.Runtime.Wall().UnixNano())
}

// spreadOf returns nil for a part that has only live points.
func (r *replica) spreadOf(part []byte, lookups *state.Lookups) *spread {
	first, last := r.svc.nearPresent()
	if lookups.First >= first && lookups.Last <= last {
		return nil
	}
	far, sliceNanos, reader := &spread{windows: map[int64]struct{}{}}, r.svc.currentLayout().SliceNanos, batch.Scan(part)
	defer reader.Close()
	for runs := 0; reader.Next(); far.runs += runs {
		if !reader.NewTimes {
			continue
		}
		runs = 0
		for t := reader.T; len(t) > 0; {
			window, n := state.FirstWindow(t, sliceNanos)
			if t[0] < first || t[n-1] > last {
				far.windows[window], runs = struct{}{}, runs+1
			}
			t = t[n:]
		}
	}
	return far
}

// scatter is the head's points far from the present. Only the leader counts, so a new one starts from zero.
type scatter struct {
	mu locks.Mutex[scatter]
	spread
	sealing        int64 // the memory of the seal in progress
	sealingWindows int   // and its windows
	crowded        bool  // a seal is wanted

	backlog   error
	countedAt time.Duration
}

// sealBytes is about the memory that sealing the points takes. It leaves out one run for each series, which every seal makes.
func (s *spread) sealBytes(series int) int64 {
	if len(s.windows) <= 1 {
		return 0
	}
	return int64(len(s.windows))*state.FileBytes + int64(min(s.runs, series*(len(s.windows)-1)))*state.SealRunBytes
}

// admitFar counts a part's far points as in the head, unless it must wait. far may be nil.
func (r *replica) admitFar(far *spread) error {
	if far == nil {
		return nil
	}
	if len(far.windows) > scatteredWindows { // parts of one request may each bring thousands
		r.svc.admitting.Lock()
		defer r.svc.admitting.Unlock()
	}
	if err := r.checkBacklog(far); err != nil {
		return err
	}
	room, series, s := r.indexLimit()/2, r.state.SeriesCount(), &r.scatter
	s.mu.Lock()
	defer s.mu.Unlock()
	if waiting := s.sealing + s.sealBytes(series); waiting > 0 && waiting+far.sealBytes(series) > room {
		s.crowded = true
		r.svc.wake.Notify()
		return r.headFull()
	}
	if s.windows == nil {
		s.windows = map[int64]struct{}{}
	}
	maps.Copy(s.windows, far.windows)
	s.runs += far.runs
	if len(s.windows) >= scatteredWindows { // they are not quiet, although their points come to files only with each seal
		r.svc.upkeep.NoteLoad()
	}
	return nil
}

// checkBacklog fails while the files of earlier far points take too much memory. far may be nil.
func (r *replica) checkBacklog(far *spread) error {
	if far == nil {
		return nil
	}
	if err := r.checkWindows(far); err != nil {
		return err
	}
	s, now := &r.scatter, r.svc.Runtime.Now()
	s.mu.Lock()
	backlog, known := s.backlog, s.countedAt != 0 && now-s.countedAt < backlogLife
	s.mu.Unlock()
	if !known {
		backlog = r.countBacklog()
		s.mu.Lock()
		s.backlog, s.countedAt = backlog, now
		s.mu.Unlock()
	}
	return backlog
}

// checkWindows keeps senders with wild clocks from filling the node's memory with files, as they could fill its disk.
// A group may always have its share of windows, and more while the node has few in all.
func (r *replica) checkWindows(far *spread) error {
	own, fresh := r.state.WindowsWith(far.windows)
	if own += r.scatter.unsealedWindows(); fresh == 0 || int64(own)*state.FileBytes <= r.indexLimit() {
		return nil
	}
	all, most := fresh, max(leastWindows, int(r.svc.HeadBytes/state.FileBytes))
	for _, other := range r.svc.allReplicas() {
		windows, _ := other.state.WindowsWith(nil)
		all += windows + other.scatter.unsealedWindows()
	}
	if all <= most {
		return nil
	}
	for _, other := range r.svc.allReplicas() {
		if other.scatter.unsealedWindows() > 0 { // they may be counted twice
			other.scatter.askForSeal()
		}
	}
	return cluster.Errorf(cluster.Overloaded, "group %d would have points in %d windows of %v, and its node has the memory for %d in all groups: "+
		"check the senders' clocks, delete points, or raise --memory", r.group, own, time.Duration(r.svc.currentLayout().SliceNanos), most)
}

func (r *replica) countBacklog() error {
	if err := r.checkTables(); err != nil {
		return err
	}
	first, last := r.svc.nearPresent()
	if state.FileBytes*int64(r.state.SurplusFiles(first, last, int64(r.svc.Tuning.FilePoints))) > r.indexLimit() {
		r.svc.upkeep.NoteShortage()
		return cluster.Errorf(cluster.Overloaded, "group %d has too many files of late points to merge, and %s", r.group, BehindOnSeals).Because(cluster.BehindOnSeals)
	}
	return nil
}

// checkTables fails while shelving is far behind.
func (r *replica) checkTables() error {
	if plan := r.shelving(); r.state.TableBytes() > 2*plan.MostBytes && r.state.ShelvableBytes(plan) > plan.MostBytes {
		r.svc.wake.Notify()
		return cluster.Errorf(cluster.Overloaded, "group %d has yet to put its history in manifests, and %s", r.group, BehindOnSeals).Because(cluster.BehindOnSeals)
	}
	return nil
}

func (s *scatter) unsealedWindows() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.windows) + s.sealingWindows
}

func (s *scatter) isScattered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.windows) >= scatteredWindows
}

// forget is for a replica that does not lead.
func (s *scatter) forget() {
	s.beginSeal(0)
	s.endSeal()
}

func (s *scatter) askForSeal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.crowded = true
}

func (s *scatter) wantsSeal() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crowded
}

func (s *scatter) beginSeal(series int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing, s.sealingWindows, s.spread = s.sealing+s.sealBytes(series), s.sealingWindows+len(s.windows), spread{}
}

// endSeal follows a seal that has succeeded, whose files now count in the backlog.
func (s *scatter) endSeal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing, s.sealingWindows, s.crowded, s.countedAt = 0, 0, false, 0
}
