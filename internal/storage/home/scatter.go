package home

import (
	"maps"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

// scatter is what the head's points far from the present will add to the manifest. A point takes a few bytes in the
// head, but alone in its window it becomes a file. Only the leader counts, so a new one starts from zero.
type scatter struct {
	mu      locks.Mutex[scatter]
	windows map[int64]struct{}
	runs    int
	sealing int64 // the bytes of the seal in progress
	// Of all those bytes, the ones that compaction will not give back.
	inHead, inSeal claims
	crowded        bool // a seal is wanted
}

// scatteredWindows far from the present in one head mean a backfill in no order.
const scatteredWindows = 3

// claims is the bytes of devices' new windows.
type claims struct {
	total    int64
	byDevice map[series.Device]int64
}

func (c *claims) add(byDevice map[series.Device]int64) {
	for device, bytes := range byDevice {
		if c.byDevice == nil {
			c.byDevice = map[series.Device]int64{}
		}
		c.byDevice[device] += bytes
		c.total += bytes
	}
}

func sealBytes(windows, runs int) int64 {
	return int64(windows)*state.FileBytes + int64(runs)*state.SealRunBytes
}

// reserve counts a part, if the manifest has room for it beside the others that await a seal.
func (r *replica) reserve(spread *state.Spread) bool {
	if spread.Runs == 0 {
		return true
	}
	room, series, s := r.indexLimit()*9/8-r.state.IndexBytes(), r.state.SeriesCount(), &r.scatter
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := s.sealing + s.bytes(series)
	if waiting > 0 && waiting+sealBytes(len(spread.Windows), spread.Runs) > room || s.overclaims(spread) {
		s.crowded = true
		return false
	}
	if s.windows == nil {
		s.windows = map[int64]struct{}{}
	}
	maps.Copy(s.windows, spread.Windows)
	if len(s.windows) >= scatteredWindows { // they are not quiet, although their points come to files only with each seal
		r.svc.upkeep.NoteLoad()
	}
	s.runs += spread.Runs
	s.inHead.add(spread.Taken)
	s.crowded = s.crowded || s.inHead.total > max(spread.Free, 0)/4
	return true
}

// overclaims reports whether a part must wait until earlier new windows are in files. A device's share is judged
// by its files, so what it has not yet there may take only a quarter of what is free.
func (s *scatter) overclaims(spread *state.Spread) bool {
	for device, bytes := range spread.Taken {
		if own := s.inHead.byDevice[device] + s.inSeal.byDevice[device]; own > 0 && own+bytes > spread.Free/4 {
			return true
		}
	}
	return spread.Lasting > 0 && s.inHead.total+s.inSeal.total+spread.Lasting > spread.Free
}

// claimed returns the bytes that new windows will take once they are sealed.
func (s *scatter) claimed() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.inHead.total + s.inSeal.total
}

// bytes leaves out one run for each series, which every seal makes.
func (s *scatter) bytes(series int) int64 {
	if len(s.windows) <= 1 {
		return 0
	}
	return sealBytes(len(s.windows), min(s.runs, series*(len(s.windows)-1)))
}

func (s *scatter) isScattered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.windows) >= scatteredWindows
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
	s.sealing += s.bytes(series)
	s.inSeal.add(s.inHead.byDevice)
	s.windows, s.runs, s.inHead = nil, 0, claims{}
}

// endSeal follows a seal that has succeeded, whose files now count in the manifest.
func (s *scatter) endSeal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing, s.inSeal, s.crowded = 0, claims{}, false
}
