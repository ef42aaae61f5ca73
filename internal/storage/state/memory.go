package state

import (
	"math"

	"github.com/shardline/shardline/internal/model/series"
)

// The memory that the index and the manifest take, with the spare room of their arrays and maps.
const (
	seriesBytes  = 168
	deviceBytes  = 184
	postingBytes = 20
	labelBytes   = 28
	nameBytes    = 96
	stretchBytes = 10              // of series in a file
	listingBytes = 12              // of a file in a device's list
	tableBytes   = 112             // of a runTable, without its lists
	listedBytes  = tableBytes + 48 // of one in a Manifest
	tickBytes    = 16              // a time and a log index
	valueBytes   = 8

	// FileBytes is what any file takes, without its runs. It includes what its holder and the leader's chores keep about it.
	FileBytes = 1024
	// SealRunBytes is the most that a run takes on its way through a seal and its log entry.
	SealRunBytes = 128

	// runReserve is set aside for the runs of each series, so that the series that were let in can go on.
	runReserve = 192
)

// deviceCost is the most that a device takes, which is when all its labels are new.
func deviceCost(length, labels int) int64 {
	return int64(deviceBytes + length + length/8 + labels*(postingBytes+labelBytes))
}

func nameCost(length int) int64 { return int64(nameBytes + length + length/8) }

// bytes is the memory that shelving a slice frees.
func (f *file) bytes() int64 {
	if f.runs == nil {
		return 0
	}
	return tableBytes + f.runs.bytes() + listingBytes*int64(f.devices)
}

func (a *Arrivals) bytes() int64 {
	bytes := cap(a.Data) + 4*cap(a.Series) + 4*cap(a.Ends) + 48*cap(a.Tallies)
	for _, device := range a.Only {
		bytes += 16 + len(device)
	}
	for _, t := range a.Tallies {
		bytes += 4*cap(t.Series) + cap(t.Tally)
	}
	return int64(bytes)
}

// PassingBytes is the part of IndexBytes that goes once the floor has passed.
func (s *State) PassingBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.passing
}

// IndexBytes estimates the memory of the series' names, spared values and lost spans, and of the runs that are not shelved.
func (s *State) IndexBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.bytes + s.sparings.bytes + s.losses.bytes + s.manifest.bytes + s.manifest.passing
}

// TableBytes is the part of IndexBytes that is for runs.
func (s *State) TableBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.bytes + s.manifest.passing
}

// FileCount returns how many files the group has, of which each takes FileBytes.
func (s *State) FileCount() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.manifest.files)
}

// PromisedBytes is the memory of the series' names, with the room that is set aside for their recent runs.
func (s *State) PromisedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.promisedBytes()
}

func (s *State) promisedBytes() int64 { return s.index.bytes + runReserve*int64(len(s.index.series)) }

// MaxSeries returns the Write.MaxSeries under which a part cannot take PromisedBytes past a limit.
func (s *State) MaxSeries(part *Lookups, limit int64) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(1, len(s.index.series)+part.seriesIn(limit-s.promisedBytes()))
}

// seriesIn returns how many of the part's series surely fit in so many bytes.
func (l *Lookups) seriesIn(free int64) int { return int(max(0, free/l.maxSeriesCost)) }

// maxID leaves room for the series that jobs under way may define.
const maxID = math.MaxUint32 - 1<<24

// hasRoom reports whether a write may add a series to a device, which is nil if it is new.
func (w *Write) hasRoom(x *index, d *device) bool {
	count := len(x.series)
	if w.Fair && d != nil {
		count += len(d.series)
	}
	return x.nextID < maxID && (w.MaxSeries == 0 || count < w.MaxSeries)
}

// Fits reports whether w would surely have room for these series. Those of a device are adjacent.
func (s *State) Fits(names []series.Series, w *Write) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	count, own := len(s.index.series), 0
	for i, name := range names {
		if i == 0 || name.Device != names[i-1].Device {
			own = 0
			if d := s.index.devices[name.Device]; d != nil {
				own = len(d.series)
			}
		}
		if s.index.find(name) != nil {
			continue
		}
		if count+own >= w.MaxSeries || s.index.nextID >= maxID {
			return false
		}
		count, own = count+1, own+1
	}
	return len(w.NoRoom) == 0
}

// AllKnown reports whether the part surely has no new series.
func (l *Lookups) AllKnown() bool { return l.short != nil && !l.named }
