package state

import (
	"math"

	"github.com/shardline/shardline/internal/model/series"
)

// The memory that the index and the manifest take, with the spare room of their arrays and maps.
const (
	seriesBytes  = 168
	deviceBytes  = 168
	postingBytes = 20
	labelBytes   = 28
	nameBytes    = 96
	stretchBytes = 10 // of series in a file
	listingBytes = 12 // of a file in a device's list
	runBytes     = 32 // about the most that a run adds of these and of a row
	tickBytes    = 16 // a time and a log index
	valueBytes   = 8

	// FileBytes includes what the file's holder and the leader's chores keep about it.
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

func (f *file) bytes() int64 {
	return FileBytes + f.runs.bytes() + listingBytes*f.devices
}

func (a *Arrivals) bytes() int64 { return int64(cap(a.Data) + 4*cap(a.Series) + 4*cap(a.Ends)) }

// PassingBytes is the part of IndexBytes that goes once the floor has passed.
func (s *State) PassingBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.passing
}

// IndexBytes estimates the memory of the series' names and of the manifest.
func (s *State) IndexBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.bytes + s.manifest.bytes + s.manifest.passing
}

// PromisedBytes is what lasts of IndexBytes, with the room that is set aside for the series' runs.
func (s *State) PromisedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.promisedBytes()
}

func (s *State) promisedBytes() int64 { return s.promisedWith(s.manifest.bytes) }

func (s *State) promisedWith(manifestBytes int64) int64 {
	return s.index.bytes + max(manifestBytes, runReserve*int64(len(s.index.series)))
}

// MaxSeries returns the Write.MaxSeries under which a part cannot take the index past limit bytes.
func (s *State) MaxSeries(part *Lookups, limit int64) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(1, len(s.index.series)+s.seriesRoom(limit).places(part.maxSeriesCost))
}

// seriesRoom is the bytes that are left for new series. The index must fit beside the manifest, and beside what is set
// aside for runs, but not beside their sum.
type seriesRoom struct{ besideReserve, besideManifest int64 }

func (s *State) seriesRoom(limit int64) seriesRoom {
	return seriesRoom{limit - s.promisedWith(0), limit - s.index.bytes - s.manifest.bytes}
}

// places returns how many series fit. Their cost includes runReserve.
func (r seriesRoom) places(cost int64) int {
	return int(max(0, min(r.besideReserve/cost, r.besideManifest/(cost-runReserve))))
}

func (r *seriesRoom) take(cost int64) {
	r.besideReserve -= cost
	r.besideManifest -= cost - runReserve
}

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
func (l *Lookups) AllKnown() bool { return l.numbered.Data != nil }
