package state

import (
	"sort"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// The memory that the index and the manifest take, with the spare room of their arrays and maps.
const (
	seriesBytes    = 240
	deviceBytes    = 120
	postingBytes   = 10
	labelBytes     = 28
	nameBytes      = 96
	runBytes       = 40
	seriesRunBytes = 12 // for each series that has the run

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
	bytes := int64(FileBytes)
	for i := range f.runs {
		bytes += runBytes + seriesRunBytes*int64(f.runs[i].More+1)
	}
	return bytes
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

// PromisedBytes is IndexBytes with the room that is set aside for the series' runs.
func (s *State) PromisedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.promisedBytes()
}

func (s *State) promisedBytes() int64 {
	return s.index.bytes + max(s.manifest.bytes+s.manifest.passing, runReserve*int64(len(s.index.series)))
}

// MaxSeries returns the Write.MaxSeries under which a part cannot take the index past limit bytes.
func (s *State) MaxSeries(part *Lookups, limit int64) int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return max(1, len(s.index.series)+int(max(limit-s.promisedBytes(), 0)/part.maxSeriesCost))
}

// Fits reports whether the group would have at most maxSeries with these.
func (s *State) Fits(names []series.Series, maxSeries int) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	count := len(s.index.series)
	for _, name := range names {
		if s.index.find(name) == nil {
			if count++; count > maxSeries {
				return false
			}
		}
	}
	return true
}

// Spread is where a part has points outside some span of time.
type Spread struct {
	Windows map[int64]struct{}
	Runs    int // its series' windows
	NewRuns int // those in which the series has no sealed point
}

// Spread describes the points of a part that lie outside [first, last]. It looks no further than maxWindows.
func (s *State) Spread(part []byte, sliceNanos, first, last int64, maxWindows int) Spread {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var (
		spread  = Spread{Windows: map[int64]struct{}{}}
		reader  = batch.Reader{SkipValues: true}
		at      cursor
		windows []int64 // of the column at hand
	)
	for reader.Reset(part); reader.Next(); {
		if reader.NewTimes {
			windows = windows[:0]
			for t := reader.T; len(t) > 0 && len(spread.Windows) <= maxWindows; {
				window, n := FirstWindow(t, sliceNanos)
				if t[0] < first || t[n-1] > last {
					windows, spread.Windows[window] = append(windows, window), struct{}{}
				}
				t = t[n:]
			}
		}
		if spread.Runs += len(windows); len(windows) == 0 {
			continue
		}
		r := at.find(&s.index, &reader.Column)
		for _, window := range windows {
			if r == nil || len(r.runsIn(window)) == 0 {
				spread.NewRuns++
			}
		}
	}
	return spread
}

// FirstWindow returns the window of the first of some ascending times, and how many of them lie in it.
func FirstWindow(t []int64, sliceNanos int64) (window int64, n int) {
	window = cluster.WindowOf(t[0], sliceNanos)
	return window, sort.Search(len(t), func(i int) bool { return cluster.WindowOf(t[i], sliceNanos) > window })
}
