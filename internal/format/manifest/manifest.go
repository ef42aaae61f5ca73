// Package manifest has the types with which home groups and holders describe slice files to each other.
package manifest

import (
	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file manifest.go -o manifest_gen.go -io=false -tests=false
//msgp:vartuple RunInfo
//msgp:vartuple Built Probe Hit Points MergeSeries Merge Clip Grid TimeSet
//msgp:ignore Listing
//msgp:replace cluster.NodeID with:uint32
//msgp:replace cluster.GroupID with:uint32

// RunInfo describes the points of a series in one file. Series that report together share one.
type RunInfo struct {
	Series      uint32
	Count       uint32
	First, Last int64
	More        uint32 // how many of the following series have such a run too
}

// EachSeries yields the series that have this run.
func (r *RunInfo) EachSeries(yield func(uint32) bool) {
	for i := uint32(0); i <= r.More && yield(r.Series+i); {
		i++
	}
}

// JoinRuns turns the runs of single series into as few as describe them all.
func JoinRuns(runs []RunInfo) (joined []RunInfo) {
	count := min(1, len(runs))
	for i := 1; i < len(runs); i++ {
		if !runs[i].follows(&runs[i-1]) {
			count++
		}
	}
	joined = buffers.Grow(joined, count)
	for _, run := range runs {
		if n := len(joined); n > 0 && run.follows(&joined[n-1]) {
			joined[n-1].More++
		} else {
			joined = append(joined, run)
		}
	}
	return joined
}

func (r *RunInfo) follows(last *RunInfo) bool {
	return last.Series+last.More+1 == r.Series && last.Count == r.Count && last.First == r.First && last.Last == r.Last
}

// Built is a file that is durable on enough of its holders. It is stored in the home groups' logs.
type Built struct {
	Ref    cluster.FileRef
	Window int64
	Runs   []RunInfo // by Series
}

// Probe names one run, and for Find and Ranks the ascending times to look up in it.
type Probe struct {
	File   int // an index into the files that go with the probes
	Series uint32
	Times  []int64
}

// Hit is a time of a Probe that has a stored point.
type Hit struct {
	Probe, Time int
	Value       float64
}

// Points is a whole run.
type Points struct {
	T []int64
	V []float64
}

// Grid is evenly spaced times, from First to Last.
type Grid struct {
	First, Last int64
	Step        uint64 // never zero
}

// TimeSet holds the times at which any series of a file has a point. It has grids or edges, and with neither it is unknown.
type TimeSet struct {
	Grids []Grid // exactly those times

	// Where they are irregular, the first and last cell of each span that has some. A cell is 1<<Shift ns, counted from Base.
	Edges []uint32
	Base  int64
	Shift uint8
}

// MergeSeries is one series of a Merge.
type MergeSeries struct {
	Series   uint32
	KeepFrom int64 // earlier points are dropped
	Hidden   Holes // so are these
	Files    []int // indexes into Merge.Inputs
}

// Merge asks for files of one window to be rewritten with one run for each series.
type Merge struct {
	Group     cluster.GroupID
	Job       uint64
	Window    int64
	Holders   []cluster.NodeID
	Copies    int
	MaxPoints int
	Inputs    []cluster.FileRef
	Series    []MergeSeries // by Series
	Format    int           // of the new files, as in holder.Job; version 4 needs Version7, and 5 Version8
	Sift      bool          // whether their long runs get tiers
	Long      bool          // it is in no hurry, and leaves room at its holder for those that are
	Cores     int           // that may build tiers at once, if more than one
	Cut       uint32        // one of Cuts, for release 0.6.1, which knows no others
	Gainless  bool          // no purge waits for it, so it leaves space on the disks for writes
	Span      uint8         // of the new files, as in cluster.FileRef; it needs Version7
	FirstSeq  uint32        // of the new files, if the job has made some already; it needs Version7
	Cuts      []uint32      // ascending; the series from each on get files of their own
	Own       bool          // each holder merges its own copies, and sends nothing; it needs Version7
	Clip      *Clip         // if set, it leaves the other points to the job's other merges; it needs Version7
}

// Clip is the times from First to Last.
type Clip struct{ First, Last int64 }

// Into returns the span of the new files.
func (m *Merge) Into() cluster.Span { return (&cluster.FileRef{Span: m.Span}).SpanAt(m.Window) }

// Listing is the files of one group on one node, in ID order.
type Listing struct {
	Sound, Damaged []cluster.FileID
}
