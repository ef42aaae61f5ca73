package slice

import (
	"math/bits"
	"sync"
)

// The pyramid's shape. A node of level 1 sums up a leaf, and a node of any higher level sums up one page
// of the level below.
const (
	leafBits = 8
	pageBits = 5

	// LeafLen is how many points a leaf holds. A run's last leaf may hold fewer.
	LeafLen = 1 << leafBits
	// PageLen is how many nodes a page holds. A level's last page may hold fewer.
	PageLen = 1 << pageBits

	maxLevels = (40-leafBits)/pageBits + 1 // enough for 2^40 points
)

// NodeBits returns the base 2 logarithm of how many points a node of a level covers.
func NodeBits(level int) int { return leafBits + pageBits*(level-1) }

// LevelsFor returns the highest level of which n points fill more than two nodes, or zero.
func LevelsFor(n int) int {
	return (bits.Len(uint(max(n-1, 0))>>(leafBits+1)) + pageBits - 1) / pageBits
}

// unitsAt returns how many pages a level has in a run of n points. Level 0 is the leaves.
func unitsAt(level, n int) int { return (n-1)>>NodeBits(level+1) + 1 }

// These stand for the level in the seeds of a clock's and a tier's units.
const (
	clockKind = 13
	sieveKind = 14
	gapsKind  = 15
)

// unitID names one unit of a run.
type unitID struct {
	level, index int
	sums         bool
}

func (u unitID) kind() Kind {
	if u.level == 0 {
		return Points
	}
	return Summary
}

func (u unitID) seed(key runKey) uint32 {
	kind := u.level
	if u.sums {
		kind += 16
	}
	return uint32(key)*0x9e3779b1 + uint32(u.index<<5|kind)
}

// runKey names a run in the seeds of its checksums.
type runKey uint32

// keyOf is the series' ID if the salt is zero.
func keyOf(series uint32, salt uint16) runKey { return runKey(series + uint32(salt)*0xc2b2ae35) }

// Run is the points of one series in one file, in time order. It may be copied.
type Run struct {
	file        *File
	table       int // the offset of the units' offsets
	from        int // about the offset of its first leaf
	n           int
	first, last int64
	id          uint32
	key         runKey
	salt        uint16 // of the file that it was first written to, since copies keep their checksums
	even, text  bool
	tier        tier
	clock       clockPart
}

// ID returns the series.
func (r *Run) ID() uint32 { return r.id }

// Len returns the number of points.
func (r *Run) Len() int { return r.n }

// Span returns the times of the first and last points.
func (r *Run) Span() (first, last int64) { return r.first, r.last }

// Even reports whether the times are evenly spaced.
func (r *Run) Even() bool { return r.even }

// Step returns the time between neighbouring points if it is always the same, and otherwise zero.
func (r *Run) Step() uint64 {
	if !r.even || r.n == 1 {
		return 0
	}
	return uint64(r.last-r.first) / uint64(r.n-1)
}

func (r *Run) units() int {
	if r.text {
		return 2 * r.blocks()
	}
	units := unitsAt(0, r.n)
	for level := LevelsFor(r.n); level > 0; level-- {
		units += 2 * unitsAt(level, r.n)
	}
	return units
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

func (r *Run) reader() *Reader {
	reader := readers.Get().(*Reader)
	reader.Reset(r)
	return reader
}

// Rank returns how many points are earlier than t.
func (r *Run) Rank(t int64) (int, error) {
	reader := r.reader()
	defer readers.Put(reader)
	return reader.Rank(t)
}

// AppendPoints decodes points [i, j).
func (r *Run) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64, error) {
	reader := r.reader()
	defer readers.Put(reader)
	return reader.AppendPoints(t, v, i, j)
}

// Find looks up ascending times, and calls found with the index and stored value of each that has a point.
func (r *Run) Find(times []int64, found func(i int, v float64)) error {
	reader := r.reader()
	defer readers.Put(reader)
	for k, want := range times {
		if want < r.first || want > r.last || r.even && want != r.first && uint64(want-r.first)%reader.step != 0 {
			continue
		}
		i, err := reader.Rank(want)
		if err != nil || i >= r.n {
			return err
		}
		t, v, err := reader.Leaf(i / LeafLen)
		if err != nil {
			return err
		}
		if t[i%LeafLen] == want {
			found(k, v[i%LeafLen])
		}
	}
	return nil
}
